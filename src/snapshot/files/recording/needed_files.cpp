#include "snapshot/files/recording/needed_files.hpp"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/time.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/files/undo/other_writers.hpp"
#include "snapshot/files/undo/taken_files.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::files {
namespace {

std::size_t held_max() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(limit.rlim_cur / 8, 4096);
}

// Death closes every file. A dying process loses its memory first, so that is looked at last.
bool has_closed(pid_t process, FileId id) {
  const auto writes_it = [&](const std::string& link) {
    return is_for_writing(link) && cached_status_of(link).value_or(Status()).id == id;
  };
  return std::ranges::none_of(descriptors_of(process), writes_it) &&
         !has_mapped(std::to_string(process), id.inode) &&
         !proc_field(process, "status", "VmSize").empty();
}

}  // namespace

void NeededFiles::start_version(std::uint64_t version) {
  version_ = version;
  deferred_.clear();
  changed_.clear();
  logged_folders_.clear();
  for (Held& held : held_ | std::views::values) held.holders.clear();
}

void NeededFiles::hold(const std::string& path, pid_t holder) try {
  static const std::size_t count_max = held_max();
  const Status status = cached_status_of(path).value_or(Status());
  if (status.is_folder() && !is_at_or_under(journals_.home().folder(), path))
    return deferred_.push_back({Usage::Kind::open, path, inode_state_of(status)});
  if (!status.is_regular() || status.links != 1 || journals_.is_ignored(path)) return;
  if (!held_.contains(status.id)) {
    const Journal* journal =
        held_.size() + pinned_.size() < count_max ? journals_.find_for(path) : nullptr;
    if (journal == nullptr) return;
    Descriptor file(journal->is_networked() ? -1 : ::open(path.c_str(), O_PATH | O_CLOEXEC));
    held_[status.id] = {std::move(file), path, {status.id.inode, status.born_ns}, journal};
  }
  held_.at(status.id).version = version_;
  held_.at(status.id).path = path;
  add_holder(status.id, holder, Usage::Kind::open);
} catch (const Error&) {
  // The job's own call reports what is wrong.
}

void NeededFiles::add_holder(FileId id, pid_t thread, Usage::Kind kind) {
  if (thread == 0) return;
  Held& held = held_.at(id);
  if (!held.holders.insert(process_of(thread)).second || held.holders.size() > 1) return;
  watch_.add(id, held.file ? path_through(held.file.get()) : held.path, IN_CLOSE_WRITE);
  log(*held.journal, {kind, held.path, {id.inode}});
}

void NeededFiles::let_go_of(FileId id) {
  if (held_.erase(id) > 0) watch_.remove(id, IN_CLOSE_WRITE);
}

void NeededFiles::forget_before(std::uint64_t version) {
  pinned_.erase(pinned_.begin(), pinned_.lower_bound(version));
  for (auto each = held_.begin(); each != held_.end();) {
    if (const auto& [id, held] = *each++; held.version < version) let_go_of(id);
  }
}

void NeededFiles::log(const Journal& journal, Usage use) try {
  if (!changed_.contains(&journal)) return deferred_.push_back(std::move(use));
  journals_.opened().at(journal.folder()).append_outcome(std::move(use));
} catch (const Error&) {
  // The disk is full, or this node is fenced.
}

void NeededFiles::log_deferred(const Journal& journal) {
  if (!changed_.insert(&journal).second) return;
  for (Usage& use : std::exchange(deferred_, {}))
    journals_.find_for(use.path) == &journal ? log(journal, use) : deferred_.push_back(use);
}

void NeededFiles::before_change(const Journal& journal, const std::string& path) {
  log_deferred(journal);
  for (std::string folder = parent_of(path);
       !is_at_or_under(journal.folder(), folder) && logged_folders_.insert(folder).second;
       folder = parent_of(folder)) {
    if (const std::optional<Status> status = cached_status_of(folder))
      log(journal, {Usage::Kind::above, folder, inode_state_of(*status)});
  }
}

