#pragma once

#include <atomic>
#include <functional>

namespace tocsin {

// Starts a thread in the program's process. The C library takes the program's thread-local storage
// out of each stack, and a model may have megabytes of it, so this stack is larger by that much.
// The thread has every signal blocked, so that none meant for the program goes to it.
void start_detached_thread(std::function<void()> body);

struct DetachedThreads {
  std::atomic<long> started = 0;
  std::atomic<long> ended = 0;
};
[[nodiscard]] const DetachedThreads& detached_threads();
// Adds a thread of ours that was started in another way, and that never ends.
void count_lasting_thread();

}  // namespace tocsin
