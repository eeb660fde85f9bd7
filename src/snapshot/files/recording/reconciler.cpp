#include "snapshot/files/recording/reconciler.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <ranges>

#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {
namespace {

using Origin = Ledger::Origin;
using Role = CarriedEntry::Role;

template <typename Entry>
const Entry* find_at(const std::vector<Entry>& sorted, const std::string& path) {
  const auto found = std::ranges::lower_bound(sorted, path, {}, &Entry::path);
  return found != sorted.end() && found->path == path ? &*found : nullptr;
}

// Two nodes can have one folder, or one link with the same text.
bool can_be_shared(const CarriedEntry& entry) {
  return entry.is_folder() || entry.is_symbolic_link();
}

[[noreturn]] void throw_name_taken(const CarriedEntry& entry) {
  throw Error(fmt::format(
      fmt::runtime(
          entry.is_regular()
              ? "the job had written {} on another host's disk, and here that is another file\n{}"
              : "the job had made {} on another node's disk, and here that is something else\n{}"),
      entry.path,
      "  Put the rank's number in the name, or give the job spares. If an earlier run has left "
      "that, remove it."));
}

void leave_out_inputs(NodeRecord& record, std::span<const CarriedEntry* const> made) {
  const auto is_made = [&](const auto& each) {
    return std::ranges::binary_search(made, each.path, {}, &CarriedEntry::path);
  };
  std::erase_if(record.inputs, is_made);
  std::erase_if(record.held, is_made);
}

// Throws if the disks have no room for those entries, or the user may not make them. A restore
// `can_wait` for room that others are using.
void check_room(std::span<const CarriedEntry* const> missing, bool can_wait) {
  std::map<std::uint64_t, std::pair<std::uint64_t, std::uint64_t>> needs;  // By device.
  for (const CarriedEntry* entry : missing) {
    std::string folder = parent_of(entry->path);
    while (!cached_status_of(folder) && folder != "/") folder = parent_of(folder);
    const Status status = cached_status_of(folder).value_or(Status{});
    if (::access(folder.c_str(), W_OK | X_OK) != 0 &&
        (errno != EACCES || status.attributes.owner != ::geteuid()))
      throw_system_error(fmt::format("make {} on the ranks' new host", entry->path));
    struct statvfs disk {};
    if (::statvfs(folder.c_str(), &disk) != 0 || disk.f_blocks == 0) continue;
    auto& [blocks, inodes] = needs[status.id.device];
    blocks += (entry->size + disk.f_frsize - 1) / disk.f_frsize;
    inodes += 2;  // One is for its note.
    if (blocks > (can_wait ? disk.f_blocks : disk.f_bavail) ||
        (disk.f_files != 0 && inodes > (can_wait ? disk.f_files : disk.f_favail)))
      throw Error(fmt::format("the disk of the ranks' new host has no room for {}", entry->path));
  }
}

}  // namespace

void Reconciler::on_new_plan(const Quiesce& plan) {
  restore_ = {.version = plan.version};
  for (const Quiesce::Block& block : plan.blocks) restore_.hosts[block.node] = block.host;
}

bool Reconciler::is_of_this_disk(const LocalEntries& local, const std::string& journal) {
  return Journal::is_signed_by(journal, local.writer);
}

std::vector<const CarriedEntry*> Reconciler::select(
    const LocalEntries& local, const std::function<bool(const CarriedEntry&)>& is_due) const {
  std::vector<const CarriedEntry*> chosen;
  std::set<std::string> above;
  for (const CarriedEntry& entry : local.carried | std::views::reverse) {
    if (!above.contains(entry.path) &&
        (entry.role == Role::folder_above || journals_.is_ignored(entry.path) || !is_due(entry)))
      continue;
    above.insert(parent_of(entry.path));
    chosen.push_back(&entry);
  }
  std::ranges::reverse(chosen);
  return chosen;
}

