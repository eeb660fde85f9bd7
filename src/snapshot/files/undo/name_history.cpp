#include "snapshot/files/undo/name_history.hpp"

#include <algorithm>
#include <ranges>

#include "base/overloaded.hpp"
#include "snapshot/files/recording/path_walk.hpp"

namespace tocsin::snapshot::files {
namespace {

// A scratch name that the job renames at each step has a place for each. Beyond this many, nothing
// is concluded from an entry's absence.
constexpr std::size_t places_max = 256;

std::string key_of(std::uint64_t folder_inode, const std::string& path) {
  return std::to_string(folder_inode) + path.substr(path.rfind('/'));
}

// Its inode is zero if the step is about no file, or does not say which.
Sighting subject_of(const History::Step& step) {
  return std::visit(Overloaded{[&](const Created&) { return step.made.value_or(Sighting()); },
                               [&](const auto& record) {
                                 if constexpr (requires { record.seen.inode; }) return record.seen;
                                 return step.seen;
                               }},
                    step.entry);
}

bool is_write(const History::Step& step) {
  return std::holds_alternative<BurstStart>(step.entry) && step.may_have_written;
}

// Each rename counts as one that may or may not concern the entry, since a note has no time.
// `reached` has the number of the first rename that can follow at each place.
void follow(const auto& moves, const std::string& path, std::int64_t first,
            std::map<std::string, std::int64_t>& reached) {
  const auto [known, is_new] = reached.try_emplace(path, first);
  if ((!is_new && known->second <= first) || reached.size() > places_max) return;
  known->second = first;
  for (std::string above = path; above.size() > 1; above = parent_of(above)) {
    const auto found = moves.find(above);
    if (found == moves.end()) continue;
    for (const auto& [to, numbers] : found->second) {
      if (const auto next = numbers.lower_bound(first); next != numbers.end())
        follow(moves, to + path.substr(above.size()), *next + 1, reached);
    }
  }
}

}  // namespace

NameHistory::NameHistory(std::span<const History> histories) {
  std::int64_t number = 0;
  for (const History& history : histories) {
    for (const Step& step : history.steps) {
      if (step.outcome != History::Outcome::failed) add(step, ++number);
    }
  }
}

void NameHistory::add(const Step& step, std::int64_t number) {
  const auto add_name = [&](const std::string& path, const std::optional<Sighting>& folder) {
    by_name_.emplace(path, &step);
    if (folder) by_name_.emplace(key_of(folder->inode, path), &step);
    by_inode_.emplace(step.link_source.value_or(subject_of(step)).inode, &step);
  };
  std::visit(Overloaded{[&](const Created& made) { add_name(made.path, made.folder); },
                        [&](const Removed& gone) { add_name(gone.path, gone.folder); },
                        [&](const BurstStart& burst) { add_name(burst.path, {}); },
                        [&](const OldAttributes& old) { by_inode_.emplace(old.seen.inode, &step); },
                        [&](const Renamed& move) {
                          add_name(move.path, move.folder);
                          add_name(move.to, move.to_folder);
                          forward_[move.path][move.to].insert(number);
                          backward_[move.to][move.path].insert(-number);
                        },
                        [](const auto&) {}},
             step.entry);
}

std::vector<std::string> NameHistory::way_to(const std::string& path, bool follows) {
  if (follows || path.ends_with('.') || path.ends_with('/')) return walk_path(path);
  const auto [known, is_new] = ways_.try_emplace(parent_of(path));
  if (is_new) known->second = walk_path(known->first);
  std::vector<std::string> way = known->second;
  way.push_back(join(way.back(), path.substr(path.rfind('/') + 1)));
  return way;
}

std::vector<const History::Step*> NameHistory::steps_at(const std::string& path) {
  const auto [folder, is_new] = folder_inodes_.try_emplace(parent_of(path));
  if (is_new) folder->second = cached_status_of(folder->first).value_or(Status()).id.inode;
  std::vector<const Step*> steps;
  for (const std::string& key : {path, key_of(folder->second, path)}) {
    for (auto [each, end] = by_name_.equal_range(key); each != end; ++each)
      steps.push_back(each->second);
  }
  return steps;
}

// The places account for a folder that the job has renamed, unless it did so by another mount.
void NameHistory::look_at_way(const std::string& entry, Trace& trace) {
  for (const Step* step : steps_at(entry)) {
    const auto* renamed = std::get_if<Renamed>(&step->entry);
    const auto is_moved = [&](const auto& place) { return is_at_or_under(place, renamed->path); };
    if (subject_of(*step).type() != S_IFDIR ||
        (renamed != nullptr && std::ranges::none_of(trace.places, is_moved)))
      trace.may_be_gone = trace.may_be_new = true;
  }
}

NameHistory::Trace NameHistory::trace(std::span<const std::string> paths,
                                      const std::optional<Input>& read) {
  Trace trace;
  const bool follows = read && read_link(paths.front());
  for (const Moves* moves : {&forward_, &backward_}) {
    std::map<std::string, std::int64_t> reached;
    follow(*moves, way_to(paths.front(), follows).back(), INT64_MIN, reached);
    for (const std::string& path : paths) follow(*moves, path, INT64_MIN, reached);
    if (reached.size() > places_max) trace.may_be_gone = trace.may_be_new = true;
    for (const std::string& place : reached | std::views::keys) trace.places.insert(place);
  }
  std::vector<const Step*> steps;
  for (const std::string& place : trace.places) {
    const std::vector<std::string> way = way_to(place, follows);
    for (const std::string& entry : way | std::views::take(way.size() - 1))
      look_at_way(entry, trace);
    std::ranges::copy(steps_at(way.back()), std::back_inserter(steps));
  }
  if (read) {
    // The job may have renamed the file's folder, and have used the old names again. Not all file
    // systems keep their inode numbers, so they count only if the folder still has its own.
    const std::uint64_t inode = read->edition.inode;
    if (folder_inodes_[parent_of(paths.front())] != read->folder_inode &&
        std::ranges::any_of(trace.places, [&](const std::string& place) {
          return folder_inodes_[parent_of(place)] == read->folder_inode;
        }))
      std::erase_if(steps, [&](const Step* step) { return subject_of(*step).inode != inode; });
    // A later file may have got that number, but not that time.
    const bool is_there = cached_status_of(paths.front()).value_or(Status()).id.inode == inode;
    for (auto [each, end] = by_inode_.equal_range(inode); each != end; ++each) {
      trace.has_new_ctime = true;
      if (std::holds_alternative<BurstStart>(each->second->entry) &&
          (is_there || each->second->seen.stamp.modified_ns == read->edition.modified_ns))
        steps.push_back(each->second);
    }
  }
  for (const Step* step : steps) {
    trace.may_be_gone = trace.has_new_ctime = true;
    trace.may_be_new |= std::holds_alternative<Created>(step->entry);
    trace.is_removed |= std::holds_alternative<Removed>(step->entry);
    trace.is_written |= is_write(*step);
  }
  return trace;
}

}  // namespace tocsin::snapshot::files
