#include "snapshot/image/fatal_signals.hpp"

#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/user.h>

#include <array>
#include <bit>
#include <utility>

#include "snapshot/image/park_stack.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/range.hpp"

namespace tocsin::image {
namespace {

using namespace std::chrono_literals;

constexpr int disarmed_mark = 0x7374616c;  // In `si_errno`.
// For a handler that does not block its signal, nothing but the frame shows that it still runs.
constexpr int unblocked_handler_max_s = 60;
constexpr std::uint64_t handler_stack_max = 8 << 20;

}  // namespace

bool disarm(siginfo_t& info) {
  if (info.si_code == SI_USER && (termination_signals & set_of(info.si_signo)) != 0) return false;
  if (action_of(info.si_signo).has_handler()) return (fatal_signals & set_of(info.si_signo)) == 0;
  info.si_errno = disarmed_mark;
  return true;
}

bool is_disarmed(pid_t thread) {
  siginfo_t info{};
  if (::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &info) < 0 || info.si_errno != disarmed_mark) {
    return false;
  }
  const auto caught = read_field(ShortText("/proc/{}/status", thread).c_str(), "SigCgt:", 16);
  return (caught.value_or(0) & ~fatal_signals & set_of(info.si_signo)) == 0;
}

bool FatalHandler::is_running(SignalSet blocked) const {
  if (signal == 0) return false;
  if ((blocked & set_of(signal)) != 0) return true;
  const SignalAction action = action_of(signal);
  return age_s < unblocked_handler_max_s &&
         (!action.has_handler() || (action.flags & SA_NODEFER) != 0);
}

void FatalDeliveries::on_signal_stop(pid_t thread, int signal) {
  const bool is_fatal = signal != 0 && (fatal_signals & set_of(signal)) != 0;
  const auto found = deliveries_.find(thread);
  if (!is_fatal && (signal != park_signal || found == deliveries_.end())) return;
  user_regs_struct registers{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) < 0) return;
  const auto now = std::chrono::steady_clock::now();
  if (is_fatal) {
    deliveries_[thread] = {signal, registers.rsp, registers.rip, now};
    return;
  }

  siginfo_t info{};
  if (::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &info) < 0 || !is_park_request(info)) return;
  const Delivery& delivery = found->second;
  if (!delivery.has_frame(thread, registers.rsp)) return on_gone(thread);
  const FatalHandler handler{delivery.signal,
                             static_cast<std::int32_t>((now - delivery.time) / 1s)};
  ::ptrace(PTRACE_POKEDATA, thread,
           as_argument(info.si_value.sival_ptr) + offsetof(ParkStack::Notes, fatal_handler),
           std::bit_cast<std::uint64_t>(handler));
}

// A frame holds the two pointers side by side. The kernel steps back over a call that it restarts.
bool Delivery::has_frame(pid_t thread, std::uint64_t present) const {
  const std::uint64_t end = present + handler_stack_max;
  std::array<std::uint64_t, page_size / 8> words;
  std::uint64_t previous = 0;
  for (std::uint64_t address = present & ~7UL; address < end;) {
    const std::size_t size = page_size - address % page_size;
    const iovec local{words.data(), size};
    const iovec remote{reinterpret_cast<void*>(address), size};
    if (::process_vm_readv(thread, &local, 1, &remote, 1, 0) < 0) break;
    for (const std::uint64_t word : std::span(words).first(size / 8)) {
      if (std::exchange(previous, word) == stack_pointer &&
          (word == instruction || word == instruction - 2)) {
        return true;
      }
    }
    address += size;
  }
  return false;
}

}  // namespace tocsin::image
