#pragma once

#include <cstdint>
#include <string>

#include "agent/network/address.hpp"
#include "base/time.hpp"
#include "protocol/paths/workload.hpp"

namespace tocsin::agent {

// Measures how much data this machine's network interfaces move, whoever sends it, and how much the
// job does.
class PortMeter {
 public:
  struct Traffic {
    std::uint64_t machine = 0;  // Through all interfaces but loopback.
    protocol::PortRate
        own_port;           // Through the one with the agent's address, or all if none has it.
    std::uint64_t job = 0;  // By this node's ranks and its checkpoint server.
  };

  explicit PortMeter(const SocketAddress& own_address);

  void add_job_bytes(std::uint64_t bytes) { job_bytes_ += bytes; }
  // Bytes a second, over the latest second that has been measured. Call it a few times a second.
  [[nodiscard]] Traffic rates(Instant now);

 private:
  [[nodiscard]] Traffic bytes_moved() const;

  std::string own_interface_;
  std::uint64_t segment_size_;
  Instant sampled_at_;
  Traffic bytes_;
  std::uint64_t segments_resent_ = 0;
  std::uint64_t job_bytes_ = 0;  // Since `sampled_at_`.
  Traffic rates_;
};

}  // namespace tocsin::agent
