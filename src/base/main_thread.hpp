#pragma once

#include <pthread.h>

namespace tocsin {

// Call it on the main thread. If that leaves by pthread_exit, it only seems to: it can be joined,
// but sleeps on until the program's last thread has ended, and the process then exits with 0.
//
// The kernel reaches a process's memory, and its files in /proc, only by way of its main thread.
// That thread may also hold the liveness lock. And the C library would wait for our threads too.
void keep_main_thread();

// The main thread abandons its robust mutexes when it seems to leave, but not this one.
inline constinit pthread_mutex_t* main_threads_lasting_mutex = nullptr;

}  // namespace tocsin
