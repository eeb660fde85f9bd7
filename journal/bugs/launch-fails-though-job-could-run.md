# Five ways in which a launch lost a job that could have run

**Found by** reading the launcher, after an independent check had reported faults under Slurm and ssh.

| Showed | Cause | Fix | Test, in `tests/jobs/launching/test_launcher_links.py` |
|---|---|---|---|
| One dead host failed the start of a job with spares, and so ended its requeueing | Any failed login was fatal | Hosts whose login fails, or that are silent for `--stall-timeout` after the rest have answered, are left out, and the rest log in again. A host that refuses the job still ends it | `test_a_spare_makes_up_for_a_host_that_is_dead_at_the_start` |
| A cut of over two minutes lost all later output, though the job went on | ssh gave up after 8 keepalives | It waits for `--outage-timeout` and two minutes | `test_a_login_outlasts_a_cut_that_the_job_does` |
| After a slow start, a job met its time limit unsaved | The time left was read before the logins, and counted from their end | It is sent with `Go` | `test_a_slow_start_counts_against_the_time_limit` |
| `--signal=ALRM`, `XCPU` or a real-time signal killed Tocsin | Only SIGUSR1 and SIGUSR2 were blocked | These are too | `test_a_signal_for_the_program_harms_none_of_tocsins_processes` |
| The batch script gave two runs one folder, so the second was refused | It took the word after `--oversubscribe` and its like for a value, and missed `-wd` and `--wdir=` | It knows them | `test_two_runs_get_two_folders_whatever_their_flags` |

**Cost.** A host that is left out costs a second round of logins. If every host falls silent, `mpiexec` waits seven minutes for ssh, where it waited two. The launcher's messages have changed.
