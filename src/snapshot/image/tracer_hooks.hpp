// What the tracer of a process does for its images. Only a tracer can see which system call a
// signal interrupted, or divert one to the process's own code. These functions keep no state.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "snapshot/image/diversion.hpp"
#include "snapshot/image/old_ids.hpp"
#include "snapshot/image/old_pids.hpp"

namespace tocsin::image {

// Call it when `thread` is about to be given `signal`, and with 0 at each PTRACE_EVENT_STOP.
// `waited` is how long ago its call began, for one whose timeout the kernel does not count down.
// `copy_size` is that of its last copy_file_range, as short_transfer.hpp has it.
void on_signal_stop(pid_t thread, int signal, Duration waited = {}, std::uint64_t copy_size = 0);

// Call it too when `thread` is about to be given a signal. It shows the sender by its known pid.
// The C library ignores a cancellation whose sender is not getpid().
void show_known_sender(pid_t thread, const std::function<pid_t(pid_t)>& known_pid);

// Empty unless `thread` is of a restored process, or of a fork of one. `execve` removes it.
[[nodiscard]] std::optional<Mailbox> read_mailbox(pid_t thread);
[[nodiscard]] bool translates_its_calls(pid_t thread);
[[nodiscard]] std::vector<ThreadAlias> thread_aliases_of(pid_t thread);

// Call it at the start of timer_create. /proc does not say whose CLOCK_THREAD_CPUTIME_ID a timer
// counts, so this names the thread in the call.
void on_timer_created(pid_t thread, user_regs_struct registers);

// Set in the data of the seccomp stops that a restored process asks for. See diversion.hpp.
inline constexpr std::uint32_t divert_flag = 0x8000;

// Call it at each seccomp stop. True means that the call will not be made now, and that the thread
// should only be continued. If the call is made later, it stops again, with other filters' data.
[[nodiscard]] bool on_seccomp_stop(pid_t thread, std::uint64_t data);

}  // namespace tocsin::image
