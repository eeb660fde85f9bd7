#include "snapshot/tracer/descriptor_swaps.hpp"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>

#include "snapshot/files/tracee.hpp"
#include "snapshot/image/lookup_calls.hpp"
#include "snapshot/tracer/signal_reads.hpp"

namespace tocsin::snapshot::files {
namespace {

bool may_make_writable_descriptor(const user_regs_struct& call) {
  if (call.orig_rax == SYS_open) return (call.rsi & O_ACCMODE) != O_RDONLY;
  if (call.orig_rax == SYS_openat) return (call.rdx & O_ACCMODE) != O_RDONLY;
  return call.orig_rax == SYS_creat || call.orig_rax == image::openat2_number || duplicates(call);
}

bool is_closed(pid_t thread, int descriptor) {
  return !read_link(Tracee(thread, {}).descriptor(descriptor)) && errno == ENOENT;
}

bool are_siblings(pid_t first, pid_t second) {
  return Tracee(first, {}).is_thread_of(process_of(second));
}

// A write to a full pipe may sleep for ever. But a call that sleeps has already found its file.
bool is_asleep(pid_t thread) { return proc_field(thread, "status", "State").starts_with('S'); }

}  // namespace

int DescriptorSwaps::changed_by(const user_regs_struct& call) {
  switch (call.orig_rax) {
    case SYS_write:
    case SYS_pwrite64:
    case SYS_writev:
    case SYS_pwritev:
    case SYS_pwritev2:
    case SYS_sendfile:
    case SYS_fallocate:
    case SYS_ftruncate:
    case SYS_ioctl:
    case SYS_fchmod:
    case SYS_fchown:
    case SYS_utimensat:
    case SYS_fsetxattr:
    case SYS_fremovexattr:
      return static_cast<int>(call.rdi);
    case SYS_splice:
    case SYS_copy_file_range:
      return static_cast<int>(call.rdx);
    case SYS_mmap:
      return static_cast<int>(call.r8);
    default:
      return -1;
  }
}

bool DescriptorSwaps::admits(pid_t thread, const user_regs_struct& call) {
  forget(thread);
  bool must_wait = false;
  if (call.orig_rax == SYS_dup2 || call.orig_rax == SYS_dup3) {
    const int descriptor = swappers_[thread] = static_cast<int>(call.rsi);
    must_wait = is_in_use(thread, descriptor);
  } else if (const int descriptor = changed_by(call); descriptor >= 0) {
    must_wait = is_being_swapped(thread, descriptor);
    if (!must_wait) users_[thread] = descriptor;
  } else if (may_make_writable_descriptor(call)) {
    must_wait = is_closed_one_in_use(thread);
  }
  if (must_wait) held_.insert(thread);
  return !must_wait;
}

bool DescriptorSwaps::is_in_use(pid_t thread, int descriptor) {
  if (!grants_.is_empty() && !grants_.revoke_descriptor(process_of(thread), descriptor))
    return true;
  return std::ranges::any_of(users_, [&](const auto& user) {
    return user.second == descriptor && are_siblings(user.first, thread) && !is_asleep(user.first);
  });
}

bool DescriptorSwaps::is_closed_one_in_use(pid_t thread) {
  std::set<int> used = grants_.descriptors_of(thread);
  for (const auto& [user, descriptor] : users_) used.insert(descriptor);
  return std::ranges::any_of(
      used, [&](int each) { return is_closed(thread, each) && is_in_use(thread, each); });
}

bool DescriptorSwaps::uses_closed_descriptor(pid_t thread, const user_regs_struct& call) {
  constexpr auto writes = std::to_array<long>({SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev,
                                               SYS_pwritev2, SYS_sendfile, SYS_splice,
                                               SYS_copy_file_range, SYS_fallocate, SYS_ftruncate});
  return std::ranges::count(writes, static_cast<long>(call.orig_rax)) > 0 &&
         changed_by(call) >= 0 && is_closed(thread, changed_by(call));
}

bool DescriptorSwaps::is_being_swapped(pid_t thread, int descriptor) const {
  return std::ranges::any_of(swappers_, [&](const auto& swapper) {
    return swapper.second == descriptor && are_siblings(swapper.first, thread);
  });
}

void DescriptorSwaps::forget(pid_t thread) {
  users_.erase(thread);
  swappers_.erase(thread);
  held_.erase(thread);
}

}  // namespace tocsin::snapshot::files
