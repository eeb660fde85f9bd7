#include "protocol/checkpoints/aged_versions.hpp"

#include "protocol/checkpoints/watermarks.hpp"

namespace tocsin::checkpoints {

AgedVersions choose_aged(const Watermarks& watermarks, const Flush& candidate, Stamp now) {
  const AgedVersions& before = watermarks.aged;
  if (!watermarks.is_protected || candidate.version.stamp < watermarks.aged_floor) return before;

  std::vector<Flush> kept = watermarks.aged_flushes();
  Stamp interval = aged_interval_min / 1ns;
  if (kept.size() > 1 && kept[1].begun > kept[0].begun)
    interval = std::max(interval, 2 * (kept[1].begun - kept[0].begun));
  // However long a hang outside MPI lasts, the version from before it stays.
  const bool may_hang = !kept.empty() && kept.back().version.stamp > watermarks.outlived_by_any;
  if (may_hang || (before.chosen != 0 && now < before.chosen + interval)) return before;

  if (kept.size() > 1) kept.erase(kept.begin());
  kept.push_back(candidate);
  return {now, std::move(kept)};
}

}  // namespace tocsin::checkpoints
