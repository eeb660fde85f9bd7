#include "snapshot/files/undo/departures.hpp"

#include <ranges>
#include <span>

#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {

std::optional<Departure> Departure::of(const History& history, const History::Step& step) {
  const auto& renamed = std::get<Renamed>(step.entry);
  if (!renamed.crosses_edge || step.leaves_ignored) return std::nullopt;
  Departure departure;
  departure.new_name_ = renamed.to;
  departure.moved_[renamed.to] = renamed.seen;
  departure.has_lasting_inodes_ = !history.is_networked && !history.is_of_earlier_job(step);
  for (const History::Step& earlier :
       std::span(history.steps.data(), &step) | std::views::reverse) {
    if (earlier.log != step.log || earlier.call != step.call) continue;
    if (std::holds_alternative<CallStart>(earlier.entry)) break;
    const auto* removed = std::get_if<Removed>(&earlier.entry);
    if (removed != nullptr && is_at_or_under(removed->path, renamed.path))
      departure.moved_[renamed.to + removed->path.substr(renamed.path.size())] = removed->seen;
    const auto* old = std::get_if<OldAttributes>(&earlier.entry);
    if (old == nullptr || old->path != renamed.path) continue;
    departure.removal_ = {.path = old->path,
                          .attributes = old->attributes,
                          .seen = old->seen,
                          .folder = renamed.folder};
    return departure;
  }
  return std::nullopt;
}

// An overlay's folders have no lasting numbers. But if another folder is taken for the old one, its
// files are still kept.
bool Departure::is_as_moved(const std::string& path, const Status& status) const {
  const auto found = moved_.find(path);
  if (found == moved_.end() || found->second.type() != sighting_of(status).type()) return false;
  const Sighting& seen = found->second;
  if (status.is_folder()) return true;
  if (status.is_symbolic_link()) return status.stamp == seen.stamp;
  return status.id.inode == seen.inode || (!has_lasting_inodes_ && status.stamp == seen.stamp);
}

bool Departure::is_in_place() const {
  const std::optional<Status> status = reachable_status_of(new_name_);
  return status && is_as_moved(new_name_, *status);
}

void Departure::add_additions_in(const std::string& folder,
                                 std::vector<std::string>& additions) const {
  if (::access(folder.c_str(), R_OK | X_OK) != 0) return;
  for (const std::string& name : list_folder(folder)) {
    const std::string path = join(folder, name);
    const std::optional<Status> status = Place(path).status();
    if (!status || is_hidden_until_closed(path)) continue;
    if (status->is_folder()) add_additions_in(path, additions);
    if (!is_as_moved(path, *status)) additions.push_back(path);
  }
}

std::vector<std::string> Departure::find_additions() const {
  std::vector<std::string> additions;
  if (S_ISDIR(removal_.seen.mode)) add_additions_in(new_name_, additions);
  return additions;
}

}  // namespace tocsin::snapshot::files
