#include "snapshot/files/recording/contents.hpp"

#include <fcntl.h>
#include <sys/inotify.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "base/checksum.hpp"
#include "snapshot/files/recording/moved_files.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {
namespace {

// A write that goes on where earlier ones ended saves as much again, so that the next few need no
// record. Any other saves only its own blocks: what lies between may be other nodes' to save.
constexpr std::uint64_t block_size = 512;
constexpr std::uint64_t read_ahead_max = 4 << 20;
// A file that is changed between this node's writes so often is shared with other nodes.
constexpr unsigned interruptions_max = 16;
constexpr std::uint64_t bulk_size_min = 64 << 10;  // No line of a log is so long.
// Each burst holds a descriptor or two. Only those that cannot end go beyond this number.
constexpr std::size_t bursts_max = 512;
constexpr long descriptors_spare = 64;

}  // namespace

bool Contents::File::is_exact() const {
  return !journal->is_networked() && !is_mapped && interruption_count < interruptions_max;
}

bool Contents::File::has_been_changed(const Status& now) const {
  return is_exact() && hashes.is_idle() && now.stamp != left.stamp;
}

Extent Contents::File::to_save_for(Extent write) const {
  write.end = std::min(write.end, first_size);
  if (saved.contains(write)) return {};
  // Only a whole block can be compared with the hashes of other nodes' earlier writes.
  const std::uint64_t unit = first_size <= small_file_size_max ? piece_size_max : block_size;
  const std::uint64_t read_ahead = std::min(saved.run_before(write.begin), read_ahead_max);
  const std::uint64_t end = std::max(write.end, write.begin + read_ahead) + unit - 1;
  return {write.begin - write.begin % unit, std::min(end - end % unit, first_size)};
}

Contents::Contents(Journals& journals, std::function<void(Journal&, const std::string&)> on_burst)
    : journals_(journals), on_burst_(std::move(on_burst)) {
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (const auto status = cached_status_of(path_through(stream))) own_output_.insert(status->id);
  }
}

void Contents::leave_alone(const OwnFiles& own) {
  for (const std::string& path : own.paths) {
    const std::optional<Status> status = cached_status_of(path);
    if (status && std::ranges::count(own.printed_to, status->id.inode) > 0)
      own_output_.insert(status->id);
  }
}

bool Contents::has_unsaved_bytes(const std::string& file) const {
  const Status status = cached_status_of(file).value_or(Status());
  if (!status.is_regular() || own_output_.contains(status.id)) return false;
  if (const auto known = files_.find(status.id); known != files_.end())
    return !known->second.saved.contains({0, known->second.first_size});
  const std::string name = last_name_of(file);
  return status.stamp.size > 0 && status.links > 0 &&
         (status.links > 1 || !journals_.is_ignored(name));
}

std::optional<Contents::Writing> Contents::before_write(const change::Write& write) {
  FileId id;
  File* file = continue_burst(write.file, id);
  if (file == nullptr) return std::nullopt;
  // A write under way through the same descriptor may yet move the offset.
  const std::uint64_t bytes = saturated_sum(file->bytes_under_way, write.size);
  const std::uint64_t begin = write.offset();
  const std::uint64_t end = saturated_sum(begin, bytes);
  const std::uint64_t pushed_end =
      saturated_sum(begin, saturated_sum(write.pushed_by.value_or(0), write.size));
  save(id, {begin, std::max(end, pushed_end)});
  log_old_checksum(id, *file);
  file->has_written = true;
  Writing writing{id, write.effect == change::Write::Effect::copies ? write.size : 0,
                  file->hashes.before(file->held(), write, begin)};
  file->bytes_under_way = bytes;
  return writing;
}

std::optional<Contents::Writing> Contents::before_truncation(const change::Truncate& truncate) {
  FileId id;
  File* file = continue_burst(truncate.file, id);
  if (file == nullptr) return std::nullopt;
  save(id, {truncate.size, UINT64_MAX});
  log_old_checksum(id, *file);
  // HDF5 lengthens its file in this way. After a cut, a new grant knows that all of the rest is a
  // hole.
  if (file->hashes.has_grants() &&
      truncate.size <= cached_status_of(file->handle.get()).value_or(Status()).stamp.size)
    grants_.revoke(id);
  file->has_written = true;
  return Writing{id, 0, file->hashes.before(file->held(), truncate)};
}

