# A wait forgot another thread's `MPI_Comm_idup`

**Showed.** Through Open MPI's interface, a duplication that was begun while another wait was returning kept its handle after it had failed, and the library wrote to freed memory.

**Found by.** The outside check of 3982b716, on the clients (model-run), by reading.

**Cause.** The converting layer finds a pending creation by its request's handle, after the wait. By then the library may have given that handle to a new creation, whose entry was erased.

**Fix.** Entries are numbered, and a wait takes only those from before it began.

**Test.** `request_handle_is_reused` in `tests/programs/late_failures.cpp`. A callback inside `MPI_Waitall` stands in for the other thread.

**Cost.** One atomic load for each wait or test through those interfaces.
