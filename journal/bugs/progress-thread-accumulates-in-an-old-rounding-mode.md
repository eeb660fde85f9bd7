# The progress thread accumulated in old floating-point modes

**Showed.** One `MPI_Accumulate` gave either of two results, as the target was in MPI or not.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The thread kept the modes that the program had at its first window.

**Fix.** A command carries its origin's modes, without their traps, and the target combines in those. A mapped window had always used the origin's.

**Test.** `the_target_has_other_modes` in `tests/jobs/mpi/test_reduction_order.py`.

**Cost.** Four bytes of a command's padding.

Reproducers: `progress-thread-accumulates-in-an-old-rounding-mode`.