void Contents::after_write(const Writing& writing, std::optional<long> result) {
  File& file = files_.at(writing.id);
  if (file.is_mapped) save_edits_of_mapped();
  const int handle = file.handle.get();
  const std::optional<Status> status =
      has_met_moved_file_ ? status_of(handle) : cached_status_of(handle);
  file.last_write = Clock::now();
  if (status) file.left = inode_state_of(*status);
  file.hashes.after(file.held(), writing.hashed, result, file.left);
  if (!file.hashes.has_calls()) file.bytes_under_way = 0;
  const std::uint64_t begin = writing.hashed.planned.offset;
  update_grants(
      writing.id,
      file.hashes.is_exact()
          ? Extent{begin, begin + (writing.size > 0 ? std::max(result.value_or(0), 0L) : 0)}
          : Extent{0, file.left.stamp.size});
}

void Contents::grant(const std::string& file, pid_t process, image::GrantQuery& query) {
  const Status status = cached_status_of(file).value_or(Status());
  if (status.is_pipe()) {
    if (!last_name_of(file).starts_with("pipe:")) return;
    grants_.open_lane(process, nullptr, query);
    return grants_.grant(process, nullptr, query.descriptor, {status.id}, [] {});
  }
  FileId id = status.id;
  // Two sole writers would end each other's grants at each write.
  const std::pair writer(process, query.descriptor);
  if (files_.contains(id) && files_.at(id).grantee != writer) grants_.revoke_sole_writers(id);
  File* state = continue_burst(file, id);
  if (state == nullptr) return;
  log_old_checksum(id, *state);
  if (state->journal->awaits_commit()) state->journal->commit();
  // Only between this node's calls can a write to a mapped file be known as somebody else's.
  if (has_met_moved_file_ || state->is_mapped) return;
  // An undo shuts a lost node's grants out by replacing the file, which hard links forbid.
  if (state->left.links > 1) return;
  grants_.open_lane(process, state->journal, query);
  // While there is time to sync each short write's record, a log stays provable through a loss of
  // power.
  if (query.size >= bulk_size_min || !state->journal->writes().syncs_each_write())
    grant(id, process, query.descriptor, false);
}

// A file server's client sends a file's bytes as it is closed. A local disk gets them long after
// their hashes, which are synced within seconds, unless the job asks for a sync.
void Contents::grant_new(const std::string& file, pid_t process, int descriptor) {
  if (has_met_moved_file_ || !grants_.has_lane(process)) return;
  const FileId id = cached_status_of(file).value_or(Status()).id;
  if (!bursting_.contains(id)) return;
  const File& state = files_.at(id);
  if (state.is_new && !state.has_written && state.left.links == 1 &&
      !(state.journal->is_networked() && state.journal->writes().syncs_each_write()))
    grant(id, process, descriptor, true);
}

void Contents::grant(FileId id, pid_t process, int descriptor, bool is_new) {
  File& state = files_.at(id);
  const std::pair writer(process, descriptor);
  state.is_shared =
      state.is_shared || state.hashes.has_calls() || state.grantee.value_or(writer) != writer;
  state.grantee = writer;
  grants_.grant(process, state.journal, descriptor, terms_of(id), [&] {
    state.has_written = true;
    state.last_write = Clock::now();
    state.hashes.before_grant(state.held(), is_new);
  });
}

Grants::Terms Contents::terms_of(FileId id) {
  File& file = files_.at(id);
  const Extents& suspect = file.hashes.edits().suspect();
  const bool is_for_sole_writer = file.is_exact() && !file.is_shared;
  const std::uint64_t size = file.left.stamp.size;
  const std::uint64_t found_size =
      file.journal->is_networked() ? file.hashes.size_at_burst() : file.first_size;
  image::WriteLane::SavedRanges saved{};
  Extent run;
  for (image::Range& range : std::span(saved).first(is_for_sole_writer ? saved.size() : 0)) {
    run = file.saved.first_from(run.end);
    range = {run.begin, std::min(run.end, suspect.first_from(run.begin).begin)};
  }
  return {.file = id,
          .born_ns = file.hashes.file().born_ns,
          .covered_from =
              std::max(file.first_size - file.saved.run_before(file.first_size), suspect.end()),
          .saved = saved,
          .state = file.left,
          .written = &file.hashes.edits().written(),
          .holes_from = file.hashes.is_exact() ? std::min(found_size, size) : size,
          .is_for_sole_writer = is_for_sole_writer,
          // Only another node's bytes could be there, and on a file server those are never read.
          .trusts_holes = file.journal->is_networked() || journals_.is_only_host()};
}

