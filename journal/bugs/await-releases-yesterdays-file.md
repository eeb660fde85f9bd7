# `tocsin await` released yesterday's file while today's job started

**Showed.** `mpiexec --protect ./model & tocsin await out/day` returned 0 at once in a folder where the model had run before.

**Cause.** A job has no journal while it starts, so the last run's note of success was all that the command saw.

**Fix.** That note counts only if no launcher on this machine works in its folder or in the current one, and Slurm does not have the job that `--job` names.
Both must hold at two looks, half a second apart, since the shell may not have run `mpiexec` yet. A launcher that runs the command itself is passed over.
Any launcher counts, since its command line does not tell whether it protects.

**Not chosen.** To hold the file back for any queued job with that working folder: tomorrow's job, submitted early, would block today's products.

**What is left.** A job that starts later, elsewhere or not at all leaves the same disk and the same processes as no job, and then the command must succeed.
Only the user knows which is meant, and tells by removing the old outputs. The help and the manual say so.

**Tests.** In `tests/jobs/protected_files/test_protect_await.py`: `test_a_finished_runs_file_is_not_released_while_the_next_job_starts` and `…_while_slurm_has_the_named_job`.

**Cost.** Half a second for each call after the run's end, and the wait for any other `mpiexec` in that folder.
