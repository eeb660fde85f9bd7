#pragma once

#include <linux/futex.h>

#include <atomic>
#include <climits>
#include <ctime>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

// May return early. Without a timeout, it leaves the kernel's restart block for this thread alone.
inline void wait_while_equal(const std::atomic<std::uint32_t>& word, std::uint32_t value,
                             const timespec* timeout = nullptr) {
  system_call(SYS_futex, &word, FUTEX_WAIT_PRIVATE, value, timeout);
}

inline void wake(const std::atomic<std::uint32_t>& word) {
  system_call(SYS_futex, &word, FUTEX_WAKE_PRIVATE, INT_MAX);
}

}  // namespace tocsin::image
