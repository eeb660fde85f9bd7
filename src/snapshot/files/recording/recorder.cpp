#include "snapshot/files/recording/recorder.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/held_time.hpp"
#include "snapshot/files/recording/input_reading.hpp"
#include "snapshot/files/recording/open_elsewhere.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {
namespace {

// Libraries lock their inputs too, which may be other people's, on a disk that has no journal.
bool can_be_replaced(const std::string& file) {
  const std::optional<std::string> path = file.starts_with("/proc/") ? read_link(file) : file;
  return path && path->starts_with('/') && ::access(file.c_str(), W_OK) == 0 &&
         ::access(parent_of(*path).c_str(), W_OK) == 0;
}

// A file server is asked only about a file that may be an input with no checksum.
bool is_worth_a_look(const std::string& file, const Journal& journal) {
  return !journal.is_networked() ||
         cached_status_of(file).value_or(Status()).stamp.size > served_size_max;
}

// Empty if the file cannot be read, or the disk has no room.
std::optional<std::string> keep_copy(const Target& target, Journal& journal) {
  const Place copy(journal.path_for_copy());
  try {
    make_copy(target.handle.get(), copy, UINT64_MAX);
    if (journal.is_synchronous()) sync_path(parent_of(copy.name()));
  } catch (const Error&) {
    ::unlink(copy.c_str());
    return std::nullopt;
  }
  return journal.name_of(copy.name());
}

// Fortran opens its inputs with O_RDWR and O_CREAT. Such a file is no output until it is written.
bool may_only_read(const change::Open& open) {
  return (open.flags & O_ACCMODE) != O_WRONLY && (open.flags & (O_APPEND | O_TRUNC)) == 0;
}

bool starts_empty(const change::Open& open) {
  const std::optional<Status> found = status_of(open.file);
  return found ? found->is_regular() && (open.flags & (O_TRUNC | O_EXCL)) == O_TRUNC
               : errno == ENOENT;
}

// Empty if any is not known.
std::optional<std::int64_t> latest_time_of(const std::set<std::string>& folders) {
  std::optional<std::int64_t> latest;
  for (const std::string& folder : folders) {
    const std::optional<Status> status = status_of(folder);
    if (!status) return std::nullopt;
    latest = std::max(latest.value_or(INT64_MIN), status->stamp.modified_ns);
  }
  return latest;
}

// Its names are still locked, so they show whether the call ran.
bool has_happened(const Recorder::Call& call) {
  if (!call.takes) return !call.may_create || look_up(*call.may_create);
  const std::optional<Status> status = look_up(call.takes->first);
  return !status || status->id != call.takes->second;
}

}  // namespace

Recorder::Recorder(Journals& journals, std::function<void(Journal&, const std::string&)> on_change)
    : journals_(journals),
      on_change_(
          [this, on_change = std::move(on_change)](Journal& journal, const std::string& path) {
            copies_.on_change(path);
            tell_of_reads(journal);
            on_change(journal, path);
          }),
      contents_(journals, on_change_) {}

Recorder::Call Recorder::before(const change::Change& change) {
  Call call;
  try {
    std::visit([&](const auto& kind) { record(kind, call); }, change);
  } catch (const LookupError& error) {
    if (!call.is_empty()) after(call, -error.number());
    throw;
  } catch (const Error&) {
    if (call.written) contents_.after_write(*call.written, 0);
    throw;
  }
  held_time().on_recorded(change);
  return call;
}

void Recorder::commit(std::span<const Call* const> calls) try {
  std::map<Journal*, bool> has_writes;
  for (const Call* call : calls) {
    if (call->journal != nullptr && !call->only_creates) call->journal->sync_folders();
    if (call->journal != nullptr) has_writes.try_emplace(call->journal);
    if (call->written) has_writes[&contents_.journal_of(*call->written)] = true;
  }
  for (const auto& [journal, writes] : has_writes)
    writes ? journal->commit_write() : journal->commit();
} catch (const Error&) {
  for (const Call* call : calls) {
    if (call->written) contents_.after_write(*call->written, 0);
  }
  throw;
}

