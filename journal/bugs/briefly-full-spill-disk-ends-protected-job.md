# One host's briefly full disk ended a protected job

**Showed.** Another program filled a spare's spill disk for 5 s. The job ended at once, though its last checkpoint was whole.

**Found by.** The outside check of bc7f3ddb, on the store (model-run).

**Cause.** Only a refused reservation was waited out. A version for whose parity or copies too few nodes had room was a lasting obstacle.

**Fix.** A job that has a checkpoint, and keeps two copies, names the wait and runs on. It tries again after as long as the shortage has lasted, within 2 s and 10 min, and every 2 s while a checkpoint is asked for.
Each try abandons the version that failed, as a rollback would. That comes after the hosts' first vote, since one that still awaited the version would never get an answer.

**Tried first.** The failed versions stayed, and the waits had no bound. After four tries no further one had room (`failed-versions-stop-all-checkpoints`), and a stop gave up before the next try (`sigterm-waits-out-backoff-for-parity`).
Then each try hid the obstacle from a stop's 40 s of patience, and a drain left for an heir with no room. Now the shortage counts until a version is confirmed: a stop gives up, `tocsin checkpoint` fails, and a drain is refused.
Only the command has a test in the harness. The other two were run as `sigterm-never-ends-job-without-room-for-parity` and `drain-onto-full-spare-ends-job`.

**Left.** A job with one copy still ends, since its ranks cannot resume while the version may yet be committed. No fix has been tried ([test](../../tests/known_bugs/store/briefly-full-spare-ends-one-copy-job)).

**Test.** `test_a_spare_that_lacks_room_for_a_while_puts_the_next_of_two_copies_off` in `tests/jobs/protected_jobs/test_protect_one_copy.py`.

Reproducers: briefly-full-spill-disk-ends-protected-job, failed-versions-stop-all-checkpoints, sigterm-waits-out-backoff-for-parity, briefly-full-spare-ends-one-copy-job
