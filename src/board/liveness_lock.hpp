#pragma once

#include <pthread.h>

namespace tocsin::board {

// A robust mutex in shared memory that a process holds until it ends. The kernel releases it
// before it frees the process's memory, whereas sockets close and pidfds fire only afterwards:
// over 100 ms later for a process of 2 GiB.
class LivenessLock {
 public:
  // The agent calls this before it gives the slot to a process, while no thread is in `await_end`.
  void reset();

  // Takes the lock for the rest of the calling process's life.
  void hold_until_exit();
  // The same, but never in a thread of the program's. The lock is in its holder's list of robust
  // mutexes, which a restored thread could use before the board is mapped again.
  void hold_in_new_thread();
  // In a process that has been restored: takes the new board's lock, in a thread that lives as long
  // as the process.
  void hold_after_restore();

  // Blocks until the holder has ended. Call it only once the process has sent Attached.
  void await_end();

 private:
  void hold_in_this_thread();

  pthread_mutex_t mutex_;
};

}  // namespace tocsin::board
