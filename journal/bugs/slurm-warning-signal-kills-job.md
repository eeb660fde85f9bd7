# Slurm's warning signal killed Tocsin

**Showed.** `--signal=USR1` ended the job, unsaved, though the program handled it.

**Found by.** The review of b32fbab.

**Cause.** Slurm signals every process of a step, and ours had the default action.

**Fix.** The launcher, the proxies, the supervisors and the agents block SIGUSR1 and SIGUSR2, and the batch script traps them. They are not passed on, since the ranks get their own.

**Test.** In `tests/jobs/launching/test_launcher_links.py`: `test_a_signal_for_the_program_harms_none_of_tocsins_processes`.

**Cost.** None.

Reproducers: slurm-warning-signal-kills-job
