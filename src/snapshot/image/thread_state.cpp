#include "snapshot/image/thread_state.hpp"

#include <asm/prctl.h>
#include <dlfcn.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>

namespace tocsin::image {
namespace {

// Since version 2.35, the C library registers each thread for restartable sequences (rseq).
constexpr long rseq_number = 334;
constexpr std::uint32_t rseq_signature = 0x5305'3053;
constexpr int rseq_unregister = 1;
std::ptrdiff_t rseq_offset = 0;  // From the thread pointer.
unsigned rseq_size = 0;          // Zero if it registers nothing.

// The kernel keeps the number of the thread's core there. It is negative while none does.
std::int32_t& rseq_core(std::uint64_t thread_pointer) {
  return reinterpret_cast<std::int32_t*>(thread_pointer + rseq_offset)[1];
}

long call_rseq(std::uint64_t thread_pointer, int flags) {
  return system_call(rseq_number, thread_pointer + rseq_offset, rseq_size, flags, rseq_signature);
}

}  // namespace

std::uint64_t own_thread_pointer() {
  std::uint64_t pointer = 0;
  system_call(SYS_arch_prctl, ARCH_GET_FS, &pointer);
  return pointer;
}

void locate_rseq() {
  const auto* offset = static_cast<const std::ptrdiff_t*>(::dlsym(RTLD_DEFAULT, "__rseq_offset"));
  const auto* size = static_cast<const unsigned*>(::dlsym(RTLD_DEFAULT, "__rseq_size"));
  ::dlerror();
  if (offset == nullptr || size == nullptr || *size == 0) return;
  rseq_offset = *offset;
  rseq_size = std::max(*size, 32U);  // It may report less than the least that can be registered.
}

void detach_thread_storage() {
  const std::uint64_t pointer = own_thread_pointer();
  if (rseq_size > 0 && rseq_core(pointer) >= 0) {
    require_success(call_rseq(pointer, rseq_unregister), "unregister restartable sequences");
  }
  system_call(SYS_set_robust_list, 0, sizeof(robust_list_head));
  system_call(SYS_set_tid_address, 0);
}

Range Thread::rseq_pages() const {
  return Range::of(reinterpret_cast<void*>(thread_pointer + rseq_offset), rseq_size);
}

void Thread::save() {
  saved_id = static_cast<pid_t>(system_call(SYS_gettid));
  thread_pointer = own_thread_pointer();
  has_rseq = rseq_size > 0 && rseq_core(thread_pointer) >= 0;
  std::size_t size = 0;
  system_call(SYS_prctl, PR_GET_TID_ADDRESS, &id_address);
  system_call(SYS_get_robust_list, 0, &robust_list, &size);
  system_call(SYS_sigaltstack, 0, &signal_stack);
  system_call(SYS_prctl, PR_GET_NAME, name.data());
  system_call(SYS_prctl, PR_GET_PDEATHSIG, &death_signal);
  system_call(SYS_sched_getaffinity, 0, sizeof cores, &cores);
  system_call(SYS_get_mempolicy, &memory_policy, memory_nodes.data(), 8 * sizeof memory_nodes, 0,
              0);
  nice = 20 - static_cast<int>(system_call(SYS_getpriority, PRIO_PROCESS, 0));
  processor_time = ProcessorTime::of_thread();
  settings.save();
}

void Thread::restore(bool keeps_cores) {
  system_call(SYS_set_tid_address, id_address);
  system_call(SYS_set_robust_list, robust_list, sizeof *robust_list);
  if (has_rseq && call_rseq(thread_pointer, 0) < 0) rseq_core(thread_pointer) = -2;
  signal_stack.ss_flags &= ~SS_ONSTACK;
  system_call(SYS_sigaltstack, &signal_stack, 0);
  system_call(SYS_prctl, PR_SET_NAME, name.data());
  if (death_signal != 0) system_call(SYS_prctl, PR_SET_PDEATHSIG, death_signal);
  if (keeps_cores) system_call(SYS_sched_setaffinity, 0, sizeof cores, &cores);
  if (keeps_cores && memory_policy != 0) {
    system_call(SYS_set_mempolicy, memory_policy, memory_nodes.data(), 8 * sizeof memory_nodes);
  }
  system_call(SYS_setpriority, PRIO_PROCESS, 0, nice);
  settings.restore();
}

}  // namespace tocsin::image
