// System calls that bypass the C library, and the translation of ids in old_ids.hpp.
#pragma once

#include <sys/syscall.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <type_traits>

namespace tocsin::image {

struct SystemCall {
  long number = 0;
  std::array<std::uint64_t, 6> arguments{};
};

extern "C" {
// Returns a negative error number on failure, and leaves errno alone.
long tocsin_system_call(const SystemCall* call);
// The address after that function's `syscall` instruction.
extern const std::byte tocsin_system_call_return[];
}

// The eight bytes at that address. By them the tracer knows a call whose ids are real, in any copy
// of this code.
inline constexpr std::string_view raw_call_code = "\303Tocsin!";

template <typename Value>
[[nodiscard]] std::uint64_t as_argument(Value value) {
  if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
    return static_cast<std::uint64_t>(value);
  } else {
    return reinterpret_cast<std::uint64_t>(value);
  }
}

template <typename... Arguments>
long system_call(long number, Arguments... arguments) {
  const SystemCall call{number, {as_argument(arguments)...}};
  return tocsin_system_call(&call);
}

// With which a process exits if its restore fails after its own memory has gone.
inline constexpr int failed_restore_status = 126;

// Returns the result, unless it is an error. Then it prints "cannot <action>" and exits.
long require_success(long result, std::string_view action);

}  // namespace tocsin::image
