#include "snapshot/files/undo/renewals.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "base/time.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/undo/lists.hpp"
#include "snapshot/files/undo/place.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {
namespace {

// A path, and what it led to at the version.
struct Listed {
  // What the last undo has left there.
  struct Outcome {
    std::uint64_t inode = 0;
    std::int64_t modified_ns = 0;
    std::int64_t changed_ns = 0;

    static auto fields(auto& self) {
      return std::tie(self.inode, self.modified_ns, self.changed_ns);
    }
  };

  std::string path;
  std::optional<std::uint64_t> inode;  // If it has been made anew.
  std::optional<Sighting> seen;
  std::optional<Outcome> outcome;  // If this is empty, each node has to look.

  static auto fields(auto& self) {
    return std::tie(self.path, self.inode, self.seen, self.outcome);
  }
};

// The lists in a version's folder. Each name has the number of its format.
constexpr std::string_view common_name = "renewed-2";
constexpr std::string_view sample_name = "sampled-1";
constexpr std::string_view own_prefix = "touched-1.";
constexpr std::string_view remade_prefix = "remade-1.";  // Marks an own list that has new inodes.
constexpr std::string_view orders_prefix = "reordered-1.";

std::string in_version(const Journal& journal, std::uint64_t version, std::string_view name,
                       std::string_view writer = "") {
  return journal.path(fmt::format("{}/{}{}", version, name, writer));
}

std::string list_of(const Journal& journal, std::uint64_t version, Renewals::List list) {
  return list == Renewals::List::common
             ? in_version(journal, version, common_name)
             : in_version(journal, version, own_prefix, journal.writer());
}

std::uint64_t device_of(const Journal& journal) {
  return cached_status_of(journal.path()).value_or(Status()).id.device;
}

// Makes one entry of those for each path, which different nodes may have undone in different
// rounds. Only the first `renewals_max` paths keep their old ctimes.
std::vector<Listed> merge(std::vector<Listed> entries) {
  const auto began = [](const Listed& each) {
    return each.seen ? each.seen->changed_ns : INT64_MAX;
  };
  const auto ended = [](const Listed& each) {
    return each.outcome ? each.outcome->changed_ns : INT64_MAX;
  };
  std::vector<Listed> merged;
  std::map<std::string, std::size_t> indexes;
  for (Listed& entry : entries) {
    const auto [index, is_new] = indexes.try_emplace(entry.path, merged.size());
    if (is_new) {
      merged.push_back(std::move(entry));
      continue;
    }
    Listed& kept = merged[index->second];
    if (ended(entry) > ended(kept)) kept.outcome = entry.outcome;
    if (entry.inode && (!kept.inode || began(entry) < began(kept))) kept.inode = entry.inode;
    if (began(entry) < began(kept)) kept.seen = entry.seen;
  }
  std::size_t count = 0;
  for (Listed& entry : merged) {
    if (entry.seen && ++count > image::renewals_max) entry.seen.reset();
  }
  std::erase_if(merged, [](const Listed& entry) { return !entry.seen && !entry.inode; });
  return merged;
}

template <typename Value>
void follow_rename(std::map<std::string, Value>& by_path, const std::string& from,
                   const std::string& to) {
  std::map<std::string, Value> moved;
  if (auto own = by_path.extract(from)) moved[to] = std::move(own.mapped());
  for (auto each = by_path.lower_bound(from + '/');
       each != by_path.end() && is_at_or_under(each->first, from); each = by_path.erase(each)) {
    moved[to + each->first.substr(from.size())] = std::move(each->second);
  }
  by_path.merge(moved);
}

// For the search for other people's files, which must not make a rollback long.
constexpr std::size_t examined_max = 4096;
constexpr std::uint64_t folder_size_max = 64 << 10;

// A ctime that an undo has left, and the one that the file would have without any.
struct OldChangeTime {
  std::uint64_t inode = 0;
  std::int64_t real_ns = 0;
  std::int64_t known_ns = 0;

