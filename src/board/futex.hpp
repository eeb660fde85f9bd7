// Sleeping on a word that several processes share.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "base/time.hpp"

namespace tocsin::board {

// Returns at once unless the word is as expected, and may return early.
template <typename Word>
void sleep_on_futex(std::atomic<Word>& word, Word expected, Duration limit) {
  static_assert(sizeof word == 4);
  const timespec timeout{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s) / 1ns};
  syscall(SYS_futex, &word, FUTEX_WAIT, expected, &timeout);
}

template <typename Word>
void wake_futex(std::atomic<Word>& word) {
  syscall(SYS_futex, &word, FUTEX_WAKE, 1);
}

}  // namespace tocsin::board
