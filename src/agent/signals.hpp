#pragma once

#include <csignal>
#include <functional>

#include "base/event_loop.hpp"

namespace tocsin::agent {

// Those that `block_signals` blocks.
[[nodiscard]] sigset_t watched_signals();

// Delivers, on the loop, the signals that `block_signals` has blocked.
[[nodiscard]] Watch watch_signals(EventLoop& loop, std::function<void(int signal)> handler);

}  // namespace tocsin::agent
