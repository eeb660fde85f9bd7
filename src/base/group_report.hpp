// A process that has founded a process group sends its agent an empty datagram, by src/preload.
#pragma once

namespace tocsin {

// Holds the socket's name. It is empty under --protect, where all processes die with the tracer.
inline constexpr const char* group_socket_variable = "TOCSIN_GROUPS";

}  // namespace tocsin
