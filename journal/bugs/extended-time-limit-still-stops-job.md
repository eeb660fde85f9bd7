# A job stopped at a time limit that had been extended

**Showed.** After `scontrol update` had given it a day, the job saved itself and gave up its allocation. The reproducer is `extended-time-limit-still-stops-job`.

**Found by.** The outside check of a61e0e5b, on the operator's tools (model-run).

**Cause.** The launcher asks `squeue` only once. By reading, a lowered limit is missed too.

**Fix.** The launcher asks again after a twentieth of the time that is left, within 3 s and a minute, and never waits for the answer. If the end has moved by 30 s or more, it tells the hosts.
Each launch proxy keeps the end in memory that it shares with its agents. To have the agents ask would send Slurm one question from every node at the same moment.

**Cost.** One `squeue` a minute for a protected job with a folder, and more in its last 20 minutes.

**Left.** A job that has lost its launcher keeps the last limit that it heard of. A change in the last 15 s before the stop may come too late.

**Test.** `test_a_job_follows_its_time_limit_up_and_down` in `tests/jobs/launching/test_launcher_links.py`. The reproducer, which has a real `scontrol update`, holds.

Reproducers: extended-time-limit-still-stops-job
