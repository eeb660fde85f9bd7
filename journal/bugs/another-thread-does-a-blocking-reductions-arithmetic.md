# Another thread did a reduction's arithmetic, in its own modes

**Showed.** With a second thread inside MPI, two ranks that rounded upward got different sums in half of their calls. A user-defined operation read the other thread's thread-local data.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** Whichever thread made progress advanced every collective.

**Fix.** A collective notes the floating-point modes at its start, and combines in those. A blocking one with a user-defined operation is advanced only by its caller. A nonblocking one cannot be, since its caller may never come back.

**Test.** `test_a_reduction_is_as_its_caller_would_compute_it_although` in `tests/jobs/mpi/test_reduction_order.py`.

**Cost.** Two control registers are read at the start of a collective, and at each step that may combine.

Reproducers: `another-thread-does-a-blocking-reductions-arithmetic`.