void Recorder::after(const Call& call, std::optional<long> result) {
  if (call.written) contents_.after_write(*call.written, result);
  if (const auto& file = call.changes_ignored)
    own_ignored_files_.after_change(file->first, file->second);
  if (call.makes_ignored && result.value_or(0) >= 0) after_ignored_creation(*call.makes_ignored);
  if (call.journal == nullptr) return;
  std::set<std::string> folders(call.folders.begin(), call.folders.end());
  if (call.may_create && !call.found) folders.insert(parent_of(*call.may_create));
  for (const std::string& folder : folders)
    call.journal->on_folder_changed(folder, call.only_creates);
  const bool failed = result ? *result < 0 : !has_happened(call);
  const std::optional<Sighting> made =
      call.may_create && !failed ? after_creation(call) : std::nullopt;
  if (call.arrival && !failed) contents_.on_arrived(*call.arrival);
  const bool has_subject = call.subject && !failed && is_worth_a_look(*call.subject, *call.journal);
  const std::optional<Status> left = has_subject ? status_of(*call.subject) : std::nullopt;
  call.journal->append_outcome(
      CallEnd{failed, made, left ? std::optional(inode_state_of(*left)) : std::nullopt,
              failed ? std::nullopt : latest_time_of(folders)},
      call.number);
  // A failure has to outlast a loss of power, since later calls on the same names would suggest
  // that the call had succeeded.
  if (call.journal->awaits_commit() || (failed && (call.journal->is_synchronous() || call.kept)))
    call.journal->commit();
  // No undo needs it now, and the file still has its name.
  if (failed && call.kept) ::unlink(call.journal->reach(*call.kept).c_str());
}

std::optional<Sighting> Recorder::after_creation(const Call& call) {
  const std::string& path = *call.may_create;
  const std::optional<Status> status = status_of(path);
  if (!status || status->id == call.found) return std::nullopt;
  if (!call.opens && status->is_regular()) {
    note_other_name(status->id, path);
    links_made_[{status->id, path}] = call.link_source;
  }
  if (call.opens && status->is_regular() && status->stamp.size == 0) {
    // Somebody else has removed the file that the call was expected to open.
    if (call.found) call.journal->append(Created{path}, call.number);
    contents_.on_created(path);
  } else if (status->is_regular()) {
    contents_.on_brought_in(path);
  }
  return sighting_of(*status);
}

// A path that only a container has counts as ignored too, but must reach `start_call` to be
// refused.
bool Recorder::is_unwatched(const std::string& path) const {
  return !path.starts_with("/proc/") && journals_.is_ignored(path);
}

std::optional<Sighting> Recorder::folder_of(const std::string& path, Journal& journal) {
  const std::string folder = parent_of(path);
  const std::optional<Status> status =
      journals_.is_ignored(folder) ? std::nullopt : status_of(folder);
  if (!status) return std::nullopt;
  if (hashed_.insert(status->id).second) {
    if (const auto hash = hash_of_names(folder)) journal.append(OldNames{folder, *hash});
  }
  return sighting_of(*status);
}

bool Recorder::start_call(const std::string& path, Call& call) {
  Journal* journal = journals_.journal_for(path);
  if (journal == nullptr) return false;
  start_call(*journal, path, call);
  on_change_(*journal, path);
  return true;
}

void Recorder::start_call(Journal& journal, const std::string& path, Call& call) {
  call.journal = &journal;
  call.number = ++call_count_;
  journal.append(CallStart{path}, call.number);
}

void Recorder::start_call_if_by_path(const std::string& file, Call& call) {
  if (!file.starts_with("/proc/")) start_call(file, call);
}

void Recorder::record(const change::Write& write, Call& call) {
  call.written = contents_.before_write(write);
  note_if_ignored(write.file, call);
}

void Recorder::record(const change::Truncate& truncate, Call& call) {
  call.written = contents_.before_truncation(truncate);
  if (call.written) start_call_if_by_path(truncate.file, call);
  note_if_ignored(truncate.file, call);
}

void Recorder::record(const change::Map& map, Call&) { contents_.before_mapping(map); }

void Recorder::record(const change::Unprotect& unprotect, Call&) {
  contents_.before_unprotecting(unprotect);
}

void Recorder::record(const change::Lock& lock, Call&) { record_lock(lock); }