void NeededFiles::before_rename(const std::string& path, const std::string& to) {
  hold(path, 0);
  const FileId id = cached_status_of(path).value_or(Status()).id;
  if (!held_.contains(id)) return;
  if (!held_.at(id).holders.empty()) note_if_closed(id);
  held_.at(id).path = to;
}

void NeededFiles::before_write(FileId id, const std::string& link) {
  if (!held_.contains(id) || !link.starts_with("/proc/")) return;
  const pid_t thread = std::atoi(&link[std::strlen("/proc/")]);
  if (held_.at(id).writers.insert(thread).second) add_holder(id, thread);
}

void NeededFiles::after_burst(FileId id, int handle) {
  if (!held_.contains(id)) return;
  Held& held = held_.at(id);
  const std::set<pid_t> writers = std::exchange(held.writers, {});
  if (!held.holders.empty() || stamp_of(held, handle) == held.closed_as) return;
  for (const pid_t thread : writers) add_holder(id, thread);
  note_if_closed(id, handle);
}

Stamp NeededFiles::stamp_of(const Held& held, int handle) {
  if (held.file) handle = held.file.get();
  return (handle >= 0 ? status_of(handle) : status_of(held.path)).value_or(Status()).stamp;
}

void NeededFiles::note_if_closed(FileId id, int handle) {
  if (!held_.contains(id)) return;
  Held& held = held_.at(id);
  if (!std::ranges::all_of(held.holders, [&](pid_t each) { return has_closed(each, id); })) return;
  held.holders.clear();
  watch_.remove(id, IN_CLOSE_WRITE);
  held.closed_as = stamp_of(held, handle);
  log(*held.journal, {Usage::Kind::closed, held.path, {id.inode, held.closed_as}});
}

void NeededFiles::on_finished(pid_t process) {
  for (auto& [id, held] : held_) {
    if (held.holders.erase(process) + held.writers.erase(process) > 0) note_if_closed(id);
  }
}

void NeededFiles::review() {
  std::erase_if(copying_,
                [](auto& copy) { return copy.wait_for(0s) != std::future_status::timeout; });
  std::erase_if(held_, [this](auto& each) {
    const int file = each.second.holders.empty() ? each.second.file.get() : -1;
    const bool is_gone =
        file >= 0 && read_link(path_through(file)).value_or("").ends_with(image::deleted_suffix);
    if (is_gone) leave_spare(held_.at(each.first), each.first, std::nullopt);
    return is_gone;
  });
}

void NeededFiles::leave_spares() {
  review();
  for (auto& [id, held] : held_) {
    if (status_of(held.path).value_or(Status()).id == id) continue;
    if (!held.holders.empty()) log_deferred(*held.journal);
    if (!held.holders.empty() || !held.file) continue;
    const std::string name = last_name_of(path_through(held.file.get()));
    if (status_of(name).value_or(Status()).id == id) leave_spare(held, id, name);
  }
  copying_.clear();
  forget_before(UINT64_MAX);
}

// If another node has removed the file, the undo needs no spare.
void NeededFiles::leave_spare(Held& held, FileId id,
                              const std::optional<std::string>& new_name) try {
  const std::uint32_t links = status_of(held.file.get()).value_or(Status()).links;
  if (!new_name && links > 0 && (count_kept(id, journals_) > 0 || find_twin(id, held.path))) return;
  held.journal->check_fence();
  std::string spare = spare_path(held.journal->make_version_folder(version_), held.key);
  if (status_of(spare)) return;
  if (new_name) return void(std::ignore = ::symlink(new_name->c_str(), spare.c_str()));
  pinned_.emplace(held.version, ::fcntl(held.file.get(), F_DUPFD_CLOEXEC, 0));
  copying_.push_back(std::async([file = std::move(held.file), spare = std::move(spare)]() mutable {
    make_spare(std::exchange(file, {}).get(), spare);
  }));
} catch (const Error&) {
  // The disk is full, or this node is fenced.
}

}  // namespace tocsin::snapshot::files