// Old bytes count as saved only once their record has been committed.
void Contents::update_grants(FileId id, Extent written) {
  const File& file = files_.at(id);
  if (!file.hashes.has_grants()) return;
  file.journal->awaits_commit() ? grants_.revoke(id) : grants_.update(terms_of(id), written);
}

void Contents::before_sync(const std::string& file) {
  const FileId id = grants_.is_empty() ? FileId() : cached_status_of(file).value_or(Status()).id;
  if (!bursting_.contains(id) || !files_.at(id).hashes.has_grants()) return;
  grants_.collect(id);
  if (!files_.at(id).journal->is_networked()) WriteHashes::commit(files_.at(id).held());
}

void Contents::on_covered_write(FileId id, const Written& write) {
  File& file = files_.at(id);
  file.last_write = Clock::now();
  file.hashes.on_covered_write(file.held(), write);
}

void Contents::after_grant(FileId id, bool is_exact, const std::optional<InodeState>& left) {
  File& file = files_.at(id);
  if (file.is_mapped) save_edits_of_mapped();
  // A process that has died in a write could not note what that left.
  const std::optional<Status> now = is_exact ? std::nullopt : cached_status_of(file.handle.get());
  const InodeState state = now ? inode_state_of(*now) : left.value_or(file.left);
  const auto age_of = [](const InodeState& each) {
    return std::pair(each.changed_ns, each.stamp.size);
  };
  file.left = std::ranges::max(file.left, state, {}, age_of);
  file.hashes.after_grant(file.held(), is_exact, state);
}

// Records can be folded only while nobody writes their file.
void Contents::collect_covered_writes() {
  grants_.collect();
  for (const FileId id : bursting_) {
    File& file = files_.at(id);
    const std::uint64_t size = std::max(file.left.stamp.size, file.hashes.edits().written().end());
    if (file.hashes.has_grants() &&
        file.journal->writes().should_fold(file.hashes.file(), size, false))
      grants_.revoke(id);
  }
}

void Contents::before_mapping(const change::Map& map) {
  if (grants_.is_lane(cached_status_of(map.file).value_or(Status()).id)) return;
  if (!map.is_writable && mapped_read_only_.size() < bursts_max) {
    std::optional<Target> target = find_target(map.file, journals_);
    if (target && target->status.is_regular()) {
      mapped_read_only_.try_emplace(target->status.id, std::move(target->handle));
      note_if_removed(map.file, target->status.id);
    }
    if (!target) note_unwatched_mapping(map);
    return;
  }
  FileId id;
  File* state = continue_burst(map.file, id, Cause::mapping);
  if (state == nullptr) return note_unwatched_mapping(map);
  grants_.revoke(id);
  edit_watch_.add(id, path_through(state->handle.get()), IN_MODIFY);
  save(id, {0, state->first_size});
  state->is_mapped = true;
  state->was_mapped_earlier |= map.file.starts_with("/proc/self/");
  state->has_written = true;
  state->hashes.before_unseen_changes(state->held());
}

// `munmap` does not stop, so /proc has to tell. A `fork` or an `mremap` could hide a mapping from
// that look, but not from the one at the cut, when all processes are parked.
void Contents::forget_ended_mappings() {
  const auto may_end = [this](FileId id) {
    const File& file = files_.at(id);
    return file.is_mapped && !file.was_mapped_earlier && file.hashes.is_idle();
  };
  if (std::ranges::none_of(bursting_, may_end)) return;
  const std::set<std::uint64_t> in_use = removed_.inodes_in_use();
  save_edits_of_mapped();
  for (const FileId id : bursting_) {
    if (!may_end(id) || in_use.contains(id.inode)) continue;
    File& file = files_.at(id);
    file.is_mapped = false;
    file.was_unmapped = true;
    if (const auto status = cached_status_of(file.handle.get()))
      file.left = inode_state_of(*status);  // The stores have moved its time.
    unwatched_mappings_[id] = true;
  }
}

