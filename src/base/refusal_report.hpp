// A process whose write was refused for lack of room sends its agent an empty datagram, by
// src/preload. It waits for an empty answer, so that it takes no checkpoint before the agent has
// judged the refusal.
#pragma once

namespace tocsin {

// Holds the socket's name. It is empty under --protect, whose tracer repeats such writes.
inline constexpr const char* refusal_socket_variable = "TOCSIN_REFUSALS";

}  // namespace tocsin
