# Our `dlopen` deadlocked with another thread's

**Showed.** A rank that had loaded our MPI opened an extension with another in its `DT_RPATH`, while a second thread opened and closed a plugin. Now and then both hung for good.

**Found by.** A tester of [an earlier fix](extension-with-rpath-runs-as-copies.md).

**Cause.** The preloaded library called `dladdr` from within `dl_iterate_phdr`, and so took the dynamic linker's two locks in the other order than `dlopen` and `dlclose` do. Its check at a rank's exit did the same.

**Fix.** Both copy a library's path within the walk, and look at it outside (`any_loaded_mpi_library` in `preload/own_libraries.hpp`).

**Test.** `test_another_thread_may_open_libraries_meanwhile` in `tests/jobs/binaries/test_opened_libraries.py`. The check at exit has no test of this.

**Cost.** One more walk for each library of an MPI.

Reproducers: dlopen-deadlocks-with-another-thread
