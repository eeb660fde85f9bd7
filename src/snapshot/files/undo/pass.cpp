#include "snapshot/files/undo/pass.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <cstdio>
#include <ranges>

#include "base/overloaded.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {

using Step = History::Step;

namespace {

// The job's live nodes have no processes now, so they hold none.
bool is_locked(int handle) {
  const Descriptor file(::open(path_through(handle).c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  struct flock whole {
    .l_type = F_WRLCK
  };
  return (::fcntl(file.get(), F_OFD_GETLK, &whole) == 0 && whole.l_type != F_UNLCK) ||
         (::flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK);
}

// Whether undoing this removal takes its name from another file.
bool is_in_the_way(const Removed& removed) {
  const std::optional<Status> present = removed.kept ? Place(removed.path).status() : std::nullopt;
  return present && !(removed.spare && present->id.inode == removed.seen.inode);
}

// In an ignored folder, the job may have used a name again or removed its folder, with no record.
std::string vacancy_near(const std::string& path) {
  std::string place = path;
  while (!Place(parent_of(place)).status()) place = parent_of(place);
  return place == path && !Place(path).status() ? path : temporary_beside(place);
}

}  // namespace

Pass::Pass(const Journal& journal, const History& history, Rescue& rescue, std::uint64_t version,
           std::uint64_t round, std::set<std::string> may_wake, std::map<FileId, Stamp> audited,
           std::set<FileId> kept_by_others)
    : journal_(journal),
      history_(history),
      rescue_(rescue),
      version_(version),
      may_wake_(std::move(may_wake)),
      audited_(std::move(audited)),
      kept_by_others_(std::move(kept_by_others)),
      progress_path_(journal.path(fmt::format("progress.{}.{}", journal.writer(), round))) {
  for (const History::Interruption& interruption : history.interruptions) {
    predecessors_.push_back(Journal::writer_of(interruption.log));
  }
}

void Pass::run() {
  journal_.check_fence();
  progress_.emplace(progress_path_, journal_.is_synchronous());
  progress_->append(0, 0, Progress{version_});
  journal_.commit(*progress_);
  for (const History::Interruption& interruption : history_.interruptions) {
    const std::optional<Copying>& copy = interruption.copy;
    if (copy && ::unlink(Place(copy->path).c_str()) == 0) restore_folder(copy->path, copy->folder);
  }
  for (const Step& step : history_.steps | std::views::reverse) {
    if (step.outcome != History::Outcome::failed) undo(step);
    remainders_[step.log] = step.offset;
  }
  renewals_.keep_times_of_others_files(journal_, version_);
  renewals_.publish(journal_, version_);
  commit_progress();
  remove_history();
  renewals_.keep_change_times(journal_, version_);

  progress_.reset();
  for (const History::Interruption& interruption : history_.interruptions) {
    ::unlink(interruption.log.c_str());
  }
  checked(::unlink(progress_path_.c_str()), "remove " + shown(progress_path_));
  if (journal_.is_synchronous()) sync_path(journal_.path());
  renewals_.await_next_tick();
}

template <typename Kind>
void Pass::undo_by_path(const Step& step, const Kind& record) {
  commit_progress();
  std::map<std::string, std::optional<Sighting>> folders;  // By a name in each.
  if constexpr (requires { record.folder; })
    folders[record.path] = folder_without(step, record.path, record.folder);
  if constexpr (requires { record.to_folder; })
    folders[record.to] = folder_without(step, record.to, record.to_folder);
  bool is_done = false;
  if constexpr (requires { reverse_revocably(record); }) is_done = reverse_revocably(record);
  if (!is_done) {
    by_path(record.path, [&] {
      if constexpr (requires { folder_steps_.prepare(record); }) folder_steps_.prepare(record);
      reverse(record);
    });
  }
  for (const auto& [path, folder] : folders) {
    restore_folder(path, folder);
    if (folder && step.folders_left_ns)
      renewals_.on_call_in(parent_of(path), *step.folders_left_ns);
  }
  unsynced_.insert(parent_of(record.path));
  if constexpr (!std::is_same_v<Kind, Created>) unsynced_.insert(record.path);
  predecessors_.clear();
}

bool Pass::reverse_revocably(const Created& created) {
  const Place place(created.path);
  if (bin_.take(place) || !place.status()) return true;
  if (!folder_steps_.only_hides(created)) return false;
  folder_steps_.prepare(created);
  return true;
}

bool Pass::reverse_revocably(const Removed& removed) const {
  return removed.kept && !left_folders().has_any_at_or_under(removed.path) &&
         bin_.link(Place(*removed.kept), Place(removed.path));
}

// The file has both names for a moment, and an undo that was interrupted may have left it so.
bool Pass::reverse_revocably(const Renamed& renamed) const {
  const Place from(renamed.path);
  const Place to(renamed.to);
  const std::optional<Status> moved = to.status();
  if (!moved) return true;
  if (moved->is_folder() || left_folders().has_any_at_or_under(renamed.path)) return false;
  const std::optional<Status> present = from.status();
  if (present ? present->id != moved->id || predecessors_.empty() : !bin_.link(to, from))
    return false;
  if (bin_.take(to)) return true;
  journal_.check_fence();
  throw Error(fmt::format("cannot rename {} back to {}", renamed.to, renamed.path));
}

// The folder of `path` as it should be once `step` is undone. A time later than the call left is
// kept: programs notice somebody else's new file by it. If it is from a call of the job's that was
// recorded earlier and ran later, then that call's step takes it back.
std::optional<Sighting> Pass::folder_without(const Step& step, const std::string& path,
                                             const std::optional<Sighting>& found) const {
  // An interrupted undo may have moved the time itself.
  if (!found || !step.folders_left_ns || !predecessors_.empty()) return found;
  const std::optional<Status> now = status_of(parent_of(path));
  return now && now->stamp.modified_ns > *step.folders_left_ns ? sighting_of(*now) : found;
}

void Pass::restore_folder(const std::string& path, const std::optional<Sighting>& folder) {
  if (!folder) return;
  reverse(OldTime{parent_of(path), *folder});
  renewals_.on_touched(parent_of(path), *folder);
}

void Pass::undo(const Step& step) {
  std::visit(Overloaded{
                 [&](const BurstStart& burst) { undo_burst(step, burst); },
                 [&](const OldBytes&) { undo_bytes(step); },
                 [&](const OldOrder& order) { renewals_.on_listed(order); },
                 [&](const OldNames& names) { renewals_.on_hashed(names); },
                 [&](const Locked& locked) { free_lock(step, locked); },
                 [&](const Created& created) { undo_creation(step, created); },
                 [&](const OldTime& old) { undo_time(step, old); },
                 [&](const Removed& removed) { undo_removal(step, removed); },
                 [&](const Renamed& renamed) { undo_rename(step, renamed); },
                 [&](const auto& record) {
                   if constexpr (requires { reverse(record); }) undo_by_path(step, record);
                   if constexpr (requires { record.seen; })
                     renewals_.on_touched(record.path, record.seen);
                 },
             },
             step.entry);
}

void Pass::undo_burst(const Step& step, const BurstStart& burst) {
  undo_contents(step, journal_.reach(burst.path), burst.before.size,
                [&](int file) { reverse(burst, file); });
  renewals_.on_touched(burst.path, burst.seen());
}

void Pass::undo_creation(const Step& step, const Created& created) {
  check_as_audited(created.path);
  rescue_.before_removal(step, created.path);
  undo_by_path(step, created);
  renewals_.on_removed(created.path);
}

void Pass::undo_bytes(const Step& step) {
  const OldBytes old = read_old_bytes(history_, step);
  // The lineage may have corrected the step's path.
  undo_contents(step, journal_.reach(path_of(step.entry)), UINT64_MAX,
                [&](int file) { reverse(old, file); });
}

// As in `folder_without`. The job may have set any time, so an earlier one is somebody else's too.
void Pass::undo_time(const Step& step, OldTime old) {
  const std::optional<Status> now =
      step.folders_left_ns && predecessors_.empty() ? status_of(old.path) : std::nullopt;
  if (now && now->stamp.modified_ns != *step.folders_left_ns) old.seen = sighting_of(*now);
  undo_by_path(step, old);
  renewals_.on_touched(old.path, old.seen);
}

void Pass::undo_removal(const Step& step, Removed removed) {
  if (removed.kept) removed.kept = journal_.reach(*removed.kept);
  if (removed.spare) removed.spare = journal_.reach(*removed.spare);
  if (step.spares_twin && !removed.kept) {
    removed.kept = distant_names_.find(step, removed).value_or(*removed.spare);
  }
  if (step.spares_twin && removed.kept != removed.spare) {
    // The job's own writes are undone through either name, so both have to lead to one file. The
    // audit has then seen to it that the twin is that file.
    const std::optional<Status> twin = reachable_status_of(*removed.kept);
    const bool has_other_number = twin && twin->id.inode != removed.seen.inode &&
                                  !history_.is_networked && !history_.is_of_earlier_job(step);
    const bool is_same =
        twin && twin->is_regular() &&
        (step.removes_written || (twin->stamp == removed.seen.stamp && !has_other_number));
    if (is_same || (twin && copies_.contains(twin->id))) {
      removed.spare.reset();
    } else {
      removed.kept = removed.spare;  // Without one, an empty file holds the name until it goes.
    }
  }
  // The file was never removed, and the link that was kept is to the original.
  if (removed.kept && is_copy(removed.path)) return;
  check_as_audited(removed.path);
  if (is_in_the_way(removed)) rescue_.before_removal(step, removed.path);
  try {
    undo_by_path(step, removed);
  } catch (const KeptElsewhere&) {
    // Writes are undone through any one name, which would leave a copy at another as it is.
    if (removed.seen.has_other_names) throw;
    copy_back(step, removed);
  }
  renewals_.on_restored(removed.path, removed.seen.inode);
  renewals_.on_touched(removed.path, removed.seen);
}

void Pass::copy_back(const Step& step, Removed removed) {
  const Descriptor kept = Place(*removed.kept).handle();
  removed.kept.reset();
  if (S_ISREG(removed.attributes.mode)) {
    const auto make = [&](const Place& copy) {
      const FileId id = make_copy(kept.get(), copy, UINT64_MAX).id;
      log_restoring(id);
      return id;
    };
    with_room(removed.path, [&] { put_in_place(removed.path, make, [] { return true; }); });
  }
  undo_by_path(step, removed);  // It makes any other kind of file anew.
}

void Pass::undo_rename(const Step& step, Renamed renamed) {
  const bool is_unsure = renamed.ends_exchange && step.outcome == History::Outcome::unknown;
  if (is_unsure && !is_at_new_name(renamed)) return;
  const bool has_run =
      step.outcome == History::Outcome::succeeded && !history_.is_of_earlier_job(step);
  if (step.leaves_ignored && (has_run || is_at_new_name(renamed)) &&
      Place(renamed.path).status().value_or(Status()).id !=
          Place(renamed.to).status().value_or(Status()).id)
    renamed.path = vacancy_near(renamed.path);
  undo_by_path(step, renamed);
  renewals_.on_renamed(renamed.to, renamed.path);
  renewals_.on_touched(renamed.path, renamed.seen);
  unsynced_.insert(parent_of(renamed.to));
}

void Pass::undo_contents(const Step& step, const std::string& path, std::uint64_t size_needed,
                         const std::function<void(int)>& restore) {
  const std::optional<Status> status = Place(path).status();
  if (!status || !status->is_regular()) return;
  check_as_audited(*status, path);
  // A file that was only renamed or removed may be one that we cannot write.
  const auto* burst = std::get_if<BurstStart>(&step.entry);
  const bool has_ended = step.outcome == History::Outcome::succeeded && predecessors_.empty();
  if (burst != nullptr && has_ended && burst->before == status->stamp) return;

  with_room(path, [&] {
    if (kept_by_others_.contains(status->id)) {
      // The job will make a new file, so nothing would ever fill this one again.
      replace(step, path, size_needed);
    } else if (!has_ended) {
      replace_if_exposed(step, path, size_needed);
    }
  });
  with_room(path, [&] {
    Descriptor file = open_to_undo(hold(step, path).get(), path, O_WRONLY);
    if (!file) {  // It is a program that somebody is running.
      replace(step, path, size_needed);
      file = open_to_undo(hold(step, path).get(), path, O_WRONLY);
    }
    if (const std::optional<Status> opened = cached_status_of(file.get()))
      log_restoring(opened->id);
    rescue_.before_change(step, file.get(), path);
    journal_.check_fence();
    try {
      restore(file.get());
      // A file server says only now that it has no room.
      if (burst == nullptr && journal_.is_networked()) sync_file(file.get(), path);
    } catch (const NoRoom&) {
      rescue_.after_change(step, file.get());  // The part that was written is nobody else's.
      throw;
    }
    rescue_.after_change(step, file.get());
  });
  unsynced_.insert(path);
}

void Pass::replace_if_exposed(const Step& step, const std::string& path,
                              std::uint64_t size_needed) {
  const auto may_wake = [this](const std::string& writer) { return may_wake_.contains(writer); };
  const bool writer_may_wake = (may_wake(history_.writer_of(step)) && !step.is_stopped_by_fence) ||
                               std::ranges::any_of(predecessors_, may_wake);
  // The node that undoes may be the file server, and see the folder as local.
  const bool may_be_cached = journal_.is_networked() || step.is_cached;
  if ((!writer_may_wake && !may_be_cached) || is_copy(path)) return;
  if (step.seen.has_other_names && !writer_may_wake) return;
  if (step.seen.has_other_names) {
    throw Error(fmt::format(
        "a lost node may yet write to {}, which has hard links and so cannot be replaced", path));
  }
  replace(step, path, size_needed);
}

void Pass::free_lock(const Step& step, const Locked& locked) {
  const std::string& path = locked.path;
  if (!may_wake_.contains(history_.writer_of(step)) || is_copy(path)) return;
  const std::optional<Status> status = Place(path).status();
  if (status && status->is_pipe()) return free_pipe(locked, *status);
  if (!status || !status->is_regular()) return;
  const Descriptor original = hold(step, path);
  if (!locked.is_shared) return with_room(path, [&] { replace(step, path, UINT64_MAX); });

  // Most such files are inputs that nobody will lock exclusively. So one is copied only if it must
  // be, and the job goes on if it cannot be.
  const bool is_same = history_.is_networked || status->id.inode == locked.inode;
  if (!is_same || status->links > 1 || status->attributes.owner != history_.user ||
      !is_locked(original.get())) {
    return;
  }
  try {
    replace(step, path, UINT64_MAX);
  } catch (const Error&) {
    journal_.check_fence();
  }
}

// A long undo leaves others time to write to a file before its turn comes.
void Pass::check_as_audited(const Status& status, const std::string& path) {
  const auto audited = audited_.extract(status.id);
  if (audited && audited.mapped() != status.stamp && !is_written_by_lost_node(status.id, path)) {
    throw_changed_by_others(path);
  }
}

void Pass::check_as_audited(const std::string& path) {
  if (const std::optional<Status> status = Place(path).status()) check_as_audited(*status, path);
}

// The audit has looked at this file, but another user may have swapped it since.
Descriptor Pass::hold(const Step& step, const std::string& path) const {
  Descriptor handle = Place(path).handle();
  const std::optional<Status> status = handle ? cached_status_of(handle.get()) : std::nullopt;
  if (!status || !status->is_regular()) throw_changed_by_others(path);
  const std::uint32_t owner = status->attributes.owner;
  const bool knows_owner = S_ISREG(step.seen.mode) && !step.may_have_new_owner;
  if (knows_owner && owner != step.seen.owner && owner != history_.user) {
    throw_changed_by_others(path);
  }
  return handle;
}

void Pass::replace(const Step& step, const std::string& path, std::uint64_t size_needed) {
  check_no_other_writer(path);
  const Descriptor original = hold(step, path);
  const Status before = status_through(original.get(), path);
  check_as_audited(before, path);
  // Any other change during the copy is somebody else's.
  const bool job_may_write = is_written_by_lost_node(before.id, path);
  const auto make = [&](const Place& copy) {
    const FileId id = make_copy(original.get(), copy, size_needed).id;
    log_restoring(id);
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

// A file that the job has removed, and goes on writing, has a link in the folder of each version
// since. The one at `path` is now a copy, and the others have to lead there too. An undo that was
// interrupted here has left them leading to the inode that they are named after.
void Pass::relink_in_other_versions(const std::string& path, FileId replaced) {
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
    unsynced_.insert(folder);
  }
}

// A pipe that leads out of the job cannot go back, and a new one would strand whoever has the old,
// or waits to open it. That does not show, so the lost node must be known to have it: it had at a
// cut, or is seen to.
void Pass::free_pipe(const Locked& locked, const Status& status) {
  const Holders holders = find_holders(locked.path, journal_.writers());
  if (holders.outside || (locked.is_shared && !holders.in_job)) return;
  const auto make = [&](const Place& pipe) {
    make_pipe_like(status, pipe);
    return pipe.status().value_or(Status()).id;
  };
  with_room(locked.path, [&] { put_in_place(locked.path, make, [] { return true; }); });
}

void Pass::put_in_place(const std::string& path, const std::function<FileId(const Place&)>& make,
                        const std::function<bool()>& is_up_to_date) {
  const Place place(path);
  const Place copy(temporary_beside(path));
  const std::optional<Status> found = status_of(parent_of(path));
  const std::optional<Sighting> folder = found ? std::optional(sighting_of(*found)) : std::nullopt;
  renewals_.note_order(journal_, parent_of(path));
  progress_->append(0, 0, Copying{copy.name(), folder});
  journal_.commit(*progress_);
  try {
    const FileId id = make(copy);
    // The next undo begins by removing the copy, so this rename cannot land late.
    commit_progress();
    if (is_up_to_date()) checked(::rename(copy.c_str(), place.c_str()), "replace " + path);
    restore_folder(path, folder);
    if (copy.status()) throw_changed_by_others(path);
    copies_.insert(id);
  } catch (const Error&) {
    if (::unlink(copy.c_str()) == 0) restore_folder(path, folder);  // It may have filled the disk.
    throw;
  }
  unsynced_.insert(parent_of(path));
}

// Such a process would go on writing to the original, which no longer has that name.
void Pass::check_no_other_writer(const std::string& path) {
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
bool Pass::is_written_by_lost_node(FileId id, const std::string& path) const {
  return !history_.interruptions.empty() ||
         std::ranges::any_of(history_.steps, [&](const Step& step) {
           const auto* burst = std::get_if<BurstStart>(&step.entry);
           return burst != nullptr && step.outcome == History::Outcome::unknown &&
                  (burst->inode == id.inode || burst->path == path);
         });
}

bool Pass::is_copy(const std::string& path) const {
  const std::optional<Status> status = copies_.empty() ? std::nullopt : Place(path).status();
  return status && copies_.contains(status->id);
}

// If this node is lost between the two records, the next undo knows what it may yet do.
void Pass::by_path(const std::string& path, const std::function<void()>& action) {
  progress_->append(0, 0, CallStart{path});
  journal_.commit(*progress_);
  with_room(path, action);
  progress_->append(0, 0, Progress{version_});
}

// The log's own time tells the next undo which changes of the file cannot be this one's.
void Pass::log_restoring(FileId id) {
  progress_->append(0, 0, Restoring{id.inode});
  if (!restoring_.insert(id).second && Clock::now() < restoring_committed_ + 1s) return;
  journal_.commit(*progress_);
  restoring_committed_ = Clock::now();
}

void Pass::commit_progress() {
  for (const std::string& path : std::exchange(unsynced_, {})) {
    if (journal_.is_synchronous()) sync_path(path);
  }
  Progress progress{version_};
  for (const auto& [log, size] : std::exchange(remainders_, {})) {
    progress.remainders.push_back({journal_.name_of(history_.logs[log]), size});
  }
  progress_->append(0, 0, std::move(progress));
  journal_.commit(*progress_);
}

void Pass::remove_history() {
  for (const std::string& folder : journal_.versions(version_)) {
    for (const std::string_view kind : {"size.", "log.", "writes", "kept."}) {
      for (const std::string& path : Journal::files_in(folder, kind)) {
        if (!bin_.take(Place(path))) by_path(journal_.folder(), [&] { reverse(Created{path}); });
      }
    }
    if (journal_.is_synchronous()) sync_path(folder);
  }
}

}  // namespace tocsin::snapshot::files