std::vector<CarriedSize> Reconciler::expect(std::span<NodeRecord> records) {
  std::set<std::string> replaced;
  journals_.open_listed();
  for (const Note& note : ledger_.read_all()) {
    if (note.restored_at >= restore_.version) replaced.insert(note.path);
  }
  std::vector<CarriedSize> shards;
  for (NodeRecord& record : records) {
    const LocalEntries& local = restore_.residents[record.node] = record.local;
    const std::vector<const CarriedEntry*> made = select(local, [&](const CarriedEntry& entry) {
      return !is_of_this_disk(local, entry.journal) || replaced.contains(entry.path) ||
             (entry.role == Role::on_own_disk && !status_of(entry.path));
    });
    for (const CarriedEntry* entry : made) {
      if (entry->role != Role::folder_above) restore_.arriving.insert(entry->path);
    }
    leave_out_inputs(record, made);
    if (const auto size = size_of_shard(local.carried)) shards.push_back({record.node, *size});
  }
  return shards;
}

void Reconciler::take(NodeId node, int shard) {
  restore_.shards[node] = check_shard(restore_.residents[node].carried, shard);
}

// Whether all that the job had on that disk has gone between two runs, and the checkpoint has all
// that is needed of it.
bool Reconciler::is_wiped(const Journal& journal, std::span<const Note> notes) const {
  std::set<std::string_view> carried;
  for (const LocalEntries* local : all_entries()) {
    for (const CarriedEntry& entry : local->carried) {
      if (entry.role == Role::on_own_disk && entry.journal == journal.folder())
        carried.insert(entry.path);
    }
  }
  const auto has_gone = [&](const Note& note) {
    if (note.journal != &journal || note.origin == Origin::removed) return true;
    const std::optional<Status> status = status_of(note.path);
    if (status) return status->is_folder() && is_made_by_others(note.path, *status);
    return (note.origin == Origin::made || carried.contains(note.path)) && !is_only_copy(note);
  };
  return restore_.resumes && !carried.empty() && std::ranges::all_of(notes, has_gone);
}

// The logs know nothing of what restores have done, nor of a scheduler that has cleaned $TMPDIR.
std::set<std::string> Reconciler::before_undo(JobId saver) {
  restore_.resumes = restore_.version != 0 && saver != job_;
  const std::vector<Note> notes = ledger_.read_all();
  look_for_meddling(notes);
  std::map<const Journal*, bool> are_wiped;
  for (const Note& note : notes) {
    if (!are_wiped.contains(note.journal)) are_wiped[note.journal] = is_wiped(*note.journal, notes);
    if (note.restored_at > restore_.version || are_wiped[note.journal])
      restore_.beyond_undo.insert(note.path);
  }
  return restore_.beyond_undo;
}

// An undo moves the times too, so only the first look of a restore counts.
void Reconciler::look_for_meddling(std::span<const Note> notes) {
  std::map<const Journal*, std::int64_t> left_ns;
  for (const Note& note : notes) {
    if (ledger_.answers_for(note) || !looked_at_.insert(note.path).second) continue;
    if (!left_ns.contains(note.journal))
      left_ns[note.journal] = std::max(ledger_.left_at_ns(*note.journal), undone_ns_);
    const Status status = status_of(note.path).value_or(Status{});
    if (status.changed_ns > left_ns[note.journal]) meddling_[note.path].is_edited = true;
    if (status.born_ns > left_ns[note.journal]) meddling_[note.path].born_ns = status.born_ns;
  }
}

bool Reconciler::is_made_by_others(const std::string& path, const Status& status) const {
  const auto found = meddling_.find(path);
  return found != meddling_.end() && found->second.born_ns == status.born_ns;
}

std::vector<const LocalEntries*> Reconciler::all_entries() const {
  std::vector<const LocalEntries*> all;
  for (const LocalEntries& local : restore_.residents | std::views::values) all.push_back(&local);
  for (const LocalEntries& local : restore_.of_other_nodes) all.push_back(&local);
  return all;
}

