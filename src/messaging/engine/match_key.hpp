#pragma once

#include <cstddef>
#include <cstdint>

#include "messaging/engine/request.hpp"

namespace tocsin::messaging {

// Messages match, and keep their order, only within one match class of one context.
enum class MatchClass : std::uint8_t {
  point_to_point,     // Ranks index `Context::peers`.
  collective,         // Here and below, ranks index `Context::members`.
  creation,           // For the messages that create a communicator.
  partitioned_setup,  // Pairs MPI_Psend_init with MPI_Precv_init, by the program's tag.
  partitioned_data,   // Each such pair has a tag of its own.
};
inline constexpr std::size_t match_class_count = 5;

inline constexpr int signature_bits = 24;

// The other end of a transfer. A receive may use `any_source` and `any_tag`; a tag is not negative.
struct MatchKey {
  int rank = 0;
  int tag = 0;
  MatchClass match_class = MatchClass::point_to_point;
  // Plays no part in matching, but a receive fails if its message has another. Only collectives
  // have one (collectives/signature.hpp).
  std::uint32_t signature = 0;

  [[nodiscard]] bool matches(int source, int message_tag) const {
    return (rank == source || rank == any_source) && (tag == message_tag || tag == any_tag);
  }
};

}  // namespace tocsin::messaging
