# Resets at the launcher's machine ended a job under Slurm

**Showed.** A firewall there reset all connections for a moment. Each `srun` killed its step, and the job ended unsaved.

**Found by** the author of [the fix for one reset](rebooted-node-ends-slurm-job.md), who left it open.

**Cause.** `srun` aborts at any error of its connection, unless its environment has `SLURM_PTY_PORT`. No option does the same.

**Fix.** That variable is set if the hosts can do without the launcher: there is an `--output-dir`, as in `examples/protect.sbatch`, and the input is empty or a short file.
A proxy whose last report is not acknowledged puts the verdict in its exit status, which `srun` learns by a new connection. So `mpiexec` still exits with 0 or 85,
and the script still requeues the job.

**Test.** `test_a_job_with_an_output_folder_outlives_a_reset_of_every_connection` in `tests/jobs/launching/test_launcher_links.py`.

**Cost.** After a reset, that host's output is only in the `--output-dir`. Slurm does not document this use of the variable, so another version may abort as before.

**Left.** Without an `--output-dir`, or with a long input, the job still ends ([test](../../tests/known_bugs/launching/resets-end-slurm-job-without-output-folder)). There a host that stayed would lose its output, and so fail the job, where a single reset now costs only a node.
To set the variable always was tried with a bare `srun`. The task behind the reset lived, but saw no end of its input, and its later output was dropped with no error. So a host cannot tell that from a paused launcher, and save the job.
The cure is a second login that takes over the first one's streams. That has not been built: a reset loses bytes in both directions, so every host of
every job would have to keep and resend its streams, and the launcher would have to tell a broken connection from a dead host or a slow reader.

Reproducers: resets-at-launcher-end-slurm-job
