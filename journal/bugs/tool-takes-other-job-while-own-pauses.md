# A tool took another job while the one that was meant paused

**Showed.** A user had two jobs on a machine, and that of the current folder paused for 3 s. `tocsin status` showed the other, with status 0. `tocsin checkpoint` and `tocsin drain` choose a job by the same code.

**Found by.** A tester of the operator's tools.

**Cause.** A job that did not answer was not counted, so the other seemed to be the only one.

**Fix.** While any job does not answer, one that does is taken only if it began in the current folder, or an id, a port or a key names it (`tools/status/client.cpp`).

**Test.** `test_another_job_is_not_taken_for_one_that_pauses`, in `tests/jobs/tools/test_status.py`.

**Cost.** Elsewhere a frozen job makes `--job` necessary. So does another user's socket that is named like a job's.

**Left.** If both jobs began in the current folder, the one that answers is taken ([test](../../tests/known_bugs/supervision/tool-takes-other-job-of-same-folder)): the other's folder is known only from its answer.
The check of the promises showed that with `tocsin status`. No fix has been tried.

Reproducers: tool-takes-other-job-while-own-pauses
