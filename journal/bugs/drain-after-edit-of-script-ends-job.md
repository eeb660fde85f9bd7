# A drain ended a job whose script had been edited

**Showed.** The script on a protected job's command line was edited while the job ran, which did that job no harm. `tocsin drain` then reported success, and the job ended, since no rank could start again. So it did after a plugin had been rebuilt.

**Found by.** A tester of the operator's tools.

**Cause.** All ranks are restored after a departure, and a node starts none if the job's code has changed. Before a departure, only the job's other files were checked.

**Fix.** Each node that stays makes the check of a start while the ranks are parked, and its refusal keeps the leaver in the job (`agent/protect/checkpointer.cpp`). Once the file is put back, the drain works.

**Test.** `test_no_host_is_drained_while_the_jobs_script_is_edited`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** A drain is refused even if the code has changed on only one of the hosts that stay, a spare too. The pause grows by up to 10 s if the code's file server has stalled.

**Left.** A node that does not answer by then counts as content. One that leaves without a checkpoint, after 30 s, asks nobody. [Since mended](../moving-ranks.md).

Reproducers: drain-after-edit-of-script-ends-job, drain-ends-job-with-rebuilt-plugin