// Within a run, the job ends before a node leaves such a file behind. A resume may notice only
// while this host is already reconciling.
bool Reconciler::is_only_copy(const Note& note) const {
  return std::ranges::any_of(all_entries(), [&](const LocalEntries* local) {
    return find_at(local->owned, note.path) != nullptr &&
           find_at(local->carried, note.path) == nullptr &&
           is_of_this_disk(*local, note.journal->folder());
  });
}

Reconciler::Fate Reconciler::fate_of(const Note& note) const {
  const std::string& journal = note.journal->folder();
  if (restore_.keeps_all || journals_.is_ignored(note.path)) return Fate::never_was;
  if (const auto host = restore_.hosts.find(note.node); host != restore_.hosts.end()) {
    const std::string writer = writer_name(job_, host->second);
    if (writer != note.journal->writer() && Journal::is_signed_by(journal, writer))
      return Fate::not_ours;
  }
  if (restore_.beyond_undo.contains(note.path)) return Fate::is_outdated;
  if (note.restored_at == 0 && note.since >= restore_.version && note.since != Note::unrecorded)
    return Fate::never_was;
  if (is_only_copy(note)) return Fate::stays;
  const auto resident = restore_.residents.find(note.node);
  if (resident == restore_.residents.end() || note.restored_at == restore_.version ||
      !is_of_this_disk(resident->second, journal))
    return Fate::is_outdated;
  // A host that has crashed since may have lost the last writes before the checkpoint.
  const LocalEntries& local = resident->second;
  const CarriedEntry* entry = find_at(local.carried, note.path);
  const bool is_unsure = !restore_.resumes && local.writer != note.journal->writer() &&
                         entry != nullptr && entry->is_regular();
  return is_unsure ? Fate::is_outdated : Fate::stays;
}

std::set<std::string> Reconciler::remove_outdated(std::set<std::string>& staying,
                                                  std::vector<std::string>& warnings) {
  const std::vector<Note> notes = ledger_.read_all();
  std::vector<const Note*> outdated;
  for (const Note& note : notes) {
    const Fate fate = fate_of(note);
    const auto resident = restore_.residents.find(note.node);
    const bool is_owned = resident == restore_.residents.end() ||
                          find_at(resident->second.owned, note.path) != nullptr;
    if (fate == Fate::is_outdated) {
      outdated.push_back(&note);
    } else if (fate == Fate::never_was) {
      Ledger::erase(note);
    } else {
      if (fate == Fate::stays && note.given_up_at > restore_.version) {
        Note regained = note;
        regained.given_up_at = 0;
        ledger_.write(regained);
      } else if (fate == Fate::stays) {
        ledger_.keep(note);
      }
      if (is_owned && note.origin != Origin::removed) staying.insert(note.path);
    }
  }
  std::set<std::string> paths;
  for (const Note* note : outdated | std::views::reverse) {
    paths.insert(note->path);
    if (note->origin == Origin::removed && note->restored_at <= restore_.version) {
      ledger_.keep(*note);
    } else if (note->origin == Origin::removed || staying.contains(note->path) ||
               (note->given_up_at != 0 && note->given_up_at <= restore_.version)) {
      Ledger::erase(*note);
    } else {
      remove(*note, warnings);
    }
  }
  return paths;
}

// Only what is certainly the job's is destroyed. A folder stays if it holds anything else.
void Reconciler::remove(Note note, std::vector<std::string>& warnings) {
  left_folders().make_way(note.path);
  const std::optional<Status> found = reachable_status_of(note.path);
  const bool is_others =
      found &&
      (is_made_by_others(note.path, *found) ||
       (found->attributes.owner != ::geteuid() && ::geteuid() != 0 && note.origin == Origin::made));
  const bool is_edited = found && meddling_[note.path].is_edited;
  if (is_others) return Ledger::erase(note);
  if (found && note.origin == Origin::found && note.borrowed) {
    if (note.borrowed == checksum_at(note.path, *found)) return Ledger::erase(note);
    if (!found->is_regular()) note.origin = Origin::adopted;
  }
  if (note.origin == Origin::found && !restore_.arriving.contains(note.path)) {
    if (is_edited || (found && !found->is_regular())) return Ledger::erase(note);
    spoiled_.insert(note.path);
    return;
  }
  if (found && !found->is_folder() &&
      (is_edited || (note.origin != Origin::made && !restore_.arriving.contains(note.path)))) {
    const std::string aside = temporary_beside(note.journal->path("aside"));
    change_name_unseen(note.path, [&] {
      checked(::rename(Place(note.path).c_str(), aside.c_str()), "move " + note.path);
    });
    warnings.push_back(
        fmt::format("{} is out of date, and may not be all the job's. It is kept as {}", note.path,
                    note.journal->name_of(aside)));
  } else if (found && (!found->is_folder() || note.origin != Origin::found)) {
    change_name_unseen(note.path, [&] {
      const Place place(note.path);
      if (::remove(place.c_str()) != 0 && errno != ENOENT && !found->is_folder())
        throw_system_error("remove " + note.path);
    });
  }
  note.origin = Origin::removed;
  note.restored_at = restore_.version;
  ledger_.write(note);
}

