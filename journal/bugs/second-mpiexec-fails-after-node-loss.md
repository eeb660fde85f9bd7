# A second `mpiexec` failed on a lost node

**Showed.** The first job of a script outlived a node. The second asked `srun` for it, and blamed every host.

**Found by.** The review of b32fbab.

**Cause.** Slurm's variables still name a node that it has taken away.

**Fix.** A job with spares asks `squeue` which nodes are left, and gives up a spare for each that is not. The working nodes stay as many. Without enough spares, the error names that host.

**Test.** In `tests/jobs/launching/test_launcher_links.py`: `test_a_spare_makes_up_for_a_host_that_the_allocation_has_lost`.

**Cost.** One call of `squeue` at the start of a job with spares.

A dead node that Slurm has not yet marked down is [left out too](launch-fails-though-job-could-run.md).

Reproducers: second-mpiexec-fails-after-node-loss
