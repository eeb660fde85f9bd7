#include "snapshot/tracer/families/abandoned_mutexes.hpp"

#include "base/robust_list.hpp"
#include "snapshot/family/remote.hpp"
#include "snapshot/image/id_query.hpp"
#include "snapshot/tracer/writer_syncs.hpp"

namespace tocsin::snapshot::family {

long trace_options() {
  return PTRACE_O_TRACESECCOMP | PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK |
         PTRACE_O_TRACEVFORK | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL |
         (files::WriterSyncs::are_needed() ? PTRACE_O_TRACEEXIT : 0);
}

void set_exit_stops(pid_t thread, bool are_wanted) {
  ::ptrace(PTRACE_SETOPTIONS, thread, nullptr,
           trace_options() | (are_wanted ? PTRACE_O_TRACEEXIT : 0));
}

void put_real_id_in_abandoned_mutexes(pid_t thread, pid_t known_id) {
  std::uint64_t head = 0;
  std::size_t size = 0;
  if (::syscall(SYS_get_robust_list, thread, &head, &size) < 0 || head == 0) return;
  const auto read_word = [&](std::uint64_t address) {
    return read_remote<std::uint64_t>(thread, address).value_or(0);
  };
  const auto mend = [&](std::uint64_t lock) {
    const auto owner =
        static_cast<pid_t>(read_remote<std::uint32_t>(thread, lock).value_or(0) & FUTEX_TID_MASK);
    if (owner == thread || (owner != known_id && owner % image::id_limit != thread)) return;
    // This write is not atomic, so it always has the flag that a waiter may be setting meanwhile.
    const std::uint32_t word = static_cast<std::uint32_t>(thread) | FUTEX_WAITERS;
    write_remote(thread, lock, &word, sizeof word);
  };
  for_each_robust_lock(head, read_word, mend);
  // The thread was in the middle of locking or unlocking this one.
  if (const std::uint64_t entry = read_word(head + offsetof(robust_list_head, list_op_pending)))
    mend((entry & ~std::uint64_t{1}) + read_word(head + offsetof(robust_list_head, futex_offset)));
}

}  // namespace tocsin::snapshot::family
