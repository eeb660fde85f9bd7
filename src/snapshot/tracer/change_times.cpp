#include "snapshot/tracer/change_times.hpp"

#include "snapshot/image/old_change_times.hpp"

namespace tocsin::snapshot::files {

ChangeTimes::ChangeTimes(std::span<const image::Renewal> renewals) {
  for (const image::Renewal& renewal : renewals) {
    if (renewal.has_new_change_time())
      known_.insert({{renewal.after.number, renewal.changed_after_ns}, renewal.changed_before_ns});
  }
}

void ChangeTimes::on_returned(pid_t thread, const user_regs_struct& call) const {
  if (is_empty()) return;
  const auto known_time = [this](std::uint64_t inode, std::int64_t real_ns) {
    const auto found = known_.find({inode, real_ns});
    return found != known_.end() ? found->second : real_ns;
  };
  edit_returned_status(thread, call,
                       [&](auto& status) { return image::show_change_time(status, known_time); });
}

}  // namespace tocsin::snapshot::files
