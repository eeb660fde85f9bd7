# Behind a static wrapper that clears the environment, `--initial-errhandler` is lost

**Showed.** A job with `--initial-errhandler mpi_errors_return` ended at its first error, and the message named `MPI_ERRORS_ARE_FATAL`. Without the wrapper the call returned.

**Found by.** A tester of [the fix that lets such a rank join its job](static-wrapper-runs-copies.md).

**Cause.** The setting travels only in a variable (`mpi/environment/lifetime.cpp`), and that fix finds just the channel.

**Fix.** The agent also sends it over the channel.

**Test.** `test_the_initial_error_handler_reaches_the_program` in `tests/jobs/binaries/test_static_wrappers.py`. The reproducer is `static-wrapper-drops-initial-errhandler`.

**Cost.** One more field in that protocol.
