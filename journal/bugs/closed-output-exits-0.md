# Output to a closed stream was dropped with status 0

**Showed.** `mpiexec ./model >&-` exited with 0.

**Found by.** An attack on an earlier fix, or a check of the promises.

**Cause.** `mpiexec` opened /dev/null in place of a closed stream, so that no socket would get its number.

**Fix.** For output it opens a folder instead. Writes fail as they do on a closed descriptor, and [a failed write fails the job](full-disk-loses-output-silently.md).

**Test.** `test_output_to_a_closed_stream_fails_the_job` in tests/jobs/launching/test_lost_output.py.

**Cost.** A job that is run with `2>&-` fails if anything is printed there. Use `2>/dev/null`.

Reproducers: closed-output-exits-0
