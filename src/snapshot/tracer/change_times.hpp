#pragma once

#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/types.h>
#include <sys/user.h>

#include <algorithm>
#include <array>
#include <map>
#include <span>

#include "snapshot/family/remote.hpp"
#include "snapshot/image/renewals.hpp"

namespace tocsin::snapshot::files {

inline constexpr auto status_calls =
    std::to_array<long>({SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx});

[[nodiscard]] inline bool is_status_call(const user_regs_struct& call) {
  return std::ranges::count(status_calls, static_cast<long>(call.orig_rax)) > 0;
}

// If `call` is one of those and has succeeded, `edit` gets its `struct stat` or `struct statx`, and
// returns whether it has changed that.
void edit_returned_status(pid_t thread, const user_regs_struct& call, const auto& edit) {
  if (!is_status_call(call) || call.rax != 0) return;
  const auto write_back = [&](auto status, std::uint64_t address) {
    if (status && edit(*status)) family::write_remote(thread, address, &*status, sizeof *status);
  };
  if (call.orig_rax == SYS_statx)
    return write_back(family::read_remote<struct statx>(thread, call.r8), call.r8);
  const std::uint64_t address = call.orig_rax == SYS_newfstatat ? call.rdx : call.rsi;
  write_back(family::read_remote<struct stat>(thread, address), address);
}

// Does what image/old_change_times.hpp does in a restored process, for the programs that start
// after a rollback. Those inherit a filter that traps `status_calls` from the restored process that
// runs them, or else get one from their agent.
class ChangeTimes {
 public:
  ChangeTimes() = default;
  explicit ChangeTimes(std::span<const image::Renewal> renewals);

  [[nodiscard]] bool is_empty() const { return known_.empty(); }
  void on_returned(pid_t thread, const user_regs_struct& call) const;

 private:
  std::map<std::pair<std::uint64_t, std::int64_t>, std::int64_t> known_;  // By inode and ctime.
};

}  // namespace tocsin::snapshot::files
