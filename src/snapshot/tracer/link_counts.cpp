#include "snapshot/tracer/link_counts.hpp"

#include <fcntl.h>
#include <linux/seccomp.h>

#include <ranges>

#include "snapshot/family/stopped_call.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/tracee.hpp"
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
  static const uid_t user = ::geteuid();
  if (user == 0 || !journals_.has_other_hosts()) return false;
  const Status status = cached_status_of(open.file).value_or(Status());
  if (!status.is_regular() || status.attributes.owner == user) return false;
  // A restore opens each file by way of /proc.
  const std::string path =
      open.file.starts_with("/proc/") ? read_link(open.file).value_or(open.file) : open.file;
  if (journals_.is_ignored(path) || caching_of(path, status.id.device) == Caching::nfs ||
      ::access(parent_of(path).c_str(), W_OK) != 0)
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
  if (!held_.contains(status.id) && !read_link(file).value_or("").ends_with(image::deleted_suffix))
    return false;
  callers_.insert(thread);
  return true;
}

void LinkCounts::on_returned(pid_t thread, const user_regs_struct& call) {
  if (callers_.erase(thread) == 0) return;
  const std::string link = Tracee(thread, {}).descriptor(static_cast<int>(call.rdi));
  const Descriptor file(::open(link.c_str(), O_PATH | O_CLOEXEC));
  journals_.open_listed();
  // The journals' links come and go meanwhile, so they are counted between two equal totals.
  std::optional<Status> status = status_of(file.get());
  std::uint64_t kept = 0;
  for (std::uint64_t total = UINT64_MAX;
       status && std::exchange(total, status->links) != status->links;
       status = status_of(file.get()))
    kept = count_kept(status->id, journals_);
  if (!status) return;
  const std::uint64_t links = status->links - std::min<std::uint64_t>(kept, status->links);
  edit_returned_status(thread, call, [&](auto& result) {
    if constexpr (requires { result.st_nlink; }) {
      if (result.st_ino == status->id.inode) result.st_nlink = links;
    } else if (result.stx_ino == status->id.inode) {
      result.stx_nlink = links;
    }
    return true;
  });
}

}  // namespace tocsin::snapshot::files
