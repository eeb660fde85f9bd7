# A tool took another job while the one that was meant paused

**Showed.** A user had two jobs on a machine, and that of the current folder paused for 3 s. `tocsin status` showed the other, with status 0. `tocsin checkpoint` and `tocsin drain` choose a job by the same code.

**Found by.** A tester of the operator's tools.

**Cause.** A job that did not answer was not counted, so the other seemed to be the only one.

**Fix.** While any job does not answer, one that does is taken only if it began in the current folder, or an id, a port or a key names it (`tools/status/client.cpp`).

**Test.** `test_another_job_is_not_taken_for_one_that_pauses`, in `tests/jobs/tools/test_status.py`.

**Cost.** Elsewhere a frozen job makes `--job` necessary. So does another user's socket that is named like a job's.

**Later.** If both jobs began in the current folder, the one that answered was still taken, since the other's folder was known only from its answer.
The name of a job's socket now has a hash of its folder, and a tool asks for `--job` if a silent job has the hash of the current one.
Asking whenever any job is silent would have been simpler, but one suspended job would then get in the way of all others.
The test is `test_of_two_jobs_of_one_folder_neither_is_taken_while_one_pauses`.

Reproducers: tool-takes-other-job-while-own-pauses
