// How `tocsin join` reaches the launcher of a job, which alone can log in to a host for it.
//
// The launcher listens on an abstract Unix socket. Any user can connect to one, or bind a similar
// name, so both ends check the peer's credentials. The client sends a host's name, and gets a
// message back only if that host cannot be brought in.
#pragma once

#include <string>

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace tocsin::launch {

// Nonblocking. Empty if it cannot listen.
[[nodiscard]] Descriptor listen_for_joins(JobId job);
[[nodiscard]] Descriptor listen_abstractly(const std::string& name);
// Empty unless a process of this user has connected.
[[nodiscard]] Descriptor accept_join_client(int listener);
// Empty if the job has no launcher on this machine.
[[nodiscard]] Descriptor connect_to_launcher(JobId job);

void send_text(int socket, const std::string& text);
// Empty if the peer has closed its end.
[[nodiscard]] std::string receive_text(int socket);

}  // namespace tocsin::launch
