#include "snapshot/files/undo/distant_names.hpp"

#include <fmt/format.h>

#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {
namespace {

// The inode's number may be another file's by now.
bool leads_to(const std::string& path, const Sighting& seen) {
  const std::optional<Status> status = reachable_status_of(path);
  return status && status->is_regular() && status->id.inode == seen.inode &&
         (status->stamp == seen.stamp || (seen.born_ns != 0 && status->born_ns == seen.born_ns));
}

}  // namespace

std::optional<std::string> DistantNames::find(const History::Step& step, const Removed& removed,
                                              FileKey file) {
  Sighting seen = removed.seen;
  seen.inode = file.inode;
  seen.born_ns = file.born_ns;
  if (leads_to(removed.path, seen)) return removed.path;  // The call never ran.
  const FileId id{status_of(parent_of(removed.path)).value_or(Status()).id.device, seen.inode};
  if (recorded_.empty()) read_records();
  for (auto [each, end] = recorded_.equal_range(removed.seen.inode); each != end; ++each) {
    if (leads_to(each->second, seen)) return each->second;
  }
  // Any other name of a new file is somebody else's, who has kept it so. It must not go back.
  if (step.removes_new) return std::nullopt;
  if (!found_) found_ = find_other_names(id, wanted_, removed.path);
  if (const auto found = found_->find(seen.inode);
      found != found_->end() && leads_to(found->second, seen))
    return found->second;
  if (!step.removes_written) return std::nullopt;
  // The undo may have renamed a folder above it since the search.
  std::optional<std::string> name = find_other_name(id, removed.path, Search::again);
  if (name && leads_to(*name, seen)) return name;
  throw Error(fmt::format(
      "the job has written and then removed {}, and the file's other name cannot be found\n"
      "  Give the job a copy of such a file, and not a hard link.",
      removed.path));
}

void DistantNames::read_records() {
  for (const History::Step& step : history_.steps) {
    if (const auto* removed = std::get_if<Removed>(&step.entry)) {
      recorded_.emplace(removed->seen.inode, removed->path);
      if (removed->spare && !removed->kept && !step.removes_new)
        wanted_.insert(removed->seen.inode);
    } else if (const auto* renamed = std::get_if<Renamed>(&step.entry)) {
      recorded_.emplace(renamed->seen.inode, renamed->path);
      recorded_.emplace(renamed->seen.inode, renamed->to);
      if (renamed->crosses_edge && renamed->seen.has_other_names)
        wanted_.insert(renamed->seen.inode);
    } else if (const auto* burst = std::get_if<BurstStart>(&step.entry)) {
      if (burst->path.ends_with(fmt::format("/kept.{}", burst->inode)))
        recorded_.emplace(burst->inode, burst->path);
    } else if (const auto* created = std::get_if<Created>(&step.entry);
               created != nullptr && step.made) {
      recorded_.emplace(step.made->inode, created->path);
    }
  }
}

}  // namespace tocsin::snapshot::files
