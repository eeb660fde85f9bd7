# A session that an exit handler ended made its rank count as dead

**Showed.** A global's destructor called `MPI_Session_finalize`, and the job ended with 1.

**Found by** the outside check of 3982b716, on the MPI calls (model-run).

**Cause.** The library's exit handler ran first, found the session open, and never ran again.

**Fix.** Once that handler has run, the end of the last session ends the library.

**Test.** `tests/jobs/mpi/test_endless_waits.py`.

**Cost.** None.

Reproducers: `session-ended-at-exit-counts-as-death`.