// A file that is written more often than this is shared with another node of this host, and each
// write would cost a copy of it.
void Contents::save_edits_of_mapped() {
  constexpr std::uint64_t copies_min = 4;
  constexpr std::uint64_t bytes_max = 64 << 20;
  for (const auto& [id, events] : edit_watch_.take_events()) {
    if ((events & IN_CLOSE_WRITE) != 0) needed_.note_if_closed(id);
    if ((events & IN_MODIFY) == 0) continue;
    File& file = files_.at(id);
    file.has_unsaved_edit = !file.is_mapped && file.was_unmapped;
    if (!file.is_mapped || !file.hashes.is_idle()) continue;  // A write under way is this node's.
    const std::uint64_t size = cached_status_of(file.handle.get()).value_or(Status()).stamp.size;
    if (++file.edit_count > std::max(copies_min, bytes_max / std::max(size, small_file_size_max)))
      continue;
    save(id, {0, size}, Occasion::others_write);
    file.journal->commit();
  }
}

void Contents::note_unwatched_mapping(const change::Map& map) {
  const std::optional<Status> status = cached_status_of(map.file);
  if (status && status->is_regular() && !last_name_of(map.file).starts_with("/memfd:"))
    unwatched_mappings_[status->id] |= map.is_writable;
}

void Contents::on_arrived(const std::string& path) {
  if (unwatched_mappings_.empty() || journals_.is_ignored(path)) return;
  const Status status = status_of(path).value_or(Status());
  if (status.is_folder() && ::access(path.c_str(), R_OK) == 0) {
    for (const std::string& name : list_folder(path)) on_arrived(join(path, name));
  } else if (const auto mapping = unwatched_mappings_.extract(status.id)) {
    before_mapping({path, mapping.mapped()});
  }
}

// Another node may have renamed one of them.
void Contents::review_unwatched_mappings(const std::multimap<std::uint64_t, std::string>& mapped) {
  std::erase_if(unwatched_mappings_,
                [&](const auto& each) { return !mapped.contains(each.first.inode); });
  for (const auto& [id, is_writable] : std::map(unwatched_mappings_)) {
    const std::string& path = mapped.find(id.inode)->second;
    if (journals_.find_on(id.device) != nullptr) on_arrived(path);
  }
}

// /proc's inode numbers are not those of `stat` on every file system, so all such files count.
void Contents::before_unprotecting(const change::Unprotect& unprotect) {
  const bool are_writable =
      mapped_read_only_.empty() &&
      std::ranges::all_of(unwatched_mappings_ | std::views::values, std::identity());
  if (are_writable || !unprotect.is_shared()) return;
  std::ranges::fill(unwatched_mappings_ | std::views::values, true);
  for (const Descriptor& handle : mapped_read_only_ | std::views::values) {
    before_mapping({path_through(handle.get())});
  }
  mapped_read_only_.clear();
}

void Contents::save_whole(const std::string& file) {
  FileId id;
  if (continue_burst(file, id) != nullptr) save(id, {0, UINT64_MAX});
}

void Contents::before_removal(const std::string& file) {
  FileId id;
  File* state = continue_burst(file, id, Cause::naming);
  if (state == nullptr) return;
  save(id, {0, UINT64_MAX}, Occasion::removal);
  end_burst_if_idle(id);
}

void Contents::identify(const std::string& file) {
  FileId id;
  if (continue_burst(file, id, Cause::naming) != nullptr) end_burst_if_idle(id);
}

// A file with no other name comes from an ignored folder, or from O_TMPFILE. An undo removes it.
void Contents::on_brought_in(const std::string& file) {
  FileId id;
  File* state = continue_burst(file, id);
  if (state == nullptr) return;
  const std::optional<Status> status = cached_status_of(state->handle.get());
  if (status && status->links == 1) {
    state->has_written = true;
    state->hashes.on_brought_in(state->held(), inode_state_of(*status));
  }
  end_burst_if_idle(id);
}

