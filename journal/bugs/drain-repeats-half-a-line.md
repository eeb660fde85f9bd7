# A drain printed half a line twice

**Showed.** A rank had printed `depth 12`. After a drain the output had that as a line, and then `depth 12345`, with no mark of a rollback between them.

**Found by.** A tester of the operator's tools.

**Cause.** The half is kept in the image. It was also passed on when the parked rank was killed, as any last words are.

**Fix.** While the ranks stay parked at a confirmed checkpoint, their unfinished lines are withheld.

**Test.** `test_a_drain_prints_half_a_line_only_once` in `tests/jobs/protected_jobs/test_protect_departures.py`.

**Cost.** A job that is stopped prints such a half only once it is resumed.

Reproducers: drain-repeats-half-a-line
