// Errors are for failures of the environment. Assertions are for bugs in Tocsin.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

namespace tocsin {

// Its text is shown to the user: what happened and, where known, how to fix it.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// This process has as many descriptors open as it may. Another in its place might do better.
class OutOfDescriptors : public Error {
 public:
  using Error::Error;
};

// A disk is full, or a quota is used up. The same action may succeed later.
class NoRoom : public Error {
 public:
  using Error::Error;
};

// ESTALE: an NFS server does not know a file. Either it has been removed, or its whole export is
// missing, as during a failover.
class StaleHandle : public Error {
 public:
  using Error::Error;
};

// Throws Error("cannot <action>: <description of errno>").
[[noreturn]] void throw_system_error(std::string_view action);

// Returns the result of a system call, or throws if it is negative.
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