  static auto fields(auto& self) { return std::tie(self.inode, self.real_ns, self.known_ns); }
};

constexpr std::string_view change_times_name = "ctimes";  // The newest come first.
constexpr std::size_t change_times_max = 2 * image::renewals_max;

std::vector<image::Renewal> renewals_since(const Journal& journal, std::uint64_t version) {
  std::vector<Listed> entries;
  for (const std::string& list : {list_of(journal, version, Renewals::List::own),
                                  list_of(journal, version, Renewals::List::common),
                                  in_version(journal, version, sample_name)})
    std::ranges::move(read_list<Listed>(list), std::back_inserter(entries));
  const std::uint64_t own_device = device_of(journal);
  std::vector<image::Renewal> renewals;
  for (const auto& [path, inode, seen, outcome] : merge(std::move(entries))) {
    const std::optional<Status> status = outcome ? Status{.id = {own_device, outcome->inode},
                                                          .stamp = {outcome->modified_ns},
                                                          .changed_ns = outcome->changed_ns}
                                                 : status_of(path);
    if (!status) continue;
    const auto [device, number] = status->id;
    // Somebody else may have written to it since an earlier undo.
    const bool is_as_seen = seen && seen->stamp.modified_ns == status->stamp.modified_ns;
    const image::Renewal renewal{{device, inode.value_or(number)},
                                 {device, number},
                                 is_as_seen ? seen->changed_ns : status->changed_ns,
                                 status->changed_ns};
    if (renewal.has_new_inode() || renewal.has_new_change_time()) renewals.push_back(renewal);
  }
  return renewals;
}

}  // namespace

Renewals::Renewal& Renewals::at(const std::string& path) {
  Renewal& renewal = by_path_[path];
  renewal.step = ++step_count_;
  return renewal;
}

void Renewals::on_restored(const std::string& path, std::uint64_t old_inode) {
  const std::optional<Status> status = Place(path).status();
  if (status && status->id.inode != old_inode) at(path).old_inode = old_inode;
}

void Renewals::on_replaced(const std::string& path, std::uint64_t old_inode) {
  Renewal& renewal = at(path);
  renewal.old_inode = renewal.old_inode.value_or(old_inode);
}

// The order of the records does not tell: a removal's last one was read before its link was kept.
void Renewals::on_touched(const std::string& path, const Sighting& seen) {
  std::optional<Sighting>& earliest = at(path).seen;
  if (!earliest || seen.changed_ns <= earliest->changed_ns) earliest = seen;
}

void Renewals::restore_folder_of(const std::string& path, const std::optional<Sighting>& folder) {
  if (!folder) return;
  reverse(OldTime{parent_of(path), *folder});
  on_touched(parent_of(path), *folder);
}

void Renewals::before_passing_change(const Journal& journal, const std::string& folder) {
  Renewal& renewal = at(folder);
  if (renewal.passed_ns) return;
  note_order(journal, folder);
  if (!renewal.old_names && !renewal.calls) renewal.old_names = hash_of_names(folder);
}

void Renewals::after_passing_change(const std::string& folder, const Sighting& found) {
  at(folder).passed_ns = Place(folder).status().value_or(Status()).stamp.modified_ns;
  reverse(OldTime{folder, found});
  on_touched(folder, found);
}

void Renewals::on_call_in(const std::string& folder, std::int64_t left_ns) {
  std::optional<TimeRange>& calls = at(folder).calls;
  if (!calls) calls = {left_ns, left_ns};
  calls->add(left_ns);
}