bool Contents::holds(FileId id) const {
  return bursting_.contains(id) || mapped_read_only_.contains(id) || unrecorded_.holds(id);
}

void Contents::note_if_removed(const std::string& file, FileId id) {
  if (holds(id) && caching_of(file, id.device) == Caching::nfs &&
      is_hidden_until_closed(last_name_of(file)))
    removed_.add(id, file);
}

void Contents::let_go_of_removed() {
  const auto may_be_mapped = [this](FileId id) {
    return (bursting_.contains(id) && files_.at(id).is_mapped) || mapped_read_only_.contains(id) ||
           unrecorded_.is_mapped(id);
  };
  for (const FileId id : removed_.take_unused(may_be_mapped)) {
    mapped_read_only_.erase(id);
    unrecorded_.let_go_of(id);
    if (!bursting_.contains(id)) continue;
    files_.at(id).is_mapped = false;
    end_burst_if_idle(id);
    if (bursting_.contains(id)) removed_.add(id);
  }
}

void Contents::before_losing_name(const std::string& path) {
  if (!has_bursts() && mapped_read_only_.empty()) return;
  const Descriptor entry(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  const FileId id = cached_status_of(entry.get()).value_or(Status()).id;
  unrecorded_.let_go_of(id);
  needed_.let_go_of(id);
  if (holds(id) && caching_of(path, id.device) == Caching::nfs) removed_.add(id);
  let_go_of_removed();
}

void Contents::let_go_of(FileId id, const std::string& path) {
  for (const FileId each : bursting_) {
    File& file = files_.at(each);
    if (!file.opened || (each != id && file.path != path)) continue;
    flush(file);
    file.opened.reset();
  }
}

// The program may have such a file open itself, and then its call is to fail.
void Contents::await_hidden_files(const std::string& path) {
  if (!holds_only_hidden_files(path)) return;
  // On FUSE, another node's burst has to end first.
  const Duration patience = caching_of(path) == Caching::nfs ? idle_time : 10 * idle_time;
  end_idle_bursts(Instant::max());  // Another node may be waiting for this one likewise.
  for (const Instant deadline = Clock::now() + patience;
       Clock::now() < deadline && holds_only_hidden_files(path);) {
    std::this_thread::sleep_for(20ms);
  }
}

void Contents::before_revisit(const Status& status) {
  const auto found = files_.find(status.id);
  if (found == files_.end() || found->second.is_exact()) return;
  found->second.hashes.edits().on_doubt(status.stamp.size, found->second.saved);
  update_grants(status.id, {});
}

void Contents::on_created(const std::string& file) {
  FileId id;
  if (File* state = continue_burst(file, id, Cause::creation)) {
    state->is_new = true;
    state->first_size = 0;  // The inode may have been another file's.
  }
}

void Contents::preserve(FileId id, std::uint64_t size) {
  if (bursting_.contains(id)) end_burst_if_idle(id);
  const auto found = files_.find(id);
  if (found == files_.end()) return;
  File& file = found->second;
  file.first_size = size;
  file.is_new = false;
  file.is_preserved = true;
  file.saved = {};
  if (file.is_mapped) save(id, {0, size});
}

bool Contents::is_new(const Target& target) {
  grants_.revoke_sole_writers(target.status.id);
  const auto found = files_.find(target.status.id);
  if (found == files_.end()) return false;
  const File& file = found->second;
  return file.is_new && !file.has_been_changed(target.status) &&
         file.generation == generation_of(target.handle.get(), target.status);
}

Contents::File* Contents::continue_burst(const std::string& file, FileId& id, Cause cause) {
  const std::optional<Status> status = examine(file);
  if (!status || !status->is_regular() || own_output_.contains(status->id)) return nullptr;
  id = status->id;
  if (bursting_.contains(id)) {
    File& state = files_.at(id);
    if (cause != Cause::naming) needed_.before_write(id, file);
    if (state.is_mapped) save_edits_of_mapped();
    grants_.revoke_sole_writers(
        id, cause == Cause::write ? std::optional(inode_state_of(*status)) : std::nullopt);
    grants_.collect(id);
    if (state.journal->is_networked() && !state.descriptors.contains(file) &&
        may_reach_another(file))
      return start_burst(file, id, cause);
    const bool is_as_left = inode_state_of(*status) == state.left;
    if (!state.is_exact() || !state.hashes.is_idle() || is_as_left) return &state;
    // Only the undo can tell whether the change was another node's, or somebody else's.
    end_burst(id);
    if (status->stamp != state.left.stamp) ++state.interruption_count;
  }
  File* started = start_burst(file, id, cause);
  if (started == nullptr && file.starts_with("/proc/")) {
    using enum UnrecordedWrites::Way;
    needed_.let_go_of(id);
    unrecorded_.before_write(file, *status, cause == Cause::mapping ? mapping : call);
  }
  note_if_removed(file, id);
  return started;
}

Contents::File* Contents::start_burst(const std::string& file, FileId& id, Cause cause) {
  // A sweep that frees little is repeated once there are an eighth more bursts, or no descriptors.
  if (bursting_.size() >= std::max(bursts_max, lasting_count_ + lasting_count_ / 8) ||
      (bursting_.size() >= bursts_max && is_short_of_descriptors_)) {
    forget_ended_mappings();
    for (const FileId each : std::set(bursting_)) end_burst_if_idle(each);
    lasting_count_ = bursting_.size();
  }
  std::optional<Target> target = find_written(file, journals_);
  if (!target || !target->status.is_regular()) return nullptr;
  std::optional<Descriptor> opened = cause == Cause::naming ? Descriptor() : open_to_sync(*target);
  if (!opened) {  // Another host has renamed it just now.
    target = find_written(file, journals_);
    if (!target || !target->status.is_regular()) return nullptr;
    opened = open_to_sync(*target).value_or(Descriptor());
  }
  const Status& status = target->status;
  id = status.id;
  if (bursting_.contains(id)) {  // The cache could not be believed.
    File& state = files_.at(id);
    if (!state.opened) state.opened = std::move(*opened);
    if (target->is_moved) follow(state, *target);
    state.descriptors.insert(file);
    return &state;
  }
  if (cause != Cause::naming && !target->is_removed) return_delegation(file, id.device);
  const InodeState found = inode_state_of(status);
  BurstStart start{.path = target->path,
                   .inode = id.inode,
                   .before = status.stamp,
                   .has_other_names = !target->is_removed && status.links > 1,
                   .owner = status.attributes.owner,
                   .found = found,
                   .born_ns = status.born_ns,
                   .is_cached = target->journal->is_networked()};
  if (cause == Cause::creation) {
    target->journal->append_outcome(std::move(start));
  } else {
    target->journal->append(std::move(start));
  }
  if (!target->is_removed) on_burst_(*target->journal, target->path);

  const std::uint64_t generation = generation_of(target->handle.get(), status);
  const auto [entry, is_first] = files_.try_emplace(id);
  File& state = entry->second;
  // What has been saved of a file that is gone is of no use to the next with its number.
  if (is_first || state.generation != generation) {
    state = {.generation = generation,
             .first_size = status.stamp.size,
             .hashes = WriteHashes({id.inode, status.born_ns})};
  } else if (state.journal->is_networked()) {
    if (status.stamp != state.flushed)
      state.hashes.edits().on_changed(status.stamp.size, state.saved);
    state.hashes.edits().on_doubt(status.stamp.size, state.saved);
  } else if (status.stamp != state.left.stamp) {
    state.is_new = false;
    state.hashes.edits().on_changed(status.stamp.size, state.saved);
  }
  if (cause != Cause::creation && cause != Cause::naming && !state.is_new && !target->is_removed) {
    needed_.hold(target->path, 0);
    needed_.before_write(id, file);
  }
  state.journal = target->journal;
  state.path = target->path;
  follow(state, *target);
  state.opened = std::move(*opened);
  // The kernel gives out the lowest number that is free.
  is_short_of_descriptors_ = state.handle.get() + descriptors_spare > ::sysconf(_SC_OPEN_MAX);
  state.descriptors = {file};
  state.left = found;
  state.has_written = false;
  state.last_write = Clock::now();
  state.hashes.on_burst(status);
  bursting_.insert(id);
  // No hash can show an edit of a file that has been mapped, so it needs its watch as before.
  state.is_mapped = state.was_unmapped;
  if (std::exchange(state.has_unsaved_edit, false))
    save(id, {0, found.stamp.size}, Occasion::others_write);
  if (state.is_mapped) save_edits_of_mapped();
  return &state;
}

void Contents::follow(File& file, Target& target) {
  file.handle = std::move(target.handle);
  has_met_moved_file_ = has_met_moved_file_ || target.is_moved;
}

void Contents::save(FileId id, Extent extent, Occasion occasion) {
  File& file = files_.at(id);
  const bool follows_others_write = occasion == Occasion::others_write;
  // Without a sign of an edit, a file that may not be read is no reason to end the job.
  const bool is_suspect =
      follows_others_write || file.hashes.edits().suspect().end() > extent.begin;
  Extent replaced = extent;
  if (extent.end != UINT64_MAX) replaced.end -= std::min(file.bytes_under_way, extent.end);
  std::vector<Extent> parts =
      follows_others_write
          ? std::vector{extent}
          : file.hashes.edits().take(replaced, file.saved, occasion == Occasion::removal);
  const Extent unsaved = file.to_save_for(extent);
  // On NFS each further `open` or status would be a call to the server, for each rewrite.
  const bool has_looked = file.opened && file.journal->caching() == Caching::nfs &&
                          file.hashes.edits().try_to_drop_own(file.opened.get(), parts);
  if (parts.empty() && unsaved.end == 0) return;

  std::optional<Target> target = find_again(file.handle.get(), id, *file.journal, journals_);
  if (!target) return needed_.let_go_of(id);
  if (target->is_moved) follow(file, *target);
  // A close-to-open client drops its stale pages only when the file is opened anew.
  const Descriptor source(open_undelegated(path_through(file.handle.get()), O_RDONLY));
  if (!source && errno == EACCES && unsaved.end == 0 && !is_suspect) return;
  if (!source) throw_system_error("read the old contents of " + target->path);
  if (!has_looked) std::ignore = file.hashes.edits().try_to_drop_own(source.get(), parts);
  for (const Extent& part : parts)
    file.saved.add({part.begin, std::min(part.end, file.first_size)});
  const bool may_hold_edit = !parts.empty() || file.first_size <= small_file_size_max;
  std::ranges::copy(file.saved.add(unsaved), std::back_inserter(parts));
  if (follows_others_write) file.journal->append(SavedAt{wall_clock_ns()});  // For earlier records.
  for (const Extent& part : parts) {
    for (std::uint64_t offset = part.begin; offset < part.end; offset += old_bytes_max) {
      const std::size_t size = std::min<std::uint64_t>(part.end - offset, old_bytes_max);
      if (size == old_bytes_max && !file.journal->is_networked() &&
          is_hole(source.get(), offset, size)) {
        file.journal->append(OldHole{target->path, target->status.id.inode, offset, old_bytes_max});
        continue;
      }
      Bytes bytes = read_at(source.get(), offset, size, target->path);
      if (bytes.empty()) break;
      file.journal->append(
          OldBytes{target->path, target->status.id.inode, offset, std::move(bytes)});
    }
  }
  if (may_hold_edit && !parts.empty())
    file.journal->append(SavedAt{wall_clock_ns(), follows_others_write});
}

void Contents::log_old_checksum(FileId id, File& file) {
  if (std::exchange(file.is_checksummed, true) || file.first_size > small_file_size_max ||
      file.first_size == 0 || file.saved.contains({0, file.first_size}))
    return;
  const Descriptor source(open_undelegated(path_through(file.handle.get()), O_RDONLY));
  Bytes bytes(file.first_size);
  if (std::cmp_equal(::pread(source.get(), bytes.data(), bytes.size(), 0), bytes.size()))
    file.journal->append(OldChecksum{id.inode, checksum(bytes)});
}

void Contents::end_burst_if_idle(FileId id) {
  const File& file = files_.at(id);
  grants_.revoke(id);
  if (file.hashes.is_idle() && !file.is_mapped) end_burst(id);
}

// Each name of a file may have a cache of its own.
void Contents::flush(File& file) {
  if (!file.journal->is_networked() || !file.has_written) return;
  const std::string way = path_through(file.handle.get());
  const std::optional<Outage> outage = find_loss(way, [&] {
    if (!file.opened || shown(path_through(file.opened.get())) != shown(way)) sync_path(way);
    if (file.opened) sync_written(file.opened.get(), file.path);
  });
  if (!outage && hides_refused_writes()) unprobed_[file.journal] = file.path;
  if (!outage) return;
  file.hashes.before_unseen_changes(file.held());  // The server may have any part of a write.
  recover_lost_writes(file.path, *outage);
  // The file is now shorter than this node's writes have made it, and that is nobody else's doing.
  if (const auto status = status_of(file.handle.get())) file.left = inode_state_of(*status);
}

// Once a burst has ended, none of it is in this node's cache, and no more of it can follow.
void Contents::end_burst(FileId id) {
  File& file = files_.at(id);
  bursting_.erase(id);
  if (!file.was_unmapped) edit_watch_.remove(id, IN_MODIFY);
  if (file.has_written) file.hashes.before_burst_end(file.held(), file.left.stamp.size);
  flush(file);
  const Descriptor handle = std::move(file.handle);
  file.opened.reset();
  file.is_mapped = false;
  if (file.journal->caching() == Caching::close_to_open) {
    const std::optional<Status> status = status_of(handle.get());
    // Another node has removed it. FUSE then answers for whatever has its old name.
    if (!status || status->id != id) return;
  }
  if (file.has_written) {
    // A file server sets the time only when it gets the writes. For a file with old bytes the cache
    // will not do, since an undo takes any other time for somebody else's.
    const bool must_ask = file.journal->caching() == Caching::nfs && file.first_size > 0;
    const auto flushed = must_ask                       ? status_of(handle.get())
                         : file.journal->is_networked() ? cached_status_of(handle.get())
                                                        : std::nullopt;
    if (flushed) file.flushed = flushed->stamp;
    file.journal->append_outcome(BurstLeft{flushed ? inode_state_of(*flushed) : file.left});
  }
  file.journal->append_outcome(BurstEnd{id.inode, file.has_written, file.left.stamp.size});
  if (file.has_written) needed_.after_burst(id, handle.get());
}

void Contents::end_idle_bursts(Instant now) {
  for (const FileId id : std::set(bursting_)) {
    if (files_.at(id).last_write <= now - idle_time) end_burst_if_idle(id);
  }
  unrecorded_.let_go_of_idle(now - idle_time);
  needed_.review();
  probe_servers();
}

// A server that has no room just after a flush may have refused it.
void Contents::probe_servers() {
  for (const auto& [journal, path] : std::exchange(unprobed_, {})) {
    if (!has_room_beside(journal->path("probe"))) recover_lost_writes(path);
  }
}

void Contents::flush_open_bursts() {
  for (const FileId id : bursting_) flush(files_.at(id));
  unrecorded_.flush();
  probe_servers();
}

std::map<FileId, ChangedRanges> Contents::changed_ranges() const {
  std::map<FileId, ChangedRanges> ranges;
  for (const auto& [id, file] : files_)
    ranges[id] = {file.is_preserved ? 0 : file.first_size, file.saved,
                  file.hashes.exactly_written()};
  return ranges;
}

std::multimap<std::uint64_t, Contents::Mapped> Contents::end_all() {
  std::multimap<std::uint64_t, Mapped> mapped;
  for (auto& [id, handle] : std::exchange(mapped_read_only_, {})) {
    mapped.emplace(id.inode, Mapped{std::move(handle), false});
  }
  for (const FileId id : std::set(bursting_)) {
    const File& file = files_.at(id);
    if (file.is_mapped)
      mapped.emplace(id.inode, Mapped{open_file(path_through(file.handle.get()), O_PATH)});
    end_burst(id);
  }
  for (auto& [id, handle] : unrecorded_.take_mapped())
    mapped.emplace(id.inode, Mapped{std::move(handle)});
  probe_servers();
  grants_.end_version();
  for (const FileId id : files_ | std::views::keys) edit_watch_.remove(id, IN_MODIFY);
  files_.clear();
  lasting_count_ = 0;
  has_met_moved_file_ = false;
  return mapped;
}

}  // namespace tocsin::snapshot::files
