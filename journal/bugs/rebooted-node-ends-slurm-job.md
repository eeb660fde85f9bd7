# Under Slurm, one node's connection ended the job

**Showed.** A node that rebooted, or one connection that was reset, made `srun` kill every task. A node that fell silent stopped the input of all.

**Found by.** The review of b32fbab.

**Cause.** One `srun` carried every host. It aborts its step at any error on any connection, and frees an input buffer only when every task has taken it.

**Fix.** One `srun`, and so one step, for each host, 32 being started at a time. `SLURM_PROCID`, `SLURM_NODEID` and the counts are set as one step set them.

**Test.** In `tests/jobs/launching/test_launcher_links.py`: `test_a_reset_of_sruns_connection_costs_only_that_node` and `test_a_silent_node_holds_up_no_other_nodes_input`.

**Cost.** The launcher's machine runs an `srun` for each host, and the controller keeps a step for each. Seconds for `salloc mpiexec true`, with all hosts as namespaces of one
32-core machine whose load was 70 to 115, so the figures are rough:

| Hosts | One `srun` | One for each |
|--:|---|---|
| 96 | 1.1, 1.4, 1.3 | 1.6, 2.6, 1.5 |
| 240 | 3.0, 2.9, 3.5 | 5.4, 3.9, 3.7 |
| 512 | 16.5, 14.4 | 7.0, 7.2 |

Resets of all connections at once have [their own page](resets-at-launcher-end-slurm-job.md).

Reproducers: rebooted-node-ends-slurm-job, one-reset-ends-slurm-job, silent-node-blocks-slurm-input
