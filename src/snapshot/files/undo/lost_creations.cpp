#include "snapshot/files/undo/lost_creations.hpp"

#include <unistd.h>

#include <ranges>

#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {
namespace {

std::set<std::string> names_given_by(std::span<const History::Step> steps) {
  std::set<std::string> names;
  for (const History::Step& step : steps) {
    if (step.outcome == History::Outcome::failed) continue;
    const auto* renamed = std::get_if<Renamed>(&step.entry);
    if (renamed != nullptr || std::holds_alternative<Removed>(step.entry))
      names.erase(path_of(step.entry));
    if (renamed != nullptr) names.insert(renamed->to);
    if (const auto* created = std::get_if<Created>(&step.entry)) names.insert(created->path);
  }
  return names;
}

// The job may resume on a host that has the disk by NFS, which tells no time of birth.
bool may_be_of(const CoveredFolder& cover, const Status& status, std::uint32_t user) {
  const std::int64_t born_ns = status.born_ns != 0 ? status.born_ns : status.stamp.modified_ns;
  return (status.is_folder() || status.is_regular()) && status.attributes.owner == user &&
         born_ns >= cover.since_ns &&
         std::uint64_t(born_ns) - std::uint64_t(cover.since_ns) < CoveredFolder::span_ns;
}

}  // namespace

void add_lost_creations(const Journal& journal,
                        const std::multimap<std::uint64_t, CoveredFolder>& covers,
                        std::size_t first_step, std::uint64_t end, History& history) {
  if (covers.empty() || covers.begin()->second.mount == journal.mount()) return;
  std::vector<History::Step>& steps = history.steps;
  std::set<std::string> known = names_given_by(std::span(steps).subspan(first_step));
  for (const CoveredFolder& cover : covers | std::views::values) {
    if (!known.contains(cover.path)) continue;
    for (std::vector paths{cover.path}; !paths.empty();) {
      const std::string path = std::move(paths.back());
      paths.pop_back();
      const Status status = reachable_status_of(path).value_or(Status());
      if (may_be_of(cover, status, history.user) && known.insert(path).second) {
        steps.push_back({.entry = Created{path},
                         .time = steps.back().time,
                         .log = history.logs.size(),
                         .offset = end,
                         .made = sighting_of(status)});
      }
      if (!status.is_folder() || ::access(Place(path).c_str(), R_OK) != 0) continue;
      for (const std::string& name : list_folder(Place(path).c_str()))
        paths.push_back(join(path, name));
    }
  }
}

}  // namespace tocsin::snapshot::files
