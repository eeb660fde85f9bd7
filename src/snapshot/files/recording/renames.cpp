// What Recorder logs for a rename, and for the calls that move something across the edge of
// --protect-ignore. Nothing goes back beyond that edge, so:
//
//   Moving out   What leaves is saved first, since anything may happen to it there.
//   Moving in    An undo moves it out again. It only removes a file that the job has made since the
//                cut, since the restored job makes that one again. If somebody else may have
//                written to it, its bytes are kept. A copy with a later removal counts as a move.
#include <fmt/format.h>

#include <ranges>

#include "base/image_folder.hpp"
#include "snapshot/files/recording/recorder.hpp"
#include "snapshot/files/undo/returns.hpp"

namespace tocsin::snapshot::files {

void Recorder::record(const change::Rename& rename, Call& call) {
  const std::optional<Status> moved = look_up(rename.path);
  const std::optional<Status> replaced = look_up(rename.to);
  if (!moved || (replaced ? replaced->id == moved->id : rename.exchanges)) return;
  if (replaced) contents_.before_losing_name(rename.to);
  for (const auto& [folder, journal] : journals_.opened()) {
    if (!is_at_or_under(folder, rename.path) || !journal.is_at(folder)) continue;
    throw Error(fmt::format("it is renaming {}, which holds the job's undo records", rename.path));
  }
  // Between two file systems it can only fail.
  const Journal* source = journals_.journal_for(rename.path);
  const Journal* destination = journals_.journal_for(rename.to);
  if (source != nullptr && destination != nullptr && source != destination) return;
  if (source != destination && status_of(parent_of(rename.to)).value_or(Status()).id.device !=
                                   status_of(parent_of(rename.path)).value_or(Status()).id.device)
    return;
  const bool is_own =
      (own_ignored_.erase(rename.path) > 0 || source != nullptr) && !rename.exchanges;
  own_ignored_.erase(rename.to);
  if (is_own && destination == nullptr && (!replaced || rename.may_replace)) {
    own_ignored_.insert(rename.to);
    if (source != nullptr) own_ignored_files_.on_made(rename.path, *moved);
  }
  if (!start_call(rename.to, call) && !start_call(rename.path, call)) return;
  if (source != destination) call.arrival = source == nullptr ? rename.to : rename.path;
  // A copy could not stand for a file that has other names, so that one departs like a folder.
  const bool departs = destination == nullptr && moved->is_regular() && moved->links > 1;
  if (!moved->is_folder() && !rename.exchanges && !departs) {
    // Across the edge of --protect-ignore, a file just appears or disappears.
    if (journals_.is_ignored(rename.to)) return record_removal(rename.path, call, Keep::a_copy);
    if (source == nullptr && is_own && moved->is_regular() &&
        !own_ignored_files_.is_as_left(*moved)) {
      call.journal->append(MadeIgnored{{moved->id.inode, moved->born_ns}});
    } else if (source == nullptr && is_own) {
      if (replaced) record_removal(rename.to, call, Keep::a_link);
      call.may_create = rename.to;
      return call.journal->append(Created{rename.to, folder_of(rename.to, *call.journal)},
                                  call.number);
    }
  }
  on_change_(*call.journal, rename.path);
  if (source == nullptr) log_additions_to(*moved, *call.journal);
  if (moved->is_regular()) contents_.identify(rename.path);
  if (moved->is_regular() && !contents_.has_made(moved->id))
    contents_.needed().before_rename(rename.path, rename.to);
  if (moved->is_folder()) copies_.on_folder_renamed(rename.path, rename.to);

  record_order(rename.path, *call.journal);
  if (rename.exchanges) record_order(rename.to, *call.journal);
  if (destination == nullptr) record_departure(rename.path, *moved, call);
  if (source == nullptr && rename.exchanges) record_departure(rename.to, *replaced, call);
  call.folders = {parent_of(rename.path), parent_of(rename.to)};
  const auto append = [&](const std::string& from, const std::string& to, const Status& file,
                          bool ends_exchange = false) {
    call.journal->append(Renamed{from, to, sighting_of(file), ends_exchange, source != destination,
                                 folder_of(from, *call.journal), folder_of(to, *call.journal)},
                         call.number);
  };
  if (rename.exchanges) {
    if (replaced->is_regular()) contents_.identify(rename.to);
    // Undone as three renames, since each of those shows whether it has been undone already.
    const std::string aside = temporary_beside(rename.path);
    append(rename.path, aside, *moved);
    append(rename.to, rename.path, *replaced);
    append(aside, rename.to, *moved, true);
  } else {
    if (replaced) record_removal(rename.to, call, Keep::a_link);
    append(rename.path, rename.to, *moved);
    call.subject = rename.to;
  }
  call.takes = {rename.path, moved->id};
}

void Recorder::before_ignored_creation(const std::string& path, Call& call) {
  if (is_kernel_interface(path) || is_in_image_folder(path)) return;
  own_ignored_.insert(path);
  call.makes_ignored = path;
}

// The record is not synced. Without it, an undo only moves the file back.
void Recorder::after_ignored_creation(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  if (status) own_ignored_files_.on_made(path, *status);
  if (!status || status->is_folder() || status->links > 1) return;
  for (Journal* journal : journals_in_reach_of(status->id.device))
    journal->append_outcome(MadeIgnored{{status->id.inode, status->born_ns}});
}

// Another node may move a file within that device, or from there to the working folder.
const std::set<Journal*>& Recorder::journals_in_reach_of(std::uint64_t device) {
  const auto [known, is_new] = journals_by_device_.try_emplace(device);
  if (is_new) {
    const FileId home = cached_status_of(journals_.home().path()).value_or(Status()).id;
    known->second = {journals_.find_on(device),
                     journals_.is_home_shared() ? journals_.find_on(home.device) : nullptr};
    known->second.erase(nullptr);
  }
  return known->second;
}

// A result may lie on any file system, so a journal that is used later gets these records too.
void Recorder::note_ignored_read(const std::string& path) {
  if (is_kernel_interface(path) || is_in_image_folder(path) || own_ignored_.contains(path)) return;
  const Status status = cached_status_of(path).value_or(Status());
  if (!status.is_regular() || status.stamp.size == 0 ||
      !ignored_reads_.insert({status.id.inode, status.born_ns}).second)
    return;
  for (Journal* journal : told_of_reads_)
    journal->append_outcome(ReadIgnored{{status.id.inode, status.born_ns}});
  for (Journal* journal : journals_in_reach_of(status.id.device)) tell_of_reads(*journal);
}

void Recorder::tell_of_reads(Journal& journal) {
  if (!told_of_reads_.insert(&journal).second) return;
  for (const FileKey file : ignored_reads_) journal.append_outcome(ReadIgnored{file});
}

// For a call that changes the contents or the time of `file`.
void Recorder::note_if_ignored(const std::string& file, Call& call) {
  if (const auto id =
          call.written ? std::nullopt : own_ignored_files_.before_change(file, journals_)) {
    call.changes_ignored = {*id, file};
    std::ignore = journals_in_reach_of(id->device);  // None may be opened as the version ends.
  }
}

void Recorder::log_ignored_files() {
  for (const auto& [id, file] : own_ignored_files_.take_all()) {
    const Status& left = file.left;
    if (left.born_ns == 0 || left.stamp.size == 0) continue;
    for (Journal* journal : journals_by_device_[left.id.device])
      journal->append_outcome(LeftIgnored{{left.id.inode, left.born_ns}, left.stamp, file.found});
  }
}

// This node may be lost before the version ends.
void Recorder::log_additions_to(const Status& moved, Journal& journal) {
  const OwnIgnoredFiles::File* file = own_ignored_files_.find_as_left(moved);
  if (file != nullptr && file->found)
    journal.append(LeftIgnored{{moved.id.inode, moved.born_ns}, moved.stamp, file->found});
}

// `link` and then `unlink` is a rename that never replaces anything.
void Recorder::record_ignored_removal(const std::string& path, Call& call) {
  const bool is_own = own_ignored_.erase(path) > 0;
  if (is_kernel_interface(path) || is_in_image_folder(path)) return;
  const std::optional<Status> status = status_of(path);
  if (!status) return;
  if (!is_own && status->is_regular() && held_ignored_.contains(path))
    keep_held_file(path, *status);
  const auto link = links_made_.lower_bound({status->id, ""});
  if (link == links_made_.end() || link->second != path)
    return record_if_copied(path, *status, is_own);
  if (is_own) return;
  const std::string& to = link->first.second;
  if (status_of(to).value_or(Status()).id != status->id || !start_call(to, call)) return;
  call.journal->append(
      Renamed{.path = path, .to = to, .seen = sighting_of(*status), .crosses_edge = true},
      call.number);
  call.takes = {path, status->id};
}

void Recorder::record_if_copied(const std::string& path, const Status& status, bool is_own) {
  if (status.is_regular() ? own_ignored_files_.is_as_left(status) : is_own) return;
  const std::optional<Copies::Copy> copy =
      copies_.find(path, status, std::bind_front(&Contents::has_burst, &contents_));
  if (!copy) return is_own ? void() : log_possible_move(path, status);
  if (copy->id == status.id) return;
  Journal* journal = journals_.journal_for(copy->path);
  if (journal == nullptr) return;
  if (status.is_regular()) contents_.preserve(copy->id, status.stamp.size);
  MovedByCopy moved{path, copy->path, sighting_of(status), copy->fingerprint};
  note_place_of_source(moved);
  if (is_own) journal->append(MadeIgnored{{status.id.inode, status.born_ns}});
  log_additions_to(status, *journal);
  journal->append(std::move(moved));
  journal->commit();
}

// Only an undo sees whether another node has copied the file, or a copy has been changed. Scratch
// files are too large to read whole on that chance. Without a fingerprint, the undo keeps the copy
// and does not move it back. So it does in the journals that are not told which files the job
// makes.
void Recorder::log_possible_move(const std::string& path, const Status& status) {
  constexpr std::uint64_t size_max = 256 << 20;
  if (!status.is_regular() || status.stamp.size == 0) return;
  const bool reads_all = journals_.has_other_hosts() && status.stamp.size <= size_max;
  const std::uint64_t fingerprint = reads_all ? fingerprint_of(path, status).value_or(0) : 0;
  MovedByCopy moved{.source = path, .file = sighting_of(status)};
  note_place_of_source(moved);
  const std::set<Journal*>& in_reach = journals_in_reach_of(status.id.device);
  if (journals_.has_other_hosts()) journals_.open_listed();
  for (Journal& journal : journals_.opened() | std::views::values) {
    moved.fingerprint = in_reach.contains(&journal) ? fingerprint : 0;
    if (in_reach.contains(&journal) || !journal.versions(0).empty()) journal.append_outcome(moved);
  }
}

// An undo knows by the OldAttributes record that these have been made (undo/departures.hpp).
void Recorder::record_departure(const std::string& path, const Status& status, Call& call) {
  if (!status.is_regular() && !status.is_folder()) return;
  call.journal->append(OldAttributes{path, status.attributes, sighting_of(status)}, call.number);
  record_extended_attributes(path, call);
  if (status.is_regular()) contents_.before_removal(path);
  if (status.is_folder()) record_emptying(path, call);
}

void Recorder::record_emptying(const std::string& folder, Call& call) {
  if (::access(folder.c_str(), R_OK | X_OK) != 0) return;
  for (const std::string& name : list_folder(folder)) {
    const std::string path = join(folder, name);
    const std::optional<Status> status = look_up(path);
    if (!status || journals_.is_ignored(path)) continue;
    if (status->is_folder()) record_emptying(path, call);
    const bool needs_link = status->links > 1 || status->attributes.owner != ::geteuid() ||
                            (status->is_regular() && ::access(path.c_str(), R_OK) != 0);
    record_removal(path, call, needs_link ? Keep::a_link : Keep::a_copy);
  }
}

}  // namespace tocsin::snapshot::files
