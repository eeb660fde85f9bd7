#include "protocol/checkpoints/watermarks.hpp"

namespace tocsin::checkpoints {

bool Watermarks::is_abandoned(const Version& version) const {
  return version > committed.version() && version.stamp < rollback.next &&
         version != rollback.restored;
}

bool Watermarks::is_obsolete(const DecisionId& layout) const {
  return layout < in_memory || (layout > committed.id && layout < encoding.id);
}

VersionState Watermarks::state_of(const Version& version, StorageLevel level) const {
  if ((level == StorageLevel::memory ? in_memory.version : on_disk.version) == version) {
    return VersionState::confirmed;
  }
  if (committed.version() > version || is_abandoned(version)) return VersionState::superseded;
  if (memory_failure.flush.version == version && committed.version() < version) {
    return VersionState::failed;
  }
  return level == StorageLevel::disk && flush_failure.flush.version == version
             ? VersionState::failed
             : VersionState::open;
}

const std::string& Watermarks::failure_of(const Version& version) const {
  return committed.version() < version ? memory_failure.reason : flush_failure.reason;
}

bool Watermarks::is_valid() const {
  const auto is_valid_for = [](const Directory& directory, const Version& version) {
    return directory.is_within(std::min(version.shard_count, shard_count_max), UINT16_MAX);
  };
  return encoding.is_valid() && committed.is_valid() && adoption.source.layout.is_valid() &&
         is_valid_for(adoption.heirs, adoption.id.version) &&
         is_valid_for(search_result.holders, search_result.version);
}

void Watermarks::merge(const Watermarks& other) {
  const auto raise = [](auto& mine, const auto& theirs) {
    if (mine < theirs) mine = theirs;
  };
  std::apply(
      [&](auto&... mine) {
        std::apply([&](const auto&... theirs) { (raise(mine, theirs), ...); }, fields(other));
      },
      fields(*this));
}

}  // namespace tocsin::checkpoints
