# A protected job hung at its start

**Showed.** In CI, `test_control_traffic_and_system_calls_do_not_grow_with_the_job` never passed its first barrier. On a loaded machine, 2 of about 700 starts on 40 nodes hung so.
One rank had no connection at all, and its agent had stopped dialling. The fault is older than 0.3.0.

**Found by.** CI, on a61e0e5b.

**Cause.** Under `--protect`, a host makes its first ranks when it hears that all hosts are ready. A rank elsewhere could dial before that. The agent knew no such process, and answered that it was gone, which is final.
An early `MPI_Comm_spawn` met the same gap: its child was started before the host's own ranks, and the job failed.

**Fix.** Until a host has entered the phase `run`, it tells such a dial to come again, and keeps a spawn for later.

**Test.** `tests/jobs/network/test_protect_late_start.py` delays the word to one host. Both of its cases fail on a61e0e5b.

**Cost.** None.
