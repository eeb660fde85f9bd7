#include "snapshot/tracer/stack_sampling.hpp"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <future>
#include <iterator>
#include <map>
#include <string>
#include <thread>

#include "base/interrupted_call.hpp"
#include "base/thread_id.hpp"
#include "base/time.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/tracer/transfer_completion.hpp"
#include "snapshot/tracer/woken_calls.hpp"

namespace tocsin::snapshot {
namespace {

constexpr std::size_t top_size = 8 << 10;
constexpr Duration stop_patience = 200ms;

// The kernel goes on with these after a stop. Others, such as epoll_wait and write, return early.
constexpr std::array restarted_calls{
    SYS_futex,  SYS_nanosleep, SYS_clock_nanosleep, SYS_poll,  SYS_ppoll,
    SYS_select, SYS_pselect6,  SYS_pause,           SYS_wait4, SYS_waitid,
    SYS_flock,  SYS_fcntl,     SYS_restart_syscall};

// "running", or a call's number and arguments, the stack pointer and the instruction pointer. The
// number is -1 for a thread that is blocked outside any call.
std::vector<std::string> read_call(int pid) {
  std::ifstream file(fmt::format("/proc/{}/syscall", pid));
  return {std::istream_iterator<std::string>(file), {}};
}

bool may_be_stopped(const std::vector<std::string>& call) {
  return call.size() <= 3 || std::ranges::count(restarted_calls, std::stol(call.front())) > 0;
}

void copy_top(StackSample& sample) {
  sample.top = read_process_memory(
      sample.pid, sample.registers[StackSample::stack_pointer].value_or(0), top_size);
}

void sample_blocked(StackSample& sample, const std::vector<std::string>& call) {
  if (call.size() < 3) return;
  sample.registers.resize(StackSample::register_count);
  sample.registers[StackSample::stack_pointer] = std::stoull(call.end()[-2], nullptr, 16);
  sample.registers[StackSample::instruction_pointer] = std::stoull(call.back(), nullptr, 16);
  copy_top(sample);
}

// False if the thread has yet to stop.
bool sample_stopped(StackSample& sample) {
  user_regs_struct all{};
  if (::ptrace(PTRACE_GETREGS, sample.pid, nullptr, &all) != 0) return false;
  sample.registers = {all.rax, all.rdx, all.rcx, all.rbx, all.rsi, all.rdi,
                      all.rbp, all.rsp, all.r8,  all.r9,  all.r10, all.r11,
                      all.r12, all.r13, all.r14, all.r15, all.rip};
  copy_top(sample);
  return true;
}

// `trace` returns whether the calling thread may interrupt the process.
std::vector<StackSample> sample_all(std::span<const int> pids,
                                    const std::function<bool(int)>& trace,
                                    const std::function<void(int)>& on_sampled) {
  std::vector<StackSample> samples;
  std::vector<std::size_t> stopping;
  for (const int pid : pids) {
    const std::vector<std::string> call = read_call(pid);
    StackSample& sample = samples.emplace_back(StackSample{pid});
    // A process that a signal has stopped shows its last call, but is no longer in it.
    const std::string state = files::proc_field(pid, "status", "State");
    const bool is_stopped = state.starts_with('T') || state.starts_with('t');
    if (is_stopped && sample_stopped(sample)) continue;  // It waits for this very thread.
    if ((is_stopped || may_be_stopped(call)) && trace(pid) &&
        ::ptrace(PTRACE_INTERRUPT, pid, nullptr, nullptr) == 0)
      stopping.push_back(samples.size() - 1);
    sample_blocked(sample, call);
  }
  for (const Instant end = Clock::now() + stop_patience; !stopping.empty() && Clock::now() < end;) {
    std::this_thread::sleep_for(200us);
    std::erase_if(stopping, [&](std::size_t index) {
      if (!sample_stopped(samples[index])) return false;
      on_sampled(samples[index].pid);
      return true;
    });
  }
  return samples;
}

// Lets go of the threads that the calling thread has attached to, as if they had never stopped.
class Release {
 public:
  void on_stop(pid_t thread) {
    siginfo_t cause{};
    if (::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &cause) != 0) return;
    const bool is_at_call = cause.si_signo == SIGTRAP && cause.si_code == (SIGTRAP | 0x80);
    const bool is_idle = !is_at_call && (cause.si_code >> 8 == PTRACE_EVENT_STOP
                                             ? cause.si_signo == SIGTRAP
                                             : files::is_ignored(thread, cause.si_signo));
    bool goes_on = is_idle;
    if (const auto found = completions_.find(thread); found != completions_.end()) {
      const TransferCompletion::Step step = found->second.on_stop(is_at_call);
      if (step == TransferCompletion::Step::running) return;
      goes_on |= step == TransferCompletion::Step::piece_done;
      completions_.erase(found);
    }
    restart_interrupted_call(thread);
    if (const auto completion = goes_on ? TransferCompletion::begin(thread) : std::nullopt) {
      completions_.emplace(thread, *completion);
    } else {
      // The thread may have stopped for a signal first, which it must still get.
      const bool has_signal = !is_at_call && cause.si_code >> 8 != PTRACE_EVENT_STOP;
      ::ptrace(PTRACE_DETACH, thread, nullptr, long{has_signal ? cause.si_signo : 0});
    }
  }

  // It polls, since the parent of these processes is in this process too, and a wait would take
  // their exit statuses from it.
  void finish(std::vector<int> pids) {
    for (; !pids.empty(); std::this_thread::sleep_for(1ms)) {
      for (const int pid : pids) on_stop(pid);
      std::erase_if(pids, std::not_fn(is_live_tracee));
    }
  }

 private:
  static bool is_live_tracee(int pid) {
    return files::proc_field(pid, "status", "TracerPid") == std::to_string(thread_id()) &&
           !files::proc_field(pid, "status", "State").starts_with('Z');
  }

  std::map<pid_t, TransferCompletion> completions_;
};

}  // namespace

// The rest of a transfer may take any time, so it has a thread of its own.
std::vector<StackSample> sample_untraced(std::span<const int> pids) {
  std::promise<std::vector<StackSample>> taken;
  std::future<std::vector<StackSample>> samples = taken.get_future();
  try {
    std::thread([pids = std::vector(pids.begin(), pids.end()), taken = std::move(taken)]() mutable {
      const auto attach = [](int pid) {
        return ::ptrace(PTRACE_SEIZE, pid, nullptr, long{PTRACE_O_TRACESYSGOOD}) == 0;
      };
      Release release;
      taken.set_value(sample_all(pids, attach, std::bind_front(&Release::on_stop, &release)));
      release.finish(pids);
    }).detach();
  } catch (const std::system_error&) {  // The user is at `ulimit -u`.
    return sample_without_stop(pids);
  }
  return samples.get();
}

std::vector<StackSample> sample_tracees(std::span<const int> pids,
                                        const std::function<bool(int)>& may_stop) {
  return sample_all(pids, may_stop, [](int) {});
}

std::vector<StackSample> sample_without_stop(std::span<const int> pids) {
  return sample_tracees(pids, [](int) { return false; });
}

Bytes read_process_memory(int pid, std::uint64_t address, std::size_t size) {
  Bytes bytes(size);
  const iovec local{bytes.data(), size};
  const iovec remote{std::bit_cast<void*>(address), size};
  bytes.resize(std::max<ssize_t>(::process_vm_readv(pid, &local, 1, &remote, 1, 0), 0));
  return bytes;
}

}  // namespace tocsin::snapshot