void Reconciler::check_names_are_apart() const {
  for (const LocalEntries& local : restore_.residents | std::views::values) {
    for (const LocalEntries& other : restore_.residents | std::views::values) {
      if (local.writer == other.writer) continue;
      for (const CarriedEntry& entry : local.carried) {
        if (!can_be_shared(entry) && find_at(other.owned, entry.path) != nullptr &&
            !exemptions_.covers(entry.path) && !is_of_this_disk(local, entry.journal))
          throw_name_taken(entry);
      }
    }
  }
}

bool Reconciler::place(const CarriedEntry& entry, NodeId node, bool is_own_already) {
  std::optional<Status> found = Place(entry.path).status();
  if (found && is_own_already) {
    if (!found->is_symbolic_link() || !entry.is_folder()) check_owner(entry, *found);
    return false;
  }
  if (found && !can_stand_for(entry, *found)) throw_name_taken(entry);
  if (entry.role != Role::folder_above) {
    Note note{entry.path, node, ledger_.origin_of(entry.path)};
    note.restored_at = restore_.version;
    note.journal = journals_.choose_journal(entry.path);
    if (found && note.origin == Origin::found) note.borrowed = checksum_at(entry.path, *found);
    ledger_.write(note);
  }
  if (found) return false;
  left_folders().make_way(entry.path);
  if (make_entry(entry, restore_.shards[node].get())) return true;
  found = Place(entry.path).status();
  if (!found || !can_stand_for(entry, *found)) throw_name_taken(entry);
  return false;
}

void Reconciler::reconcile(std::vector<std::string>& warnings) {
  look_for_meddling(ledger_.read_all());
  looked_at_.clear();
  undone_ns_ = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  ledger_.start_at(restore_.version);
  spoiled_.clear();
  restore_.is_put_off = restore_.resumes && restore_.residents.empty();
  if (restore_.is_put_off) return;
  std::set<std::string> staying;
  const std::set<std::string> outdated = remove_outdated(staying, warnings);
  meddling_.clear();
  check_names_are_apart();

  std::multimap<std::string_view, std::pair<const CarriedEntry*, NodeId>> due;
  std::vector<const CarriedEntry*> missing;
  for (const auto& resident : restore_.residents) {
    const auto is_due = [&](const CarriedEntry& entry) {
      return entry.role == Role::on_own_disk || outdated.contains(entry.path) ||
             !is_of_this_disk(resident.second, entry.journal);
    };
    for (const CarriedEntry* entry : select(resident.second, is_due)) {
      due.emplace(entry->path, std::pair(entry, resident.first));
      if (!status_of(entry->path)) missing.push_back(entry);
    }
  }
  check_room(missing, true);
  if (!missing.empty()) journals_.accept_emptied_disks();

  std::vector<const CarriedEntry*> unfinished;
  std::vector<const CarriedEntry*> shared;
  for (const auto& [entry, node] : due | std::views::values) {
    const bool is_listed = entry->role != Role::folder_above;
    const bool is_own_already =
        is_listed && (staying.contains(entry->path) || !outdated.contains(entry->path)) &&
        is_of_this_disk(restore_.residents.at(node), entry->journal);
    // The undo may have made a cleaned folder, to put a file back in it.
    const bool is_made = place(*entry, node, is_own_already) ||
                         (entry->is_folder() && restore_.resumes && is_own_already &&
                          restore_.arriving.contains(entry->path));
    if (is_made ? !entry->is_folder() : is_own_already || !is_listed) continue;
    const Attributes now = Place(entry->path).status().value_or(Status{}).attributes;
    if (S_ISLNK(now.mode) ||
        (::geteuid() != 0 && (now.owner != ::geteuid() || entry->attributes.owner != ::geteuid())))
      continue;
    const bool is_taken = !unfinished.empty() && unfinished.back()->path == entry->path;
    (!is_made && (is_taken || staying.contains(entry->path)) ? shared : unfinished)
        .push_back(entry);
  }
  for (const CarriedEntry* entry : unfinished | std::views::reverse) restore_traits(*entry);
  for (const CarriedEntry* entry : shared) narrow_rights(*entry);
  restore_ = {};
}