void Renewals::keep_times_of_others_files(const Journal& journal, std::uint64_t version) const {
  for (const auto& [folder, renewal] : by_path_) {
    const std::optional<std::int64_t> last_ns = renewal.calls       ? renewal.calls->last_ns
                                                : renewal.old_names ? renewal.passed_ns
                                                                    : std::nullopt;
    std::optional<Status> status = last_ns ? status_of(folder) : std::nullopt;
    if (!status || status->stamp.modified_ns >= *last_ns ||
        (renewal.old_names && hash_of_names(folder) == renewal.old_names))
      continue;
    status->stamp.modified_ns = *last_ns;
    reverse(OldTime{folder, sighting_of(*status)});
  }
  // What an undo to a later version has made anew was born among the job's calls too.
  for (const std::string& later : journal.versions(version + 1)) {
    if (!Journal::files_in(later, "undone.").empty()) return;
  }
  std::size_t examined = 0;
  for (const auto& [folder, renewal] : by_path_) {
    std::optional<Status> status = renewal.calls ? status_of(folder) : std::nullopt;
    if (!status || status->stamp.modified_ns >= renewal.calls->last_ns ||
        status->stamp.size > folder_size_max || status->born_ns == 0) {
      continue;
    }
    const std::vector<FolderEntry> entries = read_entries(folder);
    examined += entries.size();
    if (examined > examined_max) return;
    std::int64_t& time_ns = status->stamp.modified_ns;
    for (const FolderEntry& entry : entries) {
      const std::string path = join(folder, entry.name);
      // A file server may be hiding one of the job's files there.
      if (entry.name.starts_with('.') || by_path_.contains(path) || left_folders().is_hidden(path))
        continue;
      // Another node's share may have let a folder that the job made stand for one that it removed.
      const Status found = status_of(path).value_or(Status());
      if (!found.is_folder() && renewal.calls->contains(found.born_ns))
        time_ns = std::max(time_ns, found.born_ns);
    }
    reverse(OldTime{folder, sighting_of(*status)});
  }
}

void Renewals::note_order(const Journal& journal, const std::string& folder) {
  if (orders_.contains(folder) || !needs_old_order(folder)) return;
  if (!shown_orders_) shown_orders_.emplace().add_those_of(journal);
  orders_[folder] = shown_orders_->order_of(folder);
}

void Renewals::on_removed(const std::string& path) {
  by_path_.erase(path);
  orders_.erase(path);
}

void Renewals::on_renamed(const std::string& from, const std::string& to) {
  follow_rename(by_path_, from, to);
  follow_rename(orders_, from, to);
}

// If there are too many ctimes, those count that went soonest after the checkpoint.
void Renewals::publish(const Journal& journal, std::uint64_t version, List list) const {
  if (list == List::common) {
    FolderOrders::publish(journal, orders_);
  } else {
    FolderOrders::write_draft(journal, orders_,
                              in_version(journal, version, orders_prefix, journal.writer()));
    if (std::ranges::any_of(by_path_,
                            [](const auto& each) { return each.second.old_inode.has_value(); }))
      edit_list<Listed>(journal, in_version(journal, version, remade_prefix, journal.writer()),
                        [](auto&) {});
  }
  if (by_path_.empty()) return;
  edit_list<Listed>(journal, list_of(journal, version, list), [&](std::vector<Listed>& listed) {
    std::map<std::string, std::size_t> indexes;
    for (Listed& earlier : listed) {
      indexes.emplace(earlier.path, indexes.size());
      if (by_path_.contains(earlier.path)) earlier.outcome.reset();
    }
    std::map<std::uint64_t, std::string, std::greater<>> by_step;
    for (const auto& [path, renewal] : by_path_) by_step[renewal.step] = path;
    const auto add = [&](auto Listed::*field, auto Renewal::*source, std::size_t count_max) {
      std::size_t count =
          std::ranges::count_if(listed, [&](const Listed& each) { return bool(each.*field); });
      for (const auto& [step, path] : by_step) {
        const auto& value = by_path_.at(path).*source;
        if (!value || count >= count_max) continue;
        const auto [index, is_new] = indexes.try_emplace(path, listed.size());
        if (is_new) listed.push_back({path});
        if (listed[index->second].*field) continue;
        listed[index->second].*field = value;
        ++count;
      }
    };
    add(&Listed::inode, &Renewal::old_inode, SIZE_MAX);
    add(&Listed::seen, &Renewal::seen, image::renewals_max);
  });
}

