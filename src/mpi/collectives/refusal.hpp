// A rank whose arguments are refused takes no part in a collective call. If the other ranks' were
// accepted, they would take this rank's next call for that one.
#pragma once

#include <cstdint>

#include "messaging/groups/communicator.hpp"
#include "mpi/entry/result.hpp"

namespace tocsin::mpi {

enum class Creates : std::uint8_t { nothing, communicator };

// Runs `call`. If that throws before it has communicated, the communicator remembers it, and its
// later calls go through only among ranks that were refused at the same point.
template <Creates creates, typename Call>
Result noting_refusal(messaging::Communicator& comm, Call call) {
  const std::uint32_t calls_before = comm.collective_calls_begun();
  try {
    return call();
  } catch (...) {
    if (comm.collective_calls_begun() != calls_before) throw;
    comm.collectives().note_refusal();
    if (creates == Creates::communicator) static_cast<void>(comm.next_creation());
    throw;
  }
}

}  // namespace tocsin::mpi
