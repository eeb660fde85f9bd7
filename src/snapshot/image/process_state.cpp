#include "snapshot/image/process_state.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "snapshot/image/host.hpp"
#include "snapshot/image/old_pids.hpp"
#include "snapshot/image/pending_signals.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/range.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

// Enough for the one-shot timers that expire meanwhile. A fast periodic one may lose a tick.
constexpr int signal_rounds_max = 8;

constexpr int get_register_permissions = 0x1022;  // ARCH_GET_XCOMP_PERM.
constexpr int request_register_set = 0x1023;      // ARCH_REQ_XCOMP_PERM.

// Commands of membarrier(2). The one that registers for each is the next bit.
constexpr int global_barrier = 1 << 1;
constexpr auto private_barriers = std::to_array({1 << 3, 1 << 5, 1 << 7});
constexpr int get_barrier_registrations = 1 << 9;

// The flags that mlockall(2) has left for new mappings. The kernel discards no page that is locked.
int future_locking() {
  void* page =
      raw::mmap(nullptr, page_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return 0;
  unsigned char is_present = 0;
  system_call(SYS_mincore, page, page_size, &is_present);
  const bool is_locked = system_call(SYS_madvise, page, page_size, MADV_DONTNEED) == -EINVAL;
  raw::munmap(page, page_size);
  return is_locked ? MCL_FUTURE | (is_present != 0 ? 0 : MCL_ONFAULT) : 0;
}

// Before Linux 6.3 only a try tells, which for the global barrier always succeeds.
long barrier_registrations() {
  long registrations = system_call(SYS_membarrier, get_barrier_registrations, 0);
  if (registrations >= 0) return registrations;
  registrations = global_barrier << 1;
  for (const int command : private_barriers) {
    if (system_call(SYS_membarrier, command, 0) == 0) registrations |= command << 1;
  }
  return registrations;
}

}  // namespace

MaybeObstacle ProcessState::save(Thread& saver) {
  for (int signal = 1; signal <= signal_count; ++signal) actions_[signal - 1] = action_of(signal);
  for (std::size_t resource = 0; resource < limits_.size(); ++resource) {
    system_call(SYS_prlimit64, 0, resource, 0, &limits_[resource]);
  }
  save_known_pid();
  save_processor_time();
  future_locking_ = future_locking();
  barrier_registrations_ = barrier_registrations();
  system_call(SYS_prctl, PR_GET_CHILD_SUBREAPER, &is_subreaper_);
  creation_mask_ = ::umask(0);
  ::umask(creation_mask_);

  system_call(SYS_arch_prctl, get_register_permissions, &permitted_register_sets_);

  // A timer that expires meanwhile must show as a signal or as still running, and not as both.
  for (int round = 1;; ++round) {
    if (auto obstacle = timers_.save()) return obstacle;
    if (round == signal_rounds_max || !hold_all_signals(saver)) break;
  }
  return save_layout();
}

MaybeObstacle ProcessState::save_layout() {
  LineReader lines("/proc/self/stat");
  std::string_view line;
  while (const auto next = lines.next()) {  // The process's name may hold a line break.
    line = *next;
    if (line.size() > 32) break;
  }
  if (line.empty()) return cannot("read /proc/self/stat");
  line.remove_prefix(line.rfind(')') + 4);
  std::array<std::uint64_t, 52> fields{};  // Numbered as in proc(5).
  for (std::size_t index = 4; index < fields.size(); ++index) fields[index] = take_number(line);

  const raw::File file(raw::open("/proc/self/auxv", O_RDONLY | O_CLOEXEC));
  const ssize_t size = raw::read(file.get(), auxiliary_vector_.data(), sizeof auxiliary_vector_);
  layout_ = {.start_code = fields[26],
             .end_code = fields[27],
             .start_data = fields[45],
             .end_data = fields[46],
             .start_brk = fields[47],
             .brk = static_cast<std::uint64_t>(system_call(SYS_brk, 0)),
             .start_stack = fields[28],
             .arg_start = fields[48],
             .arg_end = fields[49],
             .env_start = fields[50],
             .env_end = fields[51],
             .auxv = auxiliary_vector_.data(),
             .auxv_size = static_cast<std::uint32_t>(std::max<ssize_t>(size, 0)),
             .exe_fd = UINT32_MAX};
  return std::nullopt;
}

void ProcessState::restore_settings() {
  const auto set_layout = [&] {
    return system_call(SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, &layout_, sizeof layout_, 0);
  };
  if (set_layout() < 0) {
    layout_.auxv_size = 0;  // An older kernel has less room for it.
    require_success(set_layout(), "set the bounds of the heap");
  }
  for (int signal = 1; signal <= signal_count; ++signal) set_action(signal, actions_[signal - 1]);
  for (std::size_t resource = 0; resource < limits_.size(); ++resource) {
    rlimit allowed{};
    system_call(SYS_prlimit64, 0, resource, 0, &allowed);
    const rlimit limit{std::min(limits_[resource].rlim_cur, allowed.rlim_max),
                       std::min(limits_[resource].rlim_max, allowed.rlim_max)};
    system_call(SYS_prlimit64, 0, resource, &limit, 0);
  }
  ::umask(creation_mask_);
  system_call(SYS_prctl, PR_SET_CHILD_SUBREAPER, is_subreaper_);
  if (future_locking_ != 0) system_call(SYS_mlockall, future_locking_);
  for (long rest = barrier_registrations_; rest != 0; rest &= rest - 1) {
    system_call(SYS_membarrier, rest & -rest, 0);
  }
  if ((permitted_register_sets_ >> amx_register_set & 1) != 0) {
    system_call(SYS_arch_prctl, request_register_set, amx_register_set);
  }
}

}  // namespace tocsin::image
