#include "agent/protect/outlived_checkpoints.hpp"

#include <algorithm>

namespace tocsin::agent {

std::size_t OutlivedCheckpoints::Sample::count_advanced(const Counts& now) const {
  return std::ranges::count_if(now, [this](const auto& entry) {
    const auto before = counts.find(entry.first);
    return entry.second != (before != counts.end() ? before->second : 0);
  });
}

void OutlivedCheckpoints::on_saved(std::uint64_t stamp, const Counts& counts) {
  newest_ = {stamp, counts};
  if (awaited_.stamp <= by_all_) awaited_ = newest_;
}

OutlivedCheckpoints::Finding OutlivedCheckpoints::examine(const Counts& counts) const {
  return {.all_have_advanced = awaited_.count_advanced(counts) == counts.size(),
          .none_has_advanced = newest_.count_advanced(counts) == 0};
}

void OutlivedCheckpoints::on_agreed(const Finding& of_job) {
  if (of_job.all_have_advanced) by_all_ = awaited_.stamp;
  if (!of_job.none_has_advanced) by_any_ = newest_.stamp;
}

}  // namespace tocsin::agent
