#include "snapshot/tracer/answered_lookups.hpp"

#include <dirent.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "snapshot/family/remote.hpp"
#include "snapshot/family/stopped_call.hpp"
#include "snapshot/files/recording/staged_view.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/hidden_links.hpp"
#include "snapshot/image/tracer_hooks.hpp"
#include "snapshot/tracer/change_times.hpp"
#include "snapshot/tracer/filter.hpp"
#include "snapshot/tracer/ordered_listings.hpp"
#include "snapshot/tracer/stops.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr int block_size = 4096;

statx_timestamp time_from(std::int64_t time_ns) {
  const std::chrono::nanoseconds time(time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), static_cast<std::uint32_t>((time - seconds).count())};
}

struct statx extended_from(const Status& status) {
  struct statx out {};
  out.stx_mask = STATX_BASIC_STATS;
  out.stx_blksize = block_size;
  out.stx_nlink = status.links;
  out.stx_uid = status.attributes.owner;
  out.stx_gid = status.attributes.group;
  out.stx_mode = static_cast<std::uint16_t>(status.attributes.mode);
  out.stx_ino = status.id.inode;
  out.stx_size = status.stamp.size;
  out.stx_blocks = (status.stamp.size + block_size - 1) / block_size * (block_size / S_BLKSIZE);
  out.stx_atime = out.stx_mtime = time_from(status.stamp.modified_ns);
  out.stx_ctime = time_from(status.changed_ns);
  out.stx_dev_major = major(status.id.device);
  out.stx_dev_minor = minor(status.id.device);
  return out;
}

struct stat plain_from(const struct statx& status) {
  struct stat out {};
  out.st_dev = makedev(status.stx_dev_major, status.stx_dev_minor);
  out.st_ino = status.stx_ino;
  out.st_nlink = status.stx_nlink;
  out.st_mode = status.stx_mode;
  out.st_uid = status.stx_uid;
  out.st_gid = status.stx_gid;
  out.st_size = static_cast<off_t>(status.stx_size);
  out.st_blksize = status.stx_blksize;
  out.st_blocks = static_cast<blkcnt_t>(status.stx_blocks);
  out.st_atim = out.st_mtim = {status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec};
  out.st_ctim = {status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec};
  return out;
}

long answer_with_status(pid_t thread, const user_regs_struct& call, const Status& status) {
  const auto put = [&](std::uint64_t address, const auto& value) {
    return family::write_remote(thread, address, &value, sizeof value) ? 0 : -EFAULT;
  };
  switch (call.orig_rax) {
    case SYS_statx:
      return put(call.r8, extended_from(status));
    case SYS_newfstatat:
      return put(call.rdx, plain_from(extended_from(status)));
    case SYS_stat:
    case SYS_lstat:
    case SYS_fstat:
      return put(call.rsi, plain_from(extended_from(status)));
    default:
      const auto wanted = static_cast<int>(call.orig_rax == SYS_access ? call.rsi : call.rdx);
      return is_allowed(status.attributes, wanted) ? 0 : -EACCES;
  }
}

long answer_with_text(pid_t thread, const user_regs_struct& call, const std::string& text) {
  const bool has_folder = call.orig_rax == SYS_readlinkat;
  const auto room = static_cast<int>(has_folder ? call.r10 : call.rdx);
  if (room <= 0) return -EINVAL;
  const std::size_t size = std::min(text.size(), static_cast<std::size_t>(room));
  return family::write_remote(thread, has_folder ? call.rdx : call.rsi, text.data(), size)
             ? static_cast<long>(size)
             : -EFAULT;
}

// A restored process makes such a call again, and puts its old inode numbers in the result. So it
// is that second call which gets the answer.
bool is_yet_to_be_translated(pid_t thread, const user_regs_struct& call) {
  return is_status_call(call) && !family::is_raw(thread, call) &&
         image::translates_its_calls(thread);
}

}  // namespace

bool needs_true_answer(const Lookup& lookup, const user_regs_struct& call) {
  return lookup.kind == Lookup::Kind::examines && call.r9 != image::translated_status_mark &&
         family::is_raw(lookup.thread, call);
}

std::optional<AddedFilters::Need> filter_for_answer(pid_t thread, const user_regs_struct& call,
                                                    const LookupAnswer& answer) {
  if (answer.watches_mappings)
    return AddedFilters::Need{AddedFilters::private_mapping_key, private_mapping_filter()};
  if (!answer.status || !is_yet_to_be_translated(thread, call)) return std::nullopt;
  return AddedFilters::Need{AddedFilters::translated_status_key, translated_status_filter()};
}

std::optional<long> give_answer(pid_t thread, const user_regs_struct& call,
                                const LookupAnswer& answer) {
  if (answer.status && is_yet_to_be_translated(thread, call)) return std::nullopt;
  if (answer.status) return answer_with_status(thread, call, *answer.status);
  return answer.link_text ? answer_with_text(thread, call, *answer.link_text) : answer.result;
}

void ListingAdditions::begin(pid_t thread, const std::string& folder,
                             std::vector<AddedEntry> entries) {
  if (!entries.empty()) {
    listings_[folder][process_of(thread)] = {std::move(entries)};
  } else if (const auto found = listings_.find(folder); found != listings_.end()) {
    found->second.erase(process_of(thread));
  }
}

bool ListingAdditions::has(pid_t thread, const std::string& path) const {
  if (listings_.empty()) return false;
  const auto found = listings_.find(parent_of(path));
  return found != listings_.end() && std::ranges::any_of(found->second, [&](const auto& each) {
           return std::ranges::binary_search(each.second.entries, path, {}, &AddedEntry::path) &&
                  each.first == process_of(thread);
         });
}

void ListingAdditions::on_returned(pid_t thread) {
  std::optional<user_regs_struct> call = listings_.empty() ? std::nullopt : registers_of(thread);
  if (!call || call->rax != 0) return;
  const std::string descriptor = Tracee(thread, {}).descriptor(static_cast<int>(call->rdi));
  const auto folder = listings_.find(read_link(descriptor).value_or(""));
  if (folder == listings_.end()) return;
  const auto found = folder->second.find(process_of(thread));
  if (found == folder->second.end()) return;
  std::string entries;
  for (auto& [added, index] = found->second; index < added.size(); ++index) {
    const auto& [path, inode, mode] = added[index];
    const std::string next = encode_entry(
        {path.substr(path.rfind('/') + 1), inode, static_cast<unsigned char>(IFTODT(mode))},
        INT64_MAX);
    if (entries.size() + next.size() > static_cast<unsigned>(call->rdx)) break;
    entries += next;
  }
  if (entries.empty()) folder->second.erase(found);
  if (folder->second.empty()) listings_.erase(folder);
  if (!family::write_remote(thread, call->rsi, entries.data(), entries.size())) return;
  call->rax = entries.size();
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &*call);
}

}  // namespace tocsin::snapshot::files
