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

}  // namespace tocsin::agent