std::set<FileId> Recorder::end_version() {
  log_ignored_files();
  links_made_.clear();
  own_ignored_.clear();
  ignored_reads_.clear();
  told_of_reads_.clear();
  copies_ = {};
  journals_by_device_.clear();
  spares_.clear();
  ordered_.clear();
  hashed_.clear();
  vacancies_.end_version();
  locked_exclusively_.clear();
  return std::exchange(locked_, {});
}

void Recorder::record_lock(const change::Lock& lock) {
  const std::optional<Status> status = examine(lock.file);
  if (!status || !(status->is_regular() || status->is_pipe())) return;
  // A new file may have the inode of one that was locked, but an undo would remove it anyway.
  if ((lock.is_shared ? locked_ : locked_exclusively_).contains(status->id)) return;
  const bool is_optional = lock.is_shared || status->is_pipe();
  const std::optional<Target> target =
      !is_optional || can_be_replaced(lock.file) ? find_target(lock.file, journals_) : std::nullopt;
  // Not earlier, since the call comes again if it has to wait for its journal.
  locked_.insert(status->id);
  if (!lock.is_shared) locked_exclusively_.insert(status->id);
  if (!target || target->is_removed || target->status.links > 1) return;
  target->journal->append(Locked{target->path, target->status.id.inode, lock.is_shared});
  target->journal->commit();
}

