# Another process's `MPI_Init` made a step pass for a monitor

**Showed.** A step that a rank had begun after its `MPI_Init` was killed after 3 idle seconds, with status 0, if a process was spawned on that node later.

**Found by** a tester of recent fixes.

**Cause.** Every leftover was compared with the node's last `MPI_Init`.

**Fix.** It is compared with that of the process whose group it is in.

**Test.** `test_a_step_is_judged_by_its_own_ranks_mpi_init` in `tests/jobs/launching/test_lost_output.py`.

**Cost.** None.

Reproducers: step-before-a-later-init-is-killed
