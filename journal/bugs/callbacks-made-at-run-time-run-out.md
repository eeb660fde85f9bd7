# Callbacks that were made at run time ran out

**Showed.** A program for Open MPI made reduction functions with Python's `ctypes`, and freed each operation at once. The 257th stopped the job, with a message that named the limit. So did the standard ABI, and by the code the 33rd error handler of a kind.

**Found by.** The outside check of 3982b716, on the clients (model-run), by reading.

**Cause.** MPI passes such a callback no state, so each function took one of a fixed set of adapters, and none was released. `MPI_Op_free` could not release one, since a pending or persistent reduction may still call it.

**Fix.** The core keeps the program's function and the front end's adapter side by side, and calls the adapter with the function. One adapter serves all functions of a kind, so the tables and their limits are gone.

**Test.** `tests/jobs/binaries/test_many_callbacks.py`: 300 functions, each freed while its reduction is pending, and 300 handlers. Both cases failed before.

**Cost.** One branch in each call of a program's reduction function.

Reproducers: callbacks-made-at-run-time-run-out
