#include "snapshot/files/undo/replacer.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/undo/reverse.hpp"
#include "snapshot/files/undo/taken_files.hpp"
#include "snapshot/files/undo/transit_folder.hpp"

namespace tocsin::snapshot::files {

using Step = History::Step;

namespace {

// Whether a new folder can take the place of `folder`, and all of its entries, without stranding a
// process that is known to work in it.
bool can_be_replaced(const Journal& journal, const std::string& folder, const Status& status,
                     std::uint32_t user) {
  const auto can_move = [&](const std::string& name) {
    return TransitFolder::can_pass(join(folder, name));
  };
  return status.attributes.owner == user && TransitFolder::can_pass(folder) &&
         ::access(folder.c_str(), R_OK | X_OK) == 0 && folder != resolve_path(".") &&
         folder != parent_of(journal.folder()) &&
         !find_others_working_folders(journal.writers()).contains(folder) &&
         std::ranges::all_of(list_folder(folder), can_move);
}

// Any other file that the job only adds to may be a log that a script has open on another host.
bool is_made_or_locked(const History& history, const std::string& path) {
  return std::ranges::any_of(history.steps, [&](const Step& step) {
    return (std::holds_alternative<Created>(step.entry) ||
            std::holds_alternative<Locked>(step.entry)) &&
           path_of(step.entry) == path;
  });
}

}  // namespace

void Replacer::replace_if_exposed(const Step& step, const std::string& path,
                                  std::uint64_t size_needed, bool undoer_may_wake) {
  const bool writer_may_wake =
      (may_wake_.contains(history_.writer_of(step)) && !step.is_stopped_by_fence) ||
      undoer_may_wake;
  // The node that undoes may be the file server, and see the folder as local.
  const bool may_be_cached = journal_.is_networked() || step.is_cached;
  if ((!writer_may_wake && !may_be_cached) || is_copy(path)) return;
  // A burst that only identifies a file before its removal has counted the journal's link. If the
  // file was written too, the steps of those writes replace it.
  if (step.seen.has_other_names && (!writer_may_wake || !step.may_have_written)) return;
  step.seen.has_other_names ? replace_at_all_names(step, path, size_needed)
                            : replace(step, path, size_needed);
}

void Replacer::replace_at_all_names(const Step& step, const std::string& path,
                                    std::uint64_t size_needed) {
  const Status status = Place(path).status().value_or(Status());
  const std::set<std::string> twins = find_all_twins(status, path);
  // An interrupted undo may have given only some of the names to its copy.
  const bool may_be_split = !history_.interruptions.empty() && status.id.inode != step.seen.inode;
  if (twins.size() + 1 < status.links || may_be_split ||
      !std::ranges::all_of(twins, TransitFolder::can_pass)) {
    throw Error(fmt::format(
        "a lost node may yet write to {}, which has hard links that cannot all be replaced", path));
  }
  replace(step, path, size_needed);
  const auto link = [&](const Place& draft) {
    checked(::link(Place(path).c_str(), draft.c_str()), "make " + draft.name());
    return draft.status().value_or(Status()).id;
  };
  for (const std::string& twin : twins) {
    with_room(twin, [&] { put_in_place(twin, link, [] { return true; }); });
    renewals_.on_replaced(twin, status.id.inode);
    renewals_.on_touched(twin, sighting_of(status));
  }
}

void Replacer::leave_to_readers(const Step& newest, const std::string& path,
                                std::uint64_t size_needed) {
  const Status status = cached_status_of(path).value_or(Status());
  if (status.id.inode != newest.seen.inode && is_put_back(journal_, status.id.inode))
    renewals_.on_replaced(path, newest.seen.inode);
  const Step* step = &newest;
  while (step != nullptr && !std::holds_alternative<OldBytes>(step->entry))
    step = step->older_in_run;
  if (status.links == 1 && !is_copy(status.id) && !is_at_or_under(path, journal_.path()) &&
      readers_.need(path, status, step == nullptr) &&
      (!journal_.is_networked() || step != nullptr || is_made_or_locked(history_, path)))
    replace_if_possible(newest, path, size_needed);
}

// The job's live nodes have no processes now, so they hold no lock.
void Replacer::free_lock(const Step& step, const Locked& locked) {
  const std::string& path = locked.path;
  const bool may_wake = may_wake_.contains(history_.writer_of(step));
  if ((!may_wake && locked.is_shared) || is_copy(path)) return;
  const std::optional<Status> status = may_wake ? Place(path).status() : status_of(path);
  if (status && status->is_pipe() && may_wake) return free_pipe(locked, *status);
  if (!status || !status->is_regular()) return;
  if (may_wake && !locked.is_shared)
    return with_room(path, [&] { replace(step, path, UINT64_MAX); });

  // Most such files are inputs that nobody will lock exclusively. So one is copied only if it must
  // be, and the job goes on if it cannot be.
  const bool is_same = history_.is_networked || status->id.inode == locked.inode;
  if (!is_same || status->links > 1 || status->attributes.owner != history_.user) return;
  const Descriptor file = hold(step, path);
  // Somebody's exclusive lock, or any on an empty file, is for taking turns with the job.
  if (!is_locked_against(file.get(), true) ||
      (!may_wake && (status->stamp.size == 0 || is_locked_against(file.get(), false))))
    return;
  replace_if_possible(step, path, UINT64_MAX);
}

void Replacer::replace_if_possible(const Step& step, const std::string& path,
                                   std::uint64_t size_needed) {
  check_as_audited(path);
  // On a local disk the kernel also knows of other users' writers, and of mappings.
  if (!journal_.is_networked() && LateWriters(journal_.writers(), true).have_open(path, path))
    return;
  try {
    replace(step, path, size_needed);
  } catch (const Error&) {
    journal_.check_fence();
  }
}

// A long undo leaves others time to write to a file before its turn comes.
void Replacer::check_as_audited(const Status& status, const std::string& path) {
  const auto audited = audited_.extract(status.id);
  if (audited && audited.mapped() != status.stamp && !is_written_by_lost_node(status.id, path)) {
    throw_changed_by_others(path, "Its size or its time has changed during the rollback");
  }
}

void Replacer::check_as_audited(const std::string& path) {
  if (const std::optional<Status> status = Place(path).status()) check_as_audited(*status, path);
}

// The audit has looked at this file, but another user may have swapped it since.
Descriptor Replacer::hold(const Step& step, const std::string& path) const {
  Descriptor handle = Place(path).handle();
  const std::optional<Status> status = handle ? cached_status_of(handle.get()) : std::nullopt;
  if (!status || !status->is_regular())
    throw_changed_by_others(path, "It is no longer a regular file");
  const std::uint32_t owner = status->attributes.owner;
  const bool knows_owner = S_ISREG(step.seen.mode) && !step.may_have_new_owner;
  if (knows_owner && owner != step.seen.owner && owner != history_.user) {
    throw_changed_by_others(path, "It has another owner");
  }
  return handle;
}

void Replacer::replace(const Step& step, const std::string& path, std::uint64_t size_needed) {
  check_no_other_writer(path);
  const Descriptor original = hold(step, path);
  const Status before = status_through(original.get(), path);
  check_as_audited(before, path);
  // Any other change during the copy is somebody else's.
  const bool job_may_write = is_written_by_lost_node(before.id, path);
  const auto make = [&](const Place& copy) {
    const FileId id = make_copy(original.get(), copy, size_needed).id;
    progress_.log_restoring(id);
    rescue_.after_change(step, copy.handle().get());
    return id;
  };
  const auto is_up_to_date = [&] {
    return job_may_write || status_through(original.get(), path).stamp == before.stamp;
  };
  rescue_.around_replacement(step, original.get(), path,
                             [&] { put_in_place(path, make, is_up_to_date); });
  if (is_at_or_under(path, journal_.path())) relink_in_other_versions(path, before.id);
  renewals_.on_replaced(path, before.id.inode);
  renewals_.on_touched(path, sighting_of(before));
}

void Replacer::copy_to(int kept, const std::string& path) {
  const auto make = [&](const Place& copy) {
    const FileId id = make_copy(kept, copy, UINT64_MAX).id;
    progress_.log_restoring(id);
    return id;
  };
  with_room(path, [&] { put_in_place(path, make, [] { return true; }); });
}

void Replacer::replace_folder(const std::string& path) {
  const Place place(path);
  const Status before = place.status().value_or(Status());
  if (!can_be_replaced(journal_, path, before, history_.user)) throw_call_under_way(path);
  const std::optional<Status> above = status_of(parent_of(path));
  for (const std::string& folder : {path, parent_of(path)}) renewals_.note_order(journal_, folder);
  {
    const TransitFolder transit(journal_, progress_, path, "");
    make_folder_like(place, transit.entry());
    transit.replace(path);
  }
  reverse(OldTime{path, sighting_of(before)});
  if (above) renewals_.restore_folder_of(path, sighting_of(*above));
  copies_.insert(place.status().value_or(Status()).id);
  renewals_.on_replaced(path, before.id.inode);
  renewals_.on_touched(path, sighting_of(before));
}

// A file that the job has removed, and goes on writing, has a link in the folder of each version
// since. The one at `path` is now a copy, and the others have to lead there too. An undo that was
// interrupted here has left them leading to the inode that they are named after.
void Replacer::relink_in_other_versions(const std::string& path, FileId replaced) {
  const std::string name = path.substr(path.rfind('/') + 1);
  for (const std::string& folder : journal_.versions(0)) {
    const std::string link = join(folder, name);
    const std::optional<Status> status = link == path ? std::nullopt : status_of(link);
    if (!status || (status->id != replaced && link != Journal::kept_path(folder, status->id.inode)))
      continue;
    const std::string draft = link + ".draft";
    ::unlink(draft.c_str());
    with_room(draft, [&] { checked(::link(path.c_str(), draft.c_str()), "make " + shown(draft)); });
    checked(::rename(draft.c_str(), link.c_str()), "replace " + shown(link));
    progress_.sync_later(folder);
  }
}

// A pipe that leads out of the job cannot go back, and a new one would strand whoever has the old,
// or waits to open it. That does not show, so the lost node must be known to have it: it had at a
// cut, or is seen to.
void Replacer::free_pipe(const Locked& locked, const Status& status) {
  const Holders holders = find_holders(locked.path, journal_.writers());
  if (holders.outside || (locked.is_shared && !holders.in_job)) return;
  const auto make = [&](const Place& pipe) {
    make_pipe_like(status, pipe);
    return pipe.status().value_or(Status()).id;
  };
  with_room(locked.path, [&] { put_in_place(locked.path, make, [] { return true; }); });
}

void Replacer::put_in_place(const std::string& path,
                            const std::function<FileId(const Place&)>& make,
                            const std::function<bool()>& is_up_to_date) {
  const Place place(path);
  const Place copy(temporary_beside(path));
  const std::optional<Status> found = status_of(parent_of(path));
  const std::optional<Sighting> folder = found ? std::optional(sighting_of(*found)) : std::nullopt;
  renewals_.note_order(journal_, parent_of(path));
  progress_.announce(Copying{copy.name(), folder});
  try {
    const FileId id = make(copy);
    // The next undo begins by removing the copy, so this rename cannot land late.
    progress_.commit();
    if (is_up_to_date()) checked(::rename(copy.c_str(), place.c_str()), "replace " + path);
    renewals_.restore_folder_of(path, folder);
    if (copy.status())
      throw_changed_by_others(path, "It has changed while the rollback was copying it");
    copies_.insert(id);
  } catch (const Error&) {
    if (::unlink(copy.c_str()) == 0)
      renewals_.restore_folder_of(path, folder);  // It may have filled the disk.
    throw;
  }
  progress_.sync_later(parent_of(path));
}

// Such a process would go on writing to the original, which no longer has that name.
void Replacer::check_no_other_writer(const std::string& path) {
  if (!other_writers_) other_writers_ = find_other_writers(journal_.writers());
  const auto [first, last] = other_writers_->equal_range(path);
  // A process in a container may have another file at that path.
  const auto writer = std::find_if(first, last, [&](const auto& each) {
    const std::optional<Status> theirs = cached_status_of(each.second.descriptor);
    return theirs && theirs->id == cached_status_of(path).value_or(Status()).id;
  });
  if (writer == last) return;
  throw Error(fmt::format(
      "{} has to be replaced by a copy, and process {} outside the job has it open for writing\n"
      "  If that file need not go back with the job, name it with --protect-ignore.",
      path, writer->second.process));
}

// Such a node may have woken, or its cache have been flushed. So may one that was undoing.
bool Replacer::is_written_by_lost_node(FileId id, const std::string& path) const {
  return !history_.interruptions.empty() ||
         std::ranges::any_of(history_.steps, [&](const Step& step) {
           const auto* burst = std::get_if<BurstStart>(&step.entry);
           return burst != nullptr && step.outcome == History::Outcome::unknown &&
                  (burst->inode == id.inode || burst->path == path);
         });
}

bool Replacer::is_copy(const std::string& path) const {
  const std::optional<Status> status = copies_.empty() ? std::nullopt : Place(path).status();
  return status && copies_.contains(status->id);
}

}  // namespace tocsin::snapshot::files
