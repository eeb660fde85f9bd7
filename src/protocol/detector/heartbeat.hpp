#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "base/ids.hpp"
#include "protocol/leases/messages.hpp"

namespace tocsin::protocol {

// Times are in milliseconds. A timestamp is interpreted only by the node whose clock it came from,
// so clocks need not be synchronized.
struct Heartbeat {
  std::uint64_t number = 0;  // Counts up on each link, so that losses show.
  std::uint64_t sent = 0;
  std::uint64_t echo = 0;     // The latest `sent` heard from the receiver: proof of a round trip.
  std::uint16_t next_in = 0;  // How soon the next regular one follows.
  bool wants_answer = false;
  // These two are for leases, and the failure detector does not read them.
  std::uint32_t view = 0;
  std::optional<Grant> grant;

  static auto fields(auto& self) {
    return std::tie(self.number, self.sent, self.echo, self.next_in, self.wants_answer, self.view,
                    self.grant);
  }
};

// Asks a witness of `node` to probe it over TCP now, without waiting for a missed heartbeat.
struct ProbeRequest {
  NodeId node{};

  static auto fields(auto& self) { return std::tie(self.node); }
};

}  // namespace tocsin::protocol
