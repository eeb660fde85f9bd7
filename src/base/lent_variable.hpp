#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstring>
#include <type_traits>

namespace tocsin {

// Writes to a variable of the program's whose address an earlier call was given, if it still holds
// `expected`. The program may have reused or unmapped that memory since. So the kernel looks first:
// asked to requeue no waiters, it only compares the word, and fails where a read would crash.
template <typename Value>
[[gnu::no_sanitize_address]] void replace_if_unchanged(Value* variable, Value expected,
                                                       std::type_identity_t<Value> wanted) {
  std::uint32_t first_word = 0;
  static_assert(sizeof(Value) >= sizeof first_word);  // NOLINT(bugprone-sizeof-expression)
  std::memcpy(&first_word, &expected, sizeof first_word);
  if (::syscall(SYS_futex, variable, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0, &first_word, first_word) ==
          0 &&
      *variable == expected) {
    *variable = wanted;
  }
}

}  // namespace tocsin
