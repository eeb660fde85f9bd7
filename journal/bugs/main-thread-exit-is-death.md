# `pthread_exit` in the main thread was a death

**Showed** A live rank was declared dead and killed. Under `--protect` the job was refused.

**Found by.** The review of b32fbab.

**Cause** The main thread held the liveness lock. To move the lock would not do: the kernel reaches a process's memory and its `/proc` only by way
of the main thread, and a thread of ours would keep the process from ending with the program's last.

**Fix** The main thread only seems to end (`base/main_thread.hpp`). After the program's own destructors it releases whoever joins it, and
sleeps until no other thread of the program is left. The process then exits with 0, as it would have.

**Test** `tests/jobs/mpi/test_main_thread_exit.py`.

**Cost** Such a process ends up to 20 ms after its last thread.

**Left** A robust mutex that the main thread holds as it leaves is not marked as abandoned ([since fixed](main-thread-keeps-robust-mutex.md)). If another thread has loaded the library, the main thread
does end, and `--protect` refuses the job.

Reproducers: main-thread-exit-is-death
