#pragma once

#include <csignal>
#include <functional>

#include "base/event_loop.hpp"

namespace tocsin::agent {

// Asks any one node to save and stop the whole job, where SIGTERM may only take that node out.
inline constexpr int save_signal = SIGPWR;

// The signals that an agent handles. `block_signals` blocks them.
[[nodiscard]] sigset_t watched_signals();

// Calls `handler` on the loop for each of those signals.
[[nodiscard]] IoWatcher watch_signals(EventLoop& loop, std::function<void(int signal)> handler);
// Whether such a handler of this process has been called for SIGTERM. Any thread may ask.
[[nodiscard]] bool has_had_sigterm();
[[nodiscard]] bool has_had_sigint();
// The same, for one that a scheduler's daemon has sent to this very process. If that is an agent,
// the ranks have had it too.
[[nodiscard]] bool has_had_schedulers_sigterm();
// The same, for one that Slurm has sent to this process or to one above it. Slurm's default
// plug-in, proctrack/cgroup, signals only a step's task, which is the launch proxy.
[[nodiscard]] bool has_had_slurms_sigterm();
// Passes one of the watched signals on towards an agent, which learns whether it is Slurm's.
void pass_on_signal(pid_t child, int signal);

// Calls `handler` for the signals that are meant for the program: for SIGUSR1, SIGUSR2 and any that
// is relayed, and with `is_for_every_kind` for SIGALRM, SIGXCPU and the real-time signals too.
// `is_sent_to_all` means something only in an agent (job/program_signals.hpp).
[[nodiscard]] IoWatcher watch_program_signals(
    EventLoop& loop, std::function<void(int signal, bool is_sent_to_all)> handler,
    bool is_for_every_kind = false);
// Passes one of those on from a launch proxy to its supervisor, or from that to an agent.
void relay_program_signal(pid_t child, int signal);

}  // namespace tocsin::agent
