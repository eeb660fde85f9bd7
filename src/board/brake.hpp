// The brake stops the ranks of a machine while one of its nodes makes room for them in memory. The
// store decides when (store/memory/pressure_watch.hpp), and the supervisor holds the ranks
// (launch/supervisor/lease_enforcer.hpp). Its agents inherit the memory that they share for this.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace tocsin::board::brake {

// For the supervisor, before it starts its agents. Nodes are numbered from 0 on each machine.
void install(std::size_t node_count);
// Whether the processes of that node are to be stopped.
[[nodiscard]] bool holds(std::size_t node);
// Returns early if there has been a change since `seen`, which it then updates.
void await_change(std::uint32_t& seen, Duration limit);
void note_change();
// The node's agent has ended.
void disconnect(std::size_t node);

// For an agent. Unless it has connected, the brake does nothing.
void connect(std::size_t node);
[[nodiscard]] bool is_connected();
void set(bool is_applied);
// By any node of the machine.
[[nodiscard]] bool is_applied();

// For a thread under --protect: sends it a SIGSTOP that the tracer knows, and drops. So the thread
// waits for as long as the tracer is stopped, and the program sees nothing.
void send_to_tracer(pid_t process, pid_t thread);
// For the tracer, which has that thread stopped for a SIGSTOP.
[[nodiscard]] bool has_sent_signal_of(pid_t thread);

}  // namespace tocsin::board::brake
