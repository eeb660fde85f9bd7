#include "snapshot/tracer/inherited_offsets.hpp"

#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "snapshot/family/remote.hpp"
#include "snapshot/tracer/signal_reads.hpp"

namespace tocsin::snapshot::files {
namespace {

using image::never_used;
using image::Parting;

// The descriptors whose offsets a call moves, or -1.
struct Moved {
  int by_reading = -1;  // Or by seeking.
  int by_writing = -1;
};

Moved moved_by(const user_regs_struct& call) {
  const auto unless = [](bool stays, std::uint64_t descriptor) {
    return stays ? -1 : static_cast<int>(descriptor);
  };
  switch (call.orig_rax) {
    case SYS_read:
    case SYS_readv:
      return {unless(false, call.rdi)};
    case SYS_preadv2:
      return {unless(call.r10 != UINT64_MAX, call.rdi)};
    case SYS_lseek: {
      // A save makes both of these. The second always fails (image/true_name.cpp).
      const auto distance = static_cast<off_t>(call.rsi);
      const bool only_asks = distance == 0 && static_cast<int>(call.rdx) == SEEK_CUR;
      return {unless(only_asks || distance == -INT64_MAX, call.rdi)};
    }
    case SYS_write:
    case SYS_writev:
      return {.by_writing = unless(false, call.rdi)};
    case SYS_pwritev2:
      return {.by_writing = unless(call.r10 != UINT64_MAX, call.rdi)};
    case SYS_sendfile:
      return {unless(call.rdx != 0, call.rsi), unless(false, call.rdi)};
    case SYS_splice:
    case SYS_copy_file_range:
      return {unless(call.rsi != 0, call.rdi), unless(call.r10 != 0, call.rdx)};
    default:
      return {};
  }
}

// The descriptor that a call takes bytes from, or -1.
int read_by(const user_regs_struct& call) {
  switch (call.orig_rax) {
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
    case SYS_splice:
    case SYS_copy_file_range:
      return static_cast<int>(call.rdi);
    case SYS_sendfile:
      return static_cast<int>(call.rsi);
    case SYS_mmap:
      return static_cast<int>(call.r8);
    default:
      return -1;
  }
}

std::string link_of(pid_t thread, int descriptor) {
  return fmt::format("/proc/{}/fd/{}", thread, descriptor);
}

std::optional<FileId> file_of(pid_t thread, int descriptor) {
  try {
    const std::optional<Status> status = cached_status_of(link_of(thread, descriptor));
    return status ? std::optional(status->id) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;  // As for a process that hides its descriptors, which may still read.
  }
}

}  // namespace

InheritedOffsets::Match InheritedOffsets::find(pid_t thread, int descriptor) const {
  Match match;
  if (descriptor < 0) return match;
  bool can_compare = true;
  for (OffsetTable::Entry& entry : table_.entries()) {
    const long order =
        ::syscall(SYS_kcmp, thread, ::getppid(), KCMP_FILE, descriptor, entry.descriptor);
    if (order == 0) return {{&entry}};
    if (order < 0) can_compare = false;
  }
  if (can_compare && adopted_.empty()) return match;
  const std::optional<FileId> file = file_of(thread, descriptor);
  for (OffsetTable::Entry& entry : table_.entries()) {
    if (!can_compare && entry.file == file) match.entries.push_back(&entry);
  }
  if (file && adopted_.contains(*file)) match.adopted = file;
  return match;
}

void InheritedOffsets::on_call(pid_t thread, const user_regs_struct& call) {
  const Moved moved = moved_by(call);
  note_use(thread, moved.by_reading);
  writers_.erase(thread);
  if (note_use(thread, moved.by_writing)) writers_.insert(thread);
}

std::optional<std::string> InheritedOffsets::file_first_read_by(pid_t thread,
                                                                const user_regs_struct& call) {
  const int descriptor = read_by(call);
  if (!find(thread, descriptor)) return std::nullopt;
  const std::optional<std::string> path = read_link(link_of(thread, descriptor));
  return path && read_by_[thread].insert(*path).second ? path : std::nullopt;
}

bool InheritedOffsets::note_use(pid_t thread, int descriptor) {
  const Match match = find(thread, descriptor);
  Parting parting = match.adopted ? adopted_.at(*match.adopted).parting : Parting::none;
  for (const OffsetTable::Entry* entry : match.entries) {
    if (parted_.contains(entry)) parting = parted_.at(entry);
  }
  if (parting != Parting::none) {
    throw Error(
        image::explain_parted_offset(read_link(link_of(thread, descriptor)).value_or(""), parting));
  }
  const std::uint64_t stamp = match.entries.empty() ? never_used : table_.next_stamp();
  for (OffsetTable::Entry* entry : match.entries) entry->last_use = stamp;
  if (match.adopted) adopted_.at(*match.adopted).is_used = true;
  return static_cast<bool>(match);
}

int InheritedOffsets::copy_made_by(pid_t thread, const user_regs_struct& call) const {
  const auto copy = static_cast<int>(call.rax);
  return duplicates(call) && std::ranges::count(trapped_, copy) == 0 && find(thread, copy) ? copy
                                                                                           : -1;
}

void InheritedOffsets::answer_query(pid_t thread, std::uint64_t address) {
  auto query = family::read_remote<image::OffsetQuery>(thread, address);
  if (!query) return;
  if (query->is_restoring) return on_restoring(thread, *query);
  const Match match = find(thread, query->descriptor);
  if (match.entries.size() == 1) {
    query->last_use = match.entries.front()->newest_use();
    query->is_callers = !match.entries.front()->has_substitute;
  } else if (match.entries.empty() && match.adopted && !adopted_.at(*match.adopted).is_used) {
    query->last_use = never_used;
  }
  family::write_remote(thread, address, &*query, sizeof *query);
}

void InheritedOffsets::on_restoring(pid_t thread, const image::OffsetQuery& saved) {
  const Match match = find(thread, saved.descriptor);
  for (OffsetTable::Entry* entry : match.entries) {
    if (entry->last_use != never_used && entry->last_use != saved.last_use) entry->is_jobs = true;
    std::uint64_t unset = never_used;
    if (saved.last_use != never_used)
      entry->earlier_use.compare_exchange_strong(unset, table_.next_stamp());
    if (saved.parting != Parting::none) parted_[entry] = saved.parting;
  }
  const std::optional<FileId> file = file_of(thread, saved.descriptor);
  if (!match.entries.empty() || !file) return;
  adopted_[*file].is_used |= saved.last_use != never_used;
  if (saved.parting != Parting::none) adopted_[*file].parting = saved.parting;
}

void InheritedOffsets::on_ranks_gone() {
  parted_.clear();
  adopted_.clear();
}

// Whichever of several racing writes comes here last, its record covers them all.
std::optional<std::uint64_t> InheritedOffsets::begin_write(pid_t thread, std::uint64_t size) {
  if (writers_.erase(thread) == 0) return std::nullopt;
  size = std::min<std::uint64_t>(size, INT_MAX);  // No call writes more.
  under_way_[thread] = size;
  return table_.bytes_under_way().fetch_add(size);
}

void InheritedOffsets::end_write(pid_t thread) {
  writers_.erase(thread);
  if (const auto write = under_way_.extract(thread)) table_.bytes_under_way() -= write.mapped();
}

}  // namespace tocsin::snapshot::files
