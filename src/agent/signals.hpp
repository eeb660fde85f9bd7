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
// The same, for one from a scheduler's daemon, which sends it to the ranks too.
[[nodiscard]] bool has_had_schedulers_sigterm();

// Calls `handler` for each SIGUSR1 or SIGUSR2, which are meant for the program. `is_sent_to_all`
// means something only in an agent (job/program_signals.hpp).
[[nodiscard]] IoWatcher watch_program_signals(
    EventLoop& loop, std::function<void(int signal, bool is_sent_to_all)> handler);
// Passes one of those on from a supervisor to its agent.
void relay_program_signal(pid_t agent, int signal);

}  // namespace tocsin::agent
