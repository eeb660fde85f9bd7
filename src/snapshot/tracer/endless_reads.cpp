#include "snapshot/tracer/endless_reads.hpp"

#include <fcntl.h>
#include <sys/syscall.h>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/long_reads.hpp"
#include "snapshot/tracer/signal_reads.hpp"

namespace tocsin::snapshot::files {
namespace {

using enum AddedFilters::Verdict;

// Ample for `fopen`, `fread` and `fclose`, and for the other threads to go back to sleep.
constexpr int stepped_calls_max = 256;

bool is_endless(const std::string& file) {
  return image::is_name_of_endless_device(file.starts_with("/proc/") ? read_link(file).value_or("")
                                                                     : file);
}

AddedFilters::Verdict judge(int descriptor, const user_regs_struct& call) {
  static const std::uint64_t size_max = image::whole_read_size_max();
  if (static_cast<int>(call.rdi) != descriptor) return unrelated;
  switch (call.orig_rax) {
    case SYS_close:
      return ends_need;
    case SYS_read:
    case SYS_pread64:
      return call.rdx > size_max ? needs_filter : unrelated;
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
      return needs_filter;
    default:
      return duplicates(call) ? needs_filter : unrelated;
  }
}

}  // namespace

bool EndlessReads::on_open(pid_t thread, const change::Open& open) {
  if ((open.flags & O_ACCMODE) == O_WRONLY || !is_endless(open.file)) return false;
  openers_.insert(thread);
  return true;
}

void EndlessReads::on_returned(pid_t thread, const user_regs_struct& call) {
  const auto made = static_cast<int>(call.rax);
  const bool has_opened = openers_.erase(thread) > 0;
  if (made < 0 || !(has_opened || duplicates(call)) ||
      !is_endless(Tracee(thread, {}).descriptor(made)))
    return;
  const image::LongReadFilter code = image::long_read_filter(made);
  filters_.add(process_of(thread),
               {made, {code.begin(), code.end()}, std::bind_front(judge, made), stepped_calls_max});
}

}  // namespace tocsin::snapshot::files
