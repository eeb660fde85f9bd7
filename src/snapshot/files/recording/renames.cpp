// What Recorder logs for a rename, and for the calls that move something across the edge of
// --protect-ignore. Nothing goes back beyond that edge, so:
//
//   Moving out   What leaves is saved first, since anything may happen to it there.
//   Moving in    An undo moves it out again. It only removes a file that the job has made since the
//                cut, since the restored job makes that one again.
#include <fmt/format.h>

#include "base/image_folder.hpp"
#include "snapshot/files/recording/recorder.hpp"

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
  if (is_own && destination == nullptr && (!replaced || rename.may_replace))
    own_ignored_.insert(rename.to);
  if (!start_call(rename.to, call) && !start_call(rename.path, call)) return;
  if (source != destination) call.arrival = source == nullptr ? rename.to : rename.path;
  if (!moved->is_folder() && !rename.exchanges) {
    // Across the edge of --protect-ignore, a file just appears or disappears.
    if (journals_.is_ignored(rename.to)) return record_removal(rename.path, call, Keep::a_copy);
    if (journals_.is_ignored(rename.path) && is_own) {
      if (replaced) record_removal(rename.to, call, Keep::a_link);
      call.may_create = rename.to;
      return call.journal->append(Created{rename.to, folder_of(rename.to, *call.journal)},
                                  call.number);
    }
  }
  on_change_(*call.journal, rename.path);
  if (moved->is_regular()) contents_.identify(rename.path);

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
  if (!status || status->is_folder() || status->links > 1) return;
  const auto [known, is_new] = journals_by_device_.try_emplace(status->id.device);
  if (is_new) known->second = journals_.find_on(status->id.device);
  if (Journal* journal = known->second)
    journal->append_outcome(MadeIgnored{{status->id.inode, status->born_ns}});
}

// `link` and then `unlink` is a rename that never replaces anything.
void Recorder::record_ignored_removal(const std::string& path, Call& call) {
  if (own_ignored_.erase(path) > 0 || links_made_.empty()) return;
  const std::optional<Status> status = status_of(path);
  const auto link = status ? links_made_.lower_bound({status->id, ""}) : links_made_.end();
  if (link == links_made_.end() || link->second != path) return;
  const std::string& to = link->first.second;
  if (status_of(to).value_or(Status()).id != status->id || !start_call(to, call)) return;
  call.journal->append(
      Renamed{.path = path, .to = to, .seen = sighting_of(*status), .crosses_edge = true},
      call.number);
  call.takes = {path, status->id};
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
