# A rank that had become another user was restored as `mpiexec`'s

**Showed.** Behind `unshare -U` a rank's uid changed in a rollback, and the status was 0. Behind `setpriv --reuid` every restore died of SIGSEGV.

**Found by.** A tester of client programs.

**Cause.** An image holds no credentials, and nothing compared them.

**Fix.** As promise 18 has it for what cannot be protected, the job ends at its first checkpoint if a rank's uids, gids or user namespace are not `mpiexec`'s, and says so.
Another process of the rank's family puts checkpoints off for as long as it differs, since it may be a short step.

**Test.** `test_a_rank_that_runs_as_another_user_is_named`, in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost.** Such a job used to run for as long as there was no fault. Change the user before `mpiexec`. Each checkpoint reads two more entries of `/proc` for each process.

**Left.** Supplementary groups, capabilities, and the namespaces of the network and of IPC are not compared.

Reproducers: restore-forgets-who-the-rank-was