// On an overlay a file may have another device than the journal, which only each node can tell.
void Renewals::note_outcomes(const Journal& journal, std::uint64_t version, List list) const {
  if (by_path_.empty()) return;
  const std::uint64_t device = device_of(journal);
  edit_list<Listed>(journal, list_of(journal, version, list), [&](std::vector<Listed>& listed) {
    for (Listed& entry : listed) {
      const std::optional<Status> status = entry.outcome ? std::nullopt : status_of(entry.path);
      if (status && (status->id.device == device || !entry.inode))
        entry.outcome = {status->id.inode, status->stamp.modified_ns, status->changed_ns};
    }
  });
}

void Renewals::forget_outcomes(const Journal& journal, std::uint64_t version) {
  edit_list<Listed>(journal, list_of(journal, version, List::common), [](auto& listed) {
    for (Listed& entry : listed) entry.outcome.reset();
  });
}

// Every node has to learn of every new inode. Of the ctimes it can use only `renewals_max`, so the
// number of lists that are read for those does not grow with the job.
void Renewals::gather_shares(const Journal& journal, std::uint64_t version) {
  const std::vector<std::string> listing = list_folder(in_version(journal, version, ""));
  const std::set<std::string> names(listing.begin(), listing.end());
  std::vector<std::string> drafts;
  std::vector<Listed> sample;
  for (const std::string& name : names) {
    if (name.starts_with(orders_prefix)) drafts.push_back(in_version(journal, version, name));
    if (!name.starts_with(own_prefix)) continue;
    const bool has_new_inodes =
        names.contains(std::string(remade_prefix) + name.substr(own_prefix.size()));
    if (has_new_inodes || sample.size() < image::renewals_max)
      std::ranges::move(read_list<Listed>(in_version(journal, version, name)),
                        std::back_inserter(sample));
  }
  FolderOrders::publish_drafts(journal, drafts);
  edit_list<Listed>(journal, in_version(journal, version, sample_name),
                    [&](std::vector<Listed>& listed) { listed = merge(std::move(sample)); });
}

void keep_change_times(const Journal& journal, std::uint64_t version) {
  edit_list<OldChangeTime>(journal, journal.path(change_times_name), [&](auto& times) {
    times.clear();
    for (const image::Renewal& renewal : read_renewals(journal, version)) {
      if (!renewal.has_new_change_time() || times.size() == change_times_max) continue;
      times.push_back({renewal.after.number, renewal.changed_after_ns, renewal.changed_before_ns});
    }
  });
}

// A time lags by up to a tick of the kernel's clock, and Lustre keeps only whole seconds.
// The journal shows which kind of times its file system has, since the undo has just changed it.
void await_next_tick(const Journal& journal, Instant changed) {
  const std::int64_t changed_ns = status_of(journal.path() + "/.").value_or(Status()).changed_ns;
  const bool is_fine = changed_ns == 0 || changed_ns % 1'000'000'000 != 0;
  std::this_thread::sleep_for(changed + (is_fine ? 10ms : 1010ms) - Clock::now());
}

std::vector<image::Renewal> read_renewals(const Journal& journal, std::uint64_t version) {
  const auto earlier = read_list<OldChangeTime>(journal.path(change_times_name));
  std::map<std::pair<std::uint64_t, std::int64_t>, std::int64_t> known;
  for (const auto& [inode, real_ns, known_ns] : earlier) known[{inode, real_ns}] = known_ns;

  std::vector<image::Renewal> renewals = renewals_since(journal, version);
  std::set<std::pair<std::uint64_t, std::int64_t>> listed;
  for (image::Renewal& renewal : renewals) {
    if (!renewal.has_new_change_time()) continue;
    listed.emplace(renewal.after.number, renewal.changed_after_ns);
    const auto found = known.find({renewal.before.number, renewal.changed_before_ns});
    if (found != known.end()) renewal.changed_before_ns = found->second;
  }
  for (const auto& [inode, real_ns, known_ns] : earlier) {
    if (!listed.contains({inode, real_ns}))
      renewals.push_back({{0, inode}, {0, inode}, known_ns, real_ns});
  }
  return renewals;
}

}  // namespace tocsin::snapshot::files
