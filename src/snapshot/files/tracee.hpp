#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "snapshot/files/missing_names.hpp"

namespace tocsin::snapshot::files {

// A thread that is stopped at the start of a system call. Where a result is empty, the call will
// fail by itself. Members throw Error if the process cannot be read, and LookupError if the call
// has to be failed, since it might yet succeed with no record.
class Tracee {
 public:
  enum class LastLink { follow, keep };
  struct Position {
    std::uint64_t offset = 0;
    int flags = 0;
  };

  Tracee(pid_t thread, const std::array<std::uint64_t, 6>& arguments,
         const MissingNames* missing = nullptr)
      : thread_(thread), arguments_(arguments), missing_(missing) {}

  [[nodiscard]] pid_t thread() const { return thread_; }
  [[nodiscard]] std::uint64_t argument(std::size_t index) const { return arguments_.at(index); }
  [[nodiscard]] int integer(std::size_t index) const { return static_cast<int>(argument(index)); }
  [[nodiscard]] bool is_thread_of(pid_t process) const;
  // Whether the kernel refuses this thread whatever it refuses the tracer, and for the same reason.
  [[nodiscard]] bool has_our_rights() const;

  [[nodiscard]] bool read(std::uint64_t address, std::span<std::byte> out) const;
  template <typename T>
  [[nodiscard]] std::optional<T> read(std::uint64_t address) const {
    T value{};
    if (!read(address, std::as_writable_bytes(std::span(&value, 1)))) return std::nullopt;
    return value;
  }
  [[nodiscard]] std::optional<std::string> read_string(std::uint64_t address) const;
  // The path in argument `index`, made absolute, with its symbolic links. Empty if there is none,
  // or if `folder` cannot be found, as when the thread has been killed since it stopped.
  [[nodiscard]] std::string path_as_given(int folder, std::size_t index) const;

  // These give a `file` as changes.hpp has it. `folder` is a descriptor, or AT_FDCWD.
  [[nodiscard]] std::string descriptor(int number) const;
  [[nodiscard]] std::optional<std::string> resolve(int folder, std::string path,
                                                   LastLink last) const;
  [[nodiscard]] Position position_of(int number) const;
  [[nodiscard]] bool has_shared_mapping(std::uint64_t address, std::uint64_t size) const;

  // Whether this node may wrongly believe that a part of `path` is missing.
  [[nodiscard]] bool may_be_stale(const std::string& path) const;
  // Whether a look-up of `path` that has just failed may succeed now.
  [[nodiscard]] bool is_worth_retrying(const std::string& path) const;

 private:
  [[nodiscard]] std::string from_outside(int folder, const std::string& path) const;
  [[nodiscard]] bool resolves_as_we_do(int folder, const std::string& path) const;

  pid_t thread_;
  std::array<std::uint64_t, 6> arguments_;
  const MissingNames* missing_;
  mutable std::optional<std::pair<std::uint64_t, std::string>> last_string_;  // With its address.
};

// The value of the line `name:` of /proc/THREAD/FILE, or empty.
[[nodiscard]] std::string proc_field(pid_t thread, std::string_view file, std::string_view name);
[[nodiscard]] pid_t process_of(pid_t thread);
// As /proc/THREAD/fd/NUMBER.
[[nodiscard]] std::vector<std::string> descriptors_of(pid_t thread);
// The strongest lock that one of those holds.
enum class HeldLock { none, shared, exclusive };
[[nodiscard]] HeldLock lock_held_by(pid_t thread, std::string_view descriptor);

}  // namespace tocsin::snapshot::files