void Recorder::record(const change::Open& open, Call& call) {
  if (is_unwatched(open.file)) {
    if (may_only_read(open)) note_ignored_read(open.file);
    if ((open.flags & (O_CREAT | O_TRUNC)) != 0 && starts_empty(open))
      before_ignored_creation(open.file, call);
    if ((open.flags & (O_TRUNC | O_EXCL)) == O_TRUNC &&
        cached_status_of(open.file).value_or(Status()).links > 1)
      record(change::Truncate{open.file, 0}, call);
    return;
  }
  const std::optional<Status> cached = cached_status_of(open.file);
  if (cached && cached->is_pipe()) {
    const bool is_by_name = !open.file.starts_with("/proc/");  // A restore opens it otherwise.
    // A fenced process that was waiting here calls again when it wakes.
    if (is_by_name) journals_.check_fence_at(open.file);
    record_lock({open.file, is_by_name});
  }
  if ((open.flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY) return;
  // The cache will not do even if the call changes nothing. The tracer keeps a file open during a
  // burst, so an NFS client takes this open for a second writer's. It then ignores what other hosts
  // have written, unless it has learned of that just before.
  const bool changes = (open.flags & (O_CREAT | O_TRUNC)) != 0;
  const std::optional<Status> found = open.file.starts_with("/proc/") ? examine(open.file)
                                      : changes                       ? look_up(open.file)
                                                                      : status_of(open.file);
  if (found && (!found->is_regular() || (open.flags & O_EXCL) != 0)) return;
  if (found) contents_.before_revisit(*found);
  if (found && (open.flags & O_TRUNC) != 0) record(change::Truncate{open.file, 0}, call);
  if ((open.flags & O_CREAT) == 0) {
    // A node that has been fenced must not reach the copy that replaced a file of its own.
    if (found) journals_.check_fence_at(open.file);
    return;
  }
  if (call.journal == nullptr) {
    Journal* journal = journals_.journal_for(open.file);
    if (journal == nullptr) return;
    start_call(*journal, open.file, call);
    if (!found || !may_only_read(open)) on_change_(*journal, open.file);
  }
  call.may_create = open.file;
  call.opens = true;
  if (found) {
    call.found = found->id;
  } else {
    call.journal->append(Created{open.file, folder_of(open.file, *call.journal)}, call.number);
    note_plain_creation(open.file, call);
  }
}

// To reveal a hidden folder changes its note too.
void Recorder::note_plain_creation(const std::string& path, Call& call) {
  call.only_creates = journals_.is_only_host() && !left_folders().has_any_at_or_under(path);
}

void Recorder::record(const change::Create& create, Call& call) {
  if (is_unwatched(create.path) && (create.source.empty() || !is_unwatched(create.source)) &&
      !status_of(create.path))
    before_ignored_creation(create.path, call);
  // A link moves its file's ctime, wherever it is made.
  if (is_unwatched(create.path) && !is_unwatched(create.source)) {
    if (const auto source = record_attributes(create.source, call))
      note_other_name(cached_status_of(*source).value_or(Status()).id, *source);
    call.subject.reset();
  }
  if (is_unwatched(create.path) ||
      (look_up(create.path) && !left_folders().is_hidden(create.path)) ||
      !start_call(create.path, call)) {
    return;
  }
  call.may_create = create.path;
  call.link_source = create.source;
  call.arrival = create.path;
  call.journal->append(Created{create.path, folder_of(create.path, *call.journal)}, call.number);
  if (create.folder_mode) note_plain_creation(create.path, call);
  if (create.source.empty() || !is_worth_a_look(create.source, *call.journal)) return;
  if (const std::optional<Status> source = status_of(create.source))
    call.journal->append(LinkSource{sighting_of(*source)}, call.number);
}

void Recorder::record(const change::Remove& remove, Call& call) {
  contents_.before_losing_name(remove.path);
  if (remove.needs_folder && is_unwatched(remove.path)) contents_.await_hidden_files(remove.path);
  if (is_unwatched(remove.path)) return record_ignored_removal(remove.path, call);
  if (!look_up(remove.path) || !start_call(remove.path, call)) return;
  record_removal(remove.path, call, Keep::a_link);
}

void Recorder::record_removal(const std::string& path, Call& call, Keep keep) {
  const std::optional<Target> target = find_target(path, journals_);
  if (!target || target->is_removed) return;
  record_order(path, *call.journal);
  const Status& status = target->status;
  Removed removed{.path = path,
                  .attributes = status.attributes,
                  .seen = sighting_of(status),
                  .folder = folder_of(path, *call.journal)};
  call.takes = {path, status.id};
  if (status.is_symbolic_link()) {
    const std::optional<std::string> text = read_link(path);
    if (!text) throw LookupError(path, errno);
    removed.target = *text;
  }
  const bool is_new = contents_.is_new(*target);
  contents_.before_revisit(status);
  if (keep == Keep::a_link && !status.is_folder() && !is_new) keep_file(*target, removed, call);
  const bool is_kept = removed.kept || removed.spare;
  if (status.is_regular() && is_kept) contents_.identify(path);
  if (status.is_regular() && !is_kept) contents_.before_removal(path);
  if (status.is_regular()) contents_.let_go_of(status.id, path);
  if (status.is_folder()) contents_.await_hidden_files(path);
  if (!is_kept && !is_new) record_extended_attributes(path, call);
  if (status.is_regular() && call.journal->is_networked()) {
    call.journal->append(
        MayBeHidden{parent_of(path), status.id.inode, generation_of(target->handle.get(), status)});
  }
  call.journal->append(std::move(removed), call.number);
  call.folders.push_back(parent_of(path));
}

void Recorder::record_extended_attributes(const std::string& path, Call& call) {
  for (const std::string& name : extended_attribute_names(path))
    call.journal->append(OldExtendedAttribute{path, name, extended_attribute(path, name)},
                         call.number);
}

// Before `path` leaves its folder. Of the records of several nodes, the oldest has all the names.
void Recorder::record_order(const std::string& path, Journal& journal) {
  const std::string folder = parent_of(path);
  const std::optional<Status> status = cached_status_of(folder);
  if (!status || ordered_.contains(status->id)) return;
  try {
    // On NFS each `needs_old_order` would be a call to the server.
    if (journal.caching() == Caching::nfs || needs_old_order(folder)) {
      const std::optional<Target> target = find_target(path, journals_);
      if (!target || contents_.is_new(*target)) return;
      if (OldOrder order = orders_.order_of(folder); !order.names.empty())
        journal.append(std::move(order));
    }
  } catch (const Error&) {
    // The disk may still have room for the call's own record, which is much shorter.
  }
  ordered_.insert(status->id);
}

void Recorder::keep_file(const Target& target, Removed& removed, Call& call) {
  const Status& status = target.status;
  // A program would count one more link on a file that it can still reach: gzip then refuses it.
  if (status.is_regular() && status.links > 1) {
    std::optional<std::string> twin = find_twin(status.id, removed.path);
    const auto own = links_made_.find({status.id, removed.path});
    if (!twin && own != links_made_.end() &&
        status_of(own->second).value_or(Status()).id == status.id)
      twin = own->second;
    if (twin && journals_.is_ignored(*twin)) twin.reset();
    // An undo only removes such a name again, and so needs none of the file's bytes.
    const bool is_own_link = twin && own != links_made_.end();
    if (!is_own_link) removed.spare = spare_of(target, *call.journal);
    if (is_own_link || removed.spare) {
      removed.kept = twin;
      return;
    }
  }
  if (!status.is_regular() && status.links > 1) {
    const std::optional<std::string> twin = find_twin(status.id, removed.path);
    if (twin && !journals_.is_ignored(*twin)) removed.kept = twin;
    if (removed.kept) return;
  }
  const Keeping keeping = status.is_regular() && status.links == 1
                              ? how_to_keep_removed(target, locked_.contains(status.id))
                              : Keeping::link;
  if (keeping == Keeping::copy) return;
  removed.kept = call.journal->keep(target.handle.get(), status.id.inode,
                                    status.is_regular() && keeping == Keeping::link);
  if (status.links == 1) call.kept = removed.kept;
}

void Recorder::note_held(std::span<const HeldFile> held) {
  std::erase_if(held_ignored_, [](const std::string& path) { return !cached_status_of(path); });
  for (const HeldFile& file : held) {
    if (journals_.is_ignored(file.path)) held_ignored_.insert(file.path);
  }
}

void Recorder::keep_held_file(const std::string& path, const Status& status) {
  constexpr std::uint64_t copied_size_max = 64 << 20;  // Users ignore larger files to save room.
  const Target target{Descriptor(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC)), status};
  Journal* const beside = journals_.find_on(status.id.device);
  Journal& journal = beside != nullptr ? *beside : journals_.home();
  std::optional<std::string> kept =
      beside != nullptr ? journal.keep(target.handle.get(), status.id.inode) : std::nullopt;
  if (!kept && status.stamp.size <= copied_size_max) kept = keep_copy(target, journal);
  if (!kept) return;
  journal.append(RemovedIgnored{path, kept->substr(kept->rfind('/') + 1)});
  journal.commit();
}

