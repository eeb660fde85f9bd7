# Under plain `srun`, and in a job of one rank, a program ran outside the job

**Showed.** `srun -n 4 ./model` with Slurm's default, `--mpi=none`, ran four jobs of one rank that wrote the same files, with status 0.
And `mpiexec -n 1 --protect` of a Python extension with MPICH in its `DT_RPATH` ran on MPICH, took no checkpoint, and exited with 0.

**Cause.** Both were allowed on purpose. [Tasks without PMI](srun-runs-copies.md) might be a task farm, and [the only rank of a job](extension-with-rpath-runs-as-copies.md)
gets the right answer on any MPI. Both guessed in favour of the rarer case: most people who type `srun ./model` mean one job, and a first trial with one rank is meant to try Tocsin.

**Fix.** `MPI_Init` fails whenever a known launcher's variables show several processes (`board/other_launchers.cpp`), and names the variable to unset for a farm.
A job of one rank is no special case any more: it is led to our library, or fails, as a larger one is.

**Test.** `test_the_ranks_of_another_launcher_do_not_run_as_jobs_of_one`, `test_the_only_rank_of_a_job_runs_on_our_mpi_too` and `test_it_fails_a_job_of_one_rank_too`.
The variables of Flux, PALS, ALPS, jsrun and MVAPICH were only set by hand.

**Cost.** A task farm needs `env -u SLURM_STEP_NUM_TASKS`. A program that needs another MPI must be run without `mpiexec`, even with one rank.

**Left.** Where a launcher gives only the rank (`aprun`, bare PMIx), rank 0 cannot tell that it has company. It runs alone while the others fail the job.
