#pragma once

#include <cstdint>

namespace tocsin::protocol {

// Totals for one node since it started.
struct Counters {
  std::uint64_t datagrams_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t datagrams_received = 0;
  std::uint64_t datagrams_rejected = 0;  // Forged, malformed, or of another job or version.
  std::uint64_t datagrams_repeated = 0;  // Duplicated by the network, or replayed.
  std::uint64_t datagrams_fenced = 0;    // From evicted nodes.

  std::uint64_t revoke_notices_sent = 0;  // One for each context id and link, without resends.
  std::uint64_t death_notices_sent = 0;   // Likewise.
  std::uint64_t announcements = 0;        // Those of all nodes, each once.
  std::uint64_t notice_datagrams = 0;     // Datagrams that carried a notice for the first time.
  std::uint64_t resends = 0;              // Segments sent again.
  std::uint64_t acknowledgements = 0;     // Datagrams that carried nothing else.
};

}  // namespace tocsin::protocol
