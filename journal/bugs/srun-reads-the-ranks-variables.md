# srun took the ranks' variables for its own options

**Showed.** On Slurm 26.11, `SRUN_OUTPUT` sent the launch proxies' replies to a file, and the launch waited ten minutes. With `--gpus-per-task=1`, all ranks of a node had the same GPU.

**Cause.** 17 variables were hidden from `srun`, which reads about a hundred, and more with each release. A step also inherits the job's request for GPUs from the controller.

**Fix.** `srun` sees only the `SLURM_` and `SRUN_` variables that it is known to need. The ranks get the others from the launcher, unless Slurm has set them for their host.
The step is an external launcher's, and has no OOM kill of its own. Both are asked for by variables, which an older `srun` ignores. As flags they would need a test of its version at each launch.

**Test.** `test_slurms_variables_reach_the_ranks_and_not_srun` in `tests/jobs/launching/test_sites.py`. The tests' Slurm is 22.05, so it checks what `srun` is given.
The two symptoms were seen to go on 26.11.2, built from source. `OOMKillStep` was only read in that source.
