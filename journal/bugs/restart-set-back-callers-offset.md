# A restart set back its caller's offset, or left it at a lost attempt's

**Showed.** With `--max-restarts`, an inherited input and a status of 0: a caller that had locked the descriptor since the start read a line twice; and a job that read
the input and rewound it within 50 ms left its caller at the end of the file. A restarted rank also waited for ever to make its caller's shared lock an exclusive one.

**Cause.** The first attempt shared the offset with the caller, and nothing tells who has moved a shared offset. The agent guessed, from samples and from locks.

**Fix.** The job has an offset of its own from its first attempt on, so each side's moves are known (`agent/children/inherited_files.hpp`). At the end the caller gets the job's,
and the job fails if both have moved. A descriptor that cannot be opened anew without harm stays shared, and a restart is refused once its offset has moved.

**Options.**

| Option | Against it |
|---|---|
| Close inherited files, as Open MPI does | `mpiexec model 3<input` is documented |
| Leave every locked or writable descriptor shared | A job that reads `3<>input`, or a list that its caller has locked with `flock`, could no longer restart |
| The same rule under `--protect`, in place of the tracer's notes on each use | The tracer has proof, and no wrong answer is known there. Without it, ranks that move apart must be refused for any stray descriptor, and racing writes at one offset are not undone whole |

**Test.** `test_a_restart_leaves_the_offset_of_a_file_that_the_caller_has_locked_since` and the three tests after it, in `tests/jobs/protected_files/test_protect_inherited_files.py`.

**Cost.** With `--max-restarts`, a job and its caller can no longer take turns at one input while the job runs. A lock that a rank takes on it ends with the job.

**Left.** A static program that repeats its caller's exclusive `flock` on that descriptor waits for ever, and now does so in the first attempt.

Reproducers: restart-rewinds-list-locked-later, restart-misses-quick-rewind, restarted-rank-waits-for-callers-shared-lock