void Reconciler::catch_up(std::vector<std::string>& warnings) {
  if (!restore_.is_put_off) return;
  std::set<std::string> staying;
  try {
    look_for_meddling(ledger_.read_all());
    remove_outdated(staying, warnings);
  } catch (const Error& error) {
    warnings.emplace_back(error.what());
  }
  looked_at_.clear();
  meddling_.clear();
  restore_ = {};
}

void Reconciler::catch_up_with(const Quiesce& plan, std::vector<std::string>& warnings) {
  on_new_plan(plan);
  restore_.is_put_off = true;
  catch_up(warnings);
}

std::set<std::string> Reconciler::check_arrival(std::span<NodeRecord> records,
                                                const OwnedPaths& residents) const {
  std::set<std::string> outdated;
  for (const Note& note : ledger_.read_all()) {
    if (note.origin != Origin::removed && !note.borrowed && !residents.has_owner(note.path))
      outdated.insert(note.path);
  }
  std::set<std::string> paths;
  std::vector<const CarriedEntry*> missing;
  for (NodeRecord& record : records) {
    const std::vector<const CarriedEntry*> made = select(
        record.local,
        [&](const CarriedEntry& entry) { return !is_of_this_disk(record.local, entry.journal); });
    for (const CarriedEntry* entry : made) {
      paths.insert(entry->path);
      const std::optional<Status> found = Place(entry->path).status();
      if (!found) missing.push_back(entry);
      if (!found || (outdated.contains(entry->path) && found->attributes.owner == ::geteuid()))
        continue;
      const bool is_contested = !can_be_shared(*entry) && residents.has_owner(entry->path) &&
                                !exemptions_.covers(entry->path);
      if (!is_contested && can_stand_for(*entry, *found)) continue;
      throw Error(
          entry->is_regular()
              ? fmt::format("its ranks have written {}, which is another file on another node",
                            entry->path)
              : fmt::format("its ranks have made {}, which is something else on another node",
                            entry->path));
    }
    leave_out_inputs(record, made);
  }
  check_room(missing, false);
  return paths;
}

void Reconciler::before(const change::Change& change) {
  if (spoiled_.empty()) return;
  const auto check = [this](const std::string& path) {
    if (!spoiled_.contains(path) || exemptions_.covers(path)) return;
    throw Error(fmt::format(
        "{} was on this host's disk before the job, and still has changes of a rank that has "
        "since run elsewhere\n  Put it back as it was, or name it with --same-files.",
        path));
  };
  if (const auto* open = std::get_if<change::Open>(&change)) {
    if ((open->flags & O_TRUNC) != 0) spoiled_.erase(open->file);
    check(open->file);
  } else if (const auto* rename = std::get_if<change::Rename>(&change)) {
    check(rename->path);
    spoiled_.erase(rename->to);
  } else if (const auto* removal = std::get_if<change::Remove>(&change)) {
    spoiled_.erase(removal->path);
  }
}

}  // namespace tocsin::snapshot::files
