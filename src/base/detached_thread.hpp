#pragma once

#include <functional>

namespace tocsin {

// Starts a thread in the program's process. The C library takes the program's thread-local storage
// out of each stack, and a model may have megabytes of it, so this stack is larger by that much.
// The thread has every signal blocked, so that none meant for the program goes to it.
void start_detached_thread(std::function<void()> body);

}  // namespace tocsin
