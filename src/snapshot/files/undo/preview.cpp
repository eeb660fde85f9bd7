#include "snapshot/files/undo/preview.hpp"

#include <fcntl.h>

#include <algorithm>
#include <ranges>

namespace tocsin::snapshot::files {
namespace {

using Outcome = History::Outcome;
using Step = History::Step;

// Follows one file from the checkpoint to the end of a history.
struct Trail {
  std::string place;
  std::set<std::uint64_t> inodes;  // That the records give it.
  bool was_gone = false;           // The job has made a file at its place.
  bool is_in_records = false;      // It has been removed, and all its bytes have been saved.

  // False if the trail is lost.
  bool follow(const Step& step, InodeCache& cache) {
    const bool has_run = step.outcome == Outcome::succeeded;
    if (const auto* renamed = std::get_if<Renamed>(&step.entry)) {
      if (is_at_or_under(place, renamed->to)) return false;
      if (is_at_or_under(place, renamed->path)) {
        if (place == renamed->path) inodes.insert(renamed->seen.inode);
        place.replace(0, renamed->path.size(), renamed->to);
        return has_run && !renamed->ends_exchange && !renamed->crosses_edge;
      }
    } else if (const auto* removed = std::get_if<Removed>(&step.entry)) {
      if (removed->path == place) {
        inodes.insert(removed->seen.inode);
        place = removed->kept.value_or("");
        is_in_records = has_run && S_ISREG(removed->seen.mode) && !removed->kept &&
                        !removed->seen.has_other_names;
        // For one with other names, the undo chooses between a twin and a copy.
        return has_run && removed->kept && !step.spares_twin;
      }
    } else if (const auto* created = std::get_if<Created>(&step.entry)) {
      was_gone = created->path == place && step.made && inodes.empty();
      return created->path != place;
    } else if (const auto* burst = std::get_if<BurstStart>(&step.entry)) {
      if (burst->path == place) inodes.insert(burst->inode);
    }
    return !inodes.empty() || !moves_a_namesake(step, place, cache);
  }
};

bool may_be_folder_above(const std::string& folder, std::string path, InodeCache& cache) {
  const std::optional<std::uint64_t> inode = cache.inode_at(folder);
  if (!inode) return true;
  while (path != "/") {
    path = parent_of(path);
    if (cache.inode_at(path) == inode) return true;
  }
  return false;
}

}  // namespace

std::optional<std::uint64_t> InodeCache::inode_at(const std::string& path) {
  const auto [known, is_new] = inodes_.try_emplace(path);
  const std::optional<Status> status = is_new ? cached_status_of(path) : std::nullopt;
  if (status) known->second = status->id.inode;
  return known->second;
}

Preview::Preview(std::string path) : place_(std::move(path)) {
  const std::optional<Status> status = status_of(place_);
  if (!status || !status->is_regular()) return;
  stamp_ = status->stamp;
  inode_ = status->id.inode;
  changed_ns_ = status->changed_ns;
}

std::optional<Preview> Preview::after_undo(const History& history, const std::string& path,
                                           InodeCache& cache) {
  if (!history.interruptions.empty()) return std::nullopt;
  Trail trail{path};
  for (const Step& step : history.steps) {
    if (step.outcome == Outcome::failed || trail.follow(step, cache)) continue;
    if (trail.is_in_records && trail.inodes.size() == 1) {
      Preview preview;
      const bool is_known = preview.take_back(history, {history.steps.data(), &step},
                                              std::get<Removed>(step.entry).seen);
      return is_known && preview.stamp_ ? std::optional(preview) : std::nullopt;
    }
    return trail.was_gone ? std::optional(Preview()) : std::nullopt;
  }
  Preview preview(trail.place);
  const std::optional<Status> status = look_up(trail.place);
  // The job may also have closed it to us.
  if (!status || !preview.stamp_ || !preview.read(0, 0)) return std::nullopt;
  trail.inodes.insert(status->id.inode);
  if (trail.inodes.size() > 1) return std::nullopt;
  return preview.take_back(history, history.steps, sighting_of(*status)) ? std::optional(preview)
                                                                         : std::nullopt;
}

// The job may have written to it under any of its names.
bool Preview::take_back(const History& history, std::span<const Step> steps, const Sighting& file) {
  history_ = &history;
  for (const Step& step : steps | std::views::reverse) {
    if (step.outcome == Outcome::failed) continue;
    const auto* old = std::get_if<OldBytes>(&step.entry);
    if (old != nullptr && old->inode == file.inode) old_bytes_.push_back(&step);
    const auto* burst = std::get_if<BurstStart>(&step.entry);
    if (burst == nullptr || burst->inode != file.inode) continue;
    if (burst->seen().has_other_birth_than(file)) return false;
    stamp_ = burst->before;
  }
  return true;
}

std::optional<Bytes> Preview::read(std::uint64_t offset, std::size_t size) const {
  const Descriptor file(open_undelegated(place_, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  if (!file && !place_.empty()) return std::nullopt;
  Bytes bytes = file ? read_at(file.get(), offset, size, place_) : Bytes();
  if (history_ != nullptr) bytes.resize(size);  // The job may have cut it.
  for (const Step* step : old_bytes_) {
    const std::uint64_t start = std::get<OldBytes>(step->entry).offset;
    if (start >= offset + size || start + old_bytes_max <= offset) continue;
    const OldBytes old = read_old_bytes(*history_, *step);
    const std::uint64_t first = std::max(start, offset);
    const std::uint64_t end = std::min(start + old.bytes.size(), offset + size);
    if (first < end) std::copy_n(&old.bytes[first - start], end - first, &bytes[first - offset]);
  }
  return bytes;
}

std::uint64_t Preview::next_data(std::uint64_t offset) const {
  const Descriptor file(open_undelegated(place_, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  std::uint64_t next = next_data_in(file.get(), offset);
  for (const Step* step : old_bytes_) {
    const std::uint64_t start = std::get<OldBytes>(step->entry).offset;
    if (start + step->old_size > offset) next = std::min(next, std::max(start, offset));
  }
  return next;
}

bool moves_a_namesake(const Step& step, const std::string& path, InodeCache& cache) {
  const auto is_on_path = [&](const std::string& moved) {
    const std::string name = moved.substr(moved.rfind('/') + 1).insert(0, "/") + "/";
    return (path + "/").find(name) != path.npos &&
           may_be_folder_above(parent_of(moved), path, cache);
  };
  if (const auto* renamed = std::get_if<Renamed>(&step.entry))
    return is_on_path(renamed->path) || is_on_path(renamed->to);
  const auto* removed = std::get_if<Removed>(&step.entry);
  return removed != nullptr && is_on_path(removed->path);
}

bool may_write_twin(const Step& step, const Status& file, InodeCache& cache) {
  const auto* burst = std::get_if<BurstStart>(&step.entry);
  if (burst == nullptr || !burst->has_other_names || burst->inode == file.id.inode) return false;
  return cache.inode_at(burst->path) != burst->inode;
}

}  // namespace tocsin::snapshot::files
