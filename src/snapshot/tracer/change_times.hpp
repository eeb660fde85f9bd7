#pragma once

#include <sys/syscall.h>
#include <sys/types.h>
#include <sys/user.h>

#include <array>
#include <map>
#include <span>

#include "snapshot/image/renewals.hpp"

namespace tocsin::snapshot::files {

inline constexpr auto status_calls =
    std::to_array<long>({SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx});

// Does what image/old_change_times.hpp does in a restored process, for the programs that start
// after a rollback. Those inherit a filter that traps `status_calls` from the restored process that
// runs them, or else get one from their agent.
class ChangeTimes {
 public:
  ChangeTimes() = default;
  explicit ChangeTimes(std::span<const image::Renewal> renewals);

  [[nodiscard]] bool is_empty() const { return known_.empty(); }
  // Whether a trapped call must stop again as it returns.
  [[nodiscard]] bool is_watched(const user_regs_struct& call) const;
  void on_returned(pid_t thread, const user_regs_struct& call) const;

 private:
  std::map<std::pair<std::uint64_t, std::int64_t>, std::int64_t> known_;  // By inode and ctime.
};

}  // namespace tocsin::snapshot::files
