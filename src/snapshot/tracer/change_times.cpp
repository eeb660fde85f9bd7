#include "snapshot/tracer/change_times.hpp"

#include <algorithm>

#include "snapshot/family/remote.hpp"
#include "snapshot/image/old_change_times.hpp"

namespace tocsin::snapshot::files {
namespace {

template <typename Result>
void edit_result(pid_t thread, std::uint64_t address, const auto& known_time) {
  std::optional<Result> status = family::read_remote<Result>(thread, address);
  if (status && image::show_change_time(*status, known_time))
    family::write_remote(thread, address, &*status, sizeof *status);
}

}  // namespace

ChangeTimes::ChangeTimes(std::span<const image::Renewal> renewals) {
  for (const image::Renewal& renewal : renewals) {
    if (renewal.has_new_change_time())
      known_.insert({{renewal.after.number, renewal.changed_after_ns}, renewal.changed_before_ns});
  }
}

bool ChangeTimes::is_watched(const user_regs_struct& call) const {
  return !is_empty() && std::ranges::count(status_calls, static_cast<long>(call.orig_rax)) > 0;
}

void ChangeTimes::on_returned(pid_t thread, const user_regs_struct& call) const {
  if (!is_watched(call) || call.rax != 0) return;
  const auto known_time = [this](std::uint64_t inode, std::int64_t real_ns) {
    const auto found = known_.find({inode, real_ns});
    return found != known_.end() ? found->second : real_ns;
  };
  if (call.orig_rax == SYS_statx) return edit_result<struct statx>(thread, call.r8, known_time);
  edit_result<struct stat>(thread, call.orig_rax == SYS_newfstatat ? call.rdx : call.rsi,
                           known_time);
}

}  // namespace tocsin::snapshot::files
