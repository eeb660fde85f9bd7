# Under `srun`, each task ran as a job of one

**Showed.** `srun --mpi=pmi2 ./model` with four tasks ran four jobs of one rank, which wrote the same outputs, with status 0 and no message.

**Found by.** An independent tester of the operator's tools.

**Cause.** Without a channel to an agent, `MPI_Init` started a job of one, whatever another launcher had said.

**Fix.** It fails if the process is one of several to which a launcher offers PMI or PMIx, and names `mpiexec`. No right result is to be had there: only `mpiexec` starts the agents. A command that one of our own ranks runs is still a job of one.

**Test.** `test_the_ranks_of_another_launcher_do_not_run_as_jobs_of_one` in `tests/jobs/launching/test_launcher_variables.py`. The case that showed it ran on a real Slurm; the variables of PMIx were only set by hand.

**Cost.** A task farm of serial MPI programs needs `srun --mpi=none`, as it does with other libraries.

**Left.** With `--mpi=none`, which is Slurm's default, the tasks are still jobs of one. Nothing tells that from a task farm, and MPICH does the same.

Reproducers: srun-runs-copies
