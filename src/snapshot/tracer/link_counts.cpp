#include "snapshot/tracer/link_counts.hpp"

#include <fcntl.h>
#include <linux/seccomp.h>

#include <ranges>

#include "snapshot/family/stopped_call.hpp"
#include "snapshot/files/journal/pieces.hpp"
#include "snapshot/files/recording/moved_files.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/exempt_paths.hpp"
#include "snapshot/image/hidden_links.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/tracer/change_times.hpp"
#include "snapshot/tracer/filter.hpp"

namespace tocsin::snapshot::files {
namespace {

AddedFilters::Need need_of_filter() {
  using enum AddedFilters::Verdict;
  return {AddedFilters::link_counts_key, open_status_filter(), [](const user_regs_struct& call) {
            return is_status_call(call) ? needs_filter : unrelated;
          }};
}

// No copy can stand for such a file.
bool is_others(const Status& status) {
  return ::geteuid() != 0 && status.attributes.owner != ::geteuid();
}

bool has_lost_name(const std::string& link) {
  return read_link(link).value_or("").ends_with(image::deleted_suffix);
}

}  // namespace

void LinkCounts::watch_holders(const std::set<pid_t>& processes) {
  std::set<FileId> linked;
  for (Journal& journal : journals_.opened() | std::views::values)
    linked.merge(journal.take_linked());
  if (linked.empty()) return;
  for (const pid_t process : processes) {
    for (const std::string& link : descriptors_of(process)) {
      const FileId id = cached_status_of(link).value_or(Status()).id;
      if (!linked.contains(id)) continue;
      held_.insert(id);
      filters_.add(process, need_of_filter());
    }
  }
}

bool LinkCounts::on_open(pid_t thread, const change::Open& open) {
  if (!journals_.has_other_hosts()) return false;
  // A restore opens each file by way of /proc.
  const std::string path =
      open.file.starts_with("/proc/") ? read_link(open.file).value_or(open.file) : open.file;
  const std::optional<Status> found = cached_status_of(open.file);
  if (found ? !found->is_regular() : (open.flags & O_CREAT) == 0) return false;
  const Status status = found ? *found : cached_status_of(parent_of(path)).value_or(Status());
  const bool may_be_linked = ignores_paths_ || (found && is_others(*found)) ||
                             caching_of(parent_of(path), status.id.device) != Caching::none;
  if (!may_be_linked || ((!found || found->links == 1) && journals_.is_ignored(path)) ||
      image::is_system_file(path) || ::access(parent_of(path).c_str(), W_OK) != 0)
    return false;
  const pid_t process = process_of(thread);
  if (filters_.has(process, AddedFilters::link_counts_key)) return false;
  filters_.add_at_trap(process, thread, need_of_filter());
  return true;
}

// A checkpoint needs the true count.
bool LinkCounts::on_call(pid_t thread, const user_regs_struct& call) {
  if (call.r9 != image::translated_status_mark && family::is_raw(thread, call)) return false;
  const std::string file = Tracee(thread, {}).descriptor(static_cast<int>(call.rdi));
  const Status status = cached_status_of(file).value_or(Status());
  if (!status.is_regular() || status.links == 0) return false;
  if (!held_.contains(status.id) && status.links == 1 && !has_lost_name(file) &&
      !(journals_.has_other_hosts() && caching_of(file, status.id.device) != Caching::none))
    return false;
  callers_.insert(thread);
  return true;
}

// A link moves the ctime, by the server's clock. A look-up on FUSE could make the next `fstat`
// fail.
bool LinkCounts::may_be_linked_elsewhere(const std::string& link, const Status& status) const {
  if (status.links > 1 || may_reach_another(link)) return true;
  const bool is_copied = status.stamp.size <= small_file_size_max && !is_others(status);
  if ((is_copied && !ignores_paths_) || status.changed_ns < started_ns_ - 1min / 1ns) return false;
  drop_outdated_name(last_name_of(link));
  return status_of(last_name_of(link)).value_or(Status()).id != status.id;
}

void LinkCounts::on_returned(pid_t thread, const user_regs_struct& call) {
  if (callers_.erase(thread) == 0) return;
  const std::string link = Tracee(thread, {}).descriptor(static_cast<int>(call.rdi));
  const Status seen = cached_status_of(link).value_or(Status());
  if (!held_.contains(seen.id) && !has_lost_name(link) && !may_be_linked_elsewhere(link, seen))
    return;
  const Descriptor file(::open(link.c_str(), O_PATH | O_CLOEXEC));
  journals_.open_listed();
  // The journals' links come and go meanwhile, so they are counted between two equal totals.
  // FUSE may fail to tell of a file whose name has gone.
  Status status = seen;
  std::uint64_t kept = 0;
  for (std::uint64_t total = UINT64_MAX; std::exchange(total, status.links) != status.links;
       status = status_of(file.get()).value_or(status))
    kept = count_kept(status.id, journals_);
  const std::uint64_t links = status.links - std::min<std::uint64_t>(kept, status.links);
  edit_returned_status(thread, call, [&](auto& result) {
    if constexpr (requires { result.st_nlink; }) {
      if (result.st_ino == status.id.inode) result.st_nlink = links;
    } else if (result.stx_ino == status.id.inode) {
      result.stx_nlink = links;
    }
    return true;
  });
}

}  // namespace tocsin::snapshot::files
