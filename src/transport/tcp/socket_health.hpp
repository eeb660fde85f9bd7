// Distinguishes a black-holed connection from one whose receiver is only busy.
#pragma once

#include <cstddef>

namespace tocsin::transport {

// Tunes the socket for low latency, and enables keepalives so that a dead idle connection is
// noticed.
void tune_socket(int socket);

// Whether the peer's kernel has left several retransmissions or window probes in a row unanswered,
// or has acknowledged nothing for over a second in which no retransmission was due.
[[nodiscard]] bool is_silent(int socket);

// How much of a long payload to put in the next record. A new connection begins its record again,
// so one should take only a few round trips.
[[nodiscard]] std::size_t record_size_for(int socket, std::size_t payload_size);

}  // namespace tocsin::transport
