// How a call fails. What the world does to us, such as a death or a revoke, is returned, because
// the time that a survivor takes to leave its call is what matters most. A caller's mistake is
// thrown, which keeps the checks out of the way of the code that does the work.
#pragma once

#include <fmt/format.h>

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/ids.hpp"

namespace tocsin::messaging {
class Communicator;
}

namespace tocsin::mpi {

struct Failure {
  int code = 0;        // An error class, or a code of the program's own.
  std::string detail;  // For a caller's mistake: the argument, its value and what was expected.
  // Whose error handler is called, if not that of the call's own communicator. Set for requests.
  std::shared_ptr<messaging::Communicator> comm;
  std::optional<int> peer;  // A rank in the communicator.
  std::optional<int> tag;
  std::optional<ProcessId> victim;  // The process whose death caused it.
  std::optional<int> cause;         // For MPI_ERR_IN_STATUS: the class of the first failed request.
  bool raised_by_program = false;   // The handler is called, but the call itself succeeds.
};

// Success is `{}`, and costs one null pointer.
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(Failure failure) : failure_(std::make_unique<Failure>(std::move(failure))) {}

  [[nodiscard]] bool failed() const { return failure_ != nullptr; }
  [[nodiscard]] Failure& failure() const { return *failure_; }
  [[nodiscard]] int code() const { return failure_ ? failure_->code : 0; }

 private:
  std::unique_ptr<Failure> failure_;
};

[[noreturn, gnu::cold]] void throw_failure(int code, fmt::string_view format, fmt::format_args);

// Ends the call with a caller's mistake: reject(MPI_ERR_DIMS, "dims[{}] is negative", i).
template <typename... Values>
[[noreturn, gnu::cold, gnu::noinline]] void reject(int code, fmt::format_string<Values...> format,
                                                   Values... values) {
  throw_failure(code, format, fmt::make_format_args(values...));
}

}  // namespace tocsin::mpi
