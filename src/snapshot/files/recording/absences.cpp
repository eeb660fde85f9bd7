#include "snapshot/files/recording/absences.hpp"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <utility>

#include "snapshot/files/recording/path_walk.hpp"

namespace tocsin::snapshot::files {
namespace {

// A rank that waits for a file is taken to look at least this often.
constexpr Duration polling_interval_max = 2s;

std::string_view name_in(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// A program may open a file just to learn whether it exists. To these tools, an empty one is as
// good as none.
bool wants_only_contents(const Lookup& lookup) {
  if (lookup.call != SYS_open && lookup.call != SYS_openat) return false;
  constexpr auto tools = std::to_array<std::string_view>({"cat", "head", "tail", "grep", "sed"});
  std::string name;
  std::ifstream("/proc/" + std::to_string(lookup.thread) + "/comm") >> name;
  return std::ranges::count(tools, name) > 0;
}

}  // namespace

void Absences::on_missing(const Lookup& lookup, NodeId node, pid_t rank) {
  on_missing_exempt(lookup, rank);
  misses_[rank].times[lookup.path] = Clock::now();
  const auto [found, is_new] = entries_.try_emplace({lookup.path, node});
  Entry& entry = found->second;
  if (is_new) {
    names_.emplace(name_in(lookup.path), Name{lookup.path});
    if (std::string real = walk_path(lookup.path).back(); real != lookup.path)
      entry.real = std::move(real);
  }
  entry.was_opened = entry.was_opened && wants_only_contents(lookup);
  entry.spans_versions |= entry.is_from_earlier_version;
  if (entry.spans_versions || entry.is_repeated) return;
  entry.is_repeated = !entry.callers.emplace(rank, lookup.call).second;
}

void Absences::on_missing_exempt(const Lookup& lookup, pid_t rank) {
  Misses& misses = misses_[rank];
  const std::pair miss(lookup.path, lookup.call);
  if (std::exchange(misses.last, miss) == miss) misses.times.clear();
}

void Absences::note_name(const std::string& path) {
  if (const auto found = names_.find(name_in(path)); found != names_.end())
    found->second.is_of_search |= found->second.first_missed_at != path;
}

void Absences::forget(const std::string& path) {
  auto entry = entries_.lower_bound({path, NodeId{}});
  while (entry != entries_.end() && entry->first.first == path) entry = entries_.erase(entry);
}

void Absences::forget_compressed(const std::string& path) {
  constexpr auto endings = std::to_array<std::string_view>({".gz", ".bz2", ".xz", ".zst"});
  const std::string stem = path + '.';
  auto entry = entries_.lower_bound({stem, NodeId{}});
  while (entry != entries_.end() && entry->first.first.starts_with(stem)) {
    const std::string_view ending = std::string_view(entry->first.first).substr(path.size());
    entry = std::ranges::count(endings, ending) > 0 ? entries_.erase(entry) : std::next(entry);
  }
}

void Absences::cut() {
  at_cut_.clear();
  std::set<std::string> awaited;
  for (const auto& [rank, misses] : std::exchange(misses_, {})) {
    for (const auto& [path, time] : misses.times) {
      if (Clock::now() - time < polling_interval_max) awaited.insert(path);
    }
  }
  for (auto& [key, entry] : entries_) {
    at_cut_[key.second].push_back(
        {.path = key.first,
         .real = entry.real,
         .is_polled = entry.spans_versions || entry.is_repeated,
         .may_be_awaited = awaited.contains(key.first),
         .is_of_search = names_.find(name_in(key.first))->second.is_of_search,
         .was_opened = entry.was_opened});
    entry = {.is_from_earlier_version = true,
             .spans_versions = entry.spans_versions,
             .was_opened = entry.was_opened,
             .real = entry.real};
  }
}

void Absences::save(NodeRecord& record) const {
  if (const auto found = at_cut_.find(record.node); found != at_cut_.end())
    record.absences = found->second;
}

void Absences::restore(std::span<const NodeRecord> records) {
  entries_.clear();
  names_.clear();
  for (const NodeRecord& record : records) {
    for (const Absence& absence : record.absences) {
      entries_[{absence.path, record.node}] = {.is_from_earlier_version = true,
                                               .spans_versions = absence.is_polled,
                                               .was_opened = absence.was_opened,
                                               .real = absence.real};
      names_.emplace(name_in(absence.path), Name{absence.path}).first->second.is_of_search |=
          absence.is_of_search;
    }
  }
}

}  // namespace tocsin::snapshot::files
