// Errors are for what the world does to us; assertions are for our own bugs.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

namespace tocsin {

// Its text is for the user: what happened and, where we know it, the cure.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Throws "cannot <action>: <errno in words>".
[[noreturn]] void throw_system_error(std::string_view action);

// Passes on the result of a system call, unless it is negative.
template <typename Result>
Result checked(Result result, std::string_view action) {
  if (result < 0) throw_system_error(action);
  return result;
}

[[noreturn]] void assertion_failed(const char* condition, const char* file, int line);

}  // namespace tocsin

#define TOCSIN_ASSERT(condition)      \
  (__builtin_expect(!!(condition), 1) \
       ? void()                       \
       : ::tocsin::assertion_failed(#condition, __FILE__, __LINE__))
