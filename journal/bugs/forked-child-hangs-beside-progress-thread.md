# A forked child hung beside the progress thread

**Showed.** In an unprotected job of one node, with a window or a file in atomic mode, a rank's child hung in `MPI_Comm_rank`.

**Found by.** A tester.

**Cause.** It was born while the progress thread held the library's lock. [A child does without that lock](forked-child-inherits-library-lock.md), but only the other two threads of the library arranged for that.

**Fix.** The progress thread does too (`messaging/engine/progress_thread.cpp`).

**Test.** `test_a_child_that_is_forked_while_a_window_is_served_can_ask_for_its_rank`, in `tests/jobs/mpi/test_forks.py`.

**Cost.** None.

Reproducers: forked-child-hangs-beside-progress-thread
