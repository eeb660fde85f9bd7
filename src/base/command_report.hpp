// What src/preload tells the agent of each command that a rank executes before MPI_Init. A report
// is one datagram to an abstract Unix socket. It holds these texts, each ended by a null byte: the
// working folder, the value of PATH, the file to execute, and its arguments.
#pragma once

#include <cstddef>

namespace tocsin {

inline constexpr const char* command_socket_variable = "TOCSIN_COMMANDS";  // The socket's name.

// A longer command takes several reports, each with the first three texts and some of the
// arguments.
inline constexpr std::size_t command_report_size_max = 160 << 10;

}  // namespace tocsin