// One copy serves for all of a file's names: the records of the writes since are undone on it.
std::optional<std::string> Recorder::spare_of(const Target& target, Journal& journal) {
  std::optional<std::string>& spare =
      spares_[{target.status.id, generation_of(target.handle.get(), target.status)}];
  if (!spare) spare = keep_copy(target, journal);
  return spare;
}

// A copy in the file's place would not stop such a call, so it counts as one by path.
std::optional<std::string> Recorder::record_attributes(const std::string& file, Call& call) {
  const std::optional<Target> target = find_target(file, journals_);
  if (!target) return std::nullopt;
  start_call(*target->journal, target->path, call);
  if (!target->is_removed) on_change_(*target->journal, target->path);
  call.journal->append(
      OldAttributes{target->path, target->status.attributes, sighting_of(target->status)},
      call.number);
  call.subject = target->path;
  return target->path;
}

void Recorder::record(const change::SetAttributes& set, Call& call) {
  record_attributes(set.file, call);
}

void Recorder::record(const change::SetTimes& set, Call& call) {
  const std::optional<Status> found =
      set.file.starts_with("/proc/") ? examine(set.file) : status_of(set.file);
  if (found && !found->is_regular()) {
    // Only its owner could set the time back.
    const std::optional<Target> target =
        found->attributes.owner == ::geteuid() ? find_target(set.file, journals_) : std::nullopt;
    if (!target) return;
    start_call(*target->journal, target->path, call);
    if (target->status.is_folder()) call.folders.push_back(target->path);
    return call.journal->append(OldTime{target->path, sighting_of(target->status)}, call.number);
  }
  call.written = contents_.before_write({set.file, [] { return change::to_the_end; }});
  if (call.written) start_call_if_by_path(set.file, call);
  note_if_ignored(set.file, call);
}

void Recorder::record(const change::SetExtendedAttribute& set, Call& call) {
  // An access control list is an extended attribute, and setting one changes the mode too.
  const std::optional<std::string> path = record_attributes(set.file, call);
  if (!path) return;
  call.journal->append(OldExtendedAttribute{*path, set.name, extended_attribute(*path, set.name)},
                       call.number);
}

}  // namespace tocsin::snapshot::files
