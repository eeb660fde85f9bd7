# Behind a wrapper, a program that ended by `pthread_exit` never exited

**Showed.** With no fault, `sh -c './model; exit $?'` hung after `MPI_Finalize`. A tester of the recent fixes found it.

**Cause.** The main thread waits for the program's other threads, and took the [exit witness](unprotected-wrapper-hides-late-kill.md) for one of them.

**Fix.** The witness is counted among the library's own threads.

**Test.** `test_main_thread_exit.py::test_a_job_finishes_behind_a_wrapper`.

**Cost.** None.

Reproducers: wrapped-pthread-exit-hangs
