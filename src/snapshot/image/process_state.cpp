#include "snapshot/image/process_state.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "snapshot/image/image.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::image {
namespace {

SignalSet read_signals(const char* path, std::string_view key) {
  return read_field(path, key, 16).value_or(0) & ~set_of(park_signal);
}

}  // namespace

MaybeObstacle ProcessState::save(Thread* threads) {
  for (int signal = 1; signal <= signal_count; ++signal) actions_[signal - 1] = action_of(signal);
  for (std::size_t resource = 0; resource < limits_.size(); ++resource) {
    system_call(SYS_prlimit64, 0, resource, 0, &limits_[resource]);
  }
  creation_mask_ = ::umask(0);
  ::umask(creation_mask_);

  // A timer that expires meanwhile must show as a pending signal or as still running, not as both.
  for (bool has_changed = true; has_changed;) {
    if (auto obstacle = timers_.save()) return obstacle;
    const auto update = [&](SignalSet& saved, SignalSet pending) {
      has_changed |= std::exchange(saved, pending) != pending;
    };
    has_changed = false;
    update(pending_signals_, read_signals("/proc/self/status", "ShdPnd:"));
    for (Thread* thread = threads; thread != nullptr; thread = thread->next) {
      const ShortText path("/proc/self/task/{}/status", thread->saved_id);
      update(thread->pending_signals, read_signals(path.c_str(), "SigPnd:"));
    }
  }
  timers_.drop_helper_signals(threads);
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

  const Descriptor file(::open("/proc/self/auxv", O_RDONLY | O_CLOEXEC));
  const ssize_t size = ::read(file.get(), auxiliary_vector_.data(), sizeof auxiliary_vector_);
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
}

void ProcessState::restore_timers_and_signals(const Thread* threads) const {
  for (int signal = 1; signal <= signal_count; ++signal) {
    if ((pending_signals_ & set_of(signal)) != 0) system_call(SYS_kill, real_pid(), signal);
  }
  timers_.restore(threads);
}

}  // namespace tocsin::image
