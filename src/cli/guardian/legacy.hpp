#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <optional>
#include <span>

#include "agent/agent.hpp"
#include "base/mapping.hpp"
#include "base/wire.hpp"

namespace tocsin::cli {

// What an agent leaves for its guardian, in memory that the two share. The agent may be killed
// between any two of its stores.
class Legacy {
 public:
  explicit Legacy(const agent::Settings& job);

  // The earlier will stands until this one is whole.
  void write_will(ByteView will);
  // Empty if there is none. Only for when the agent is gone.
  [[nodiscard]] ByteView will() const;

  // An agent's own exit says less and comes later: it may be waiting for a slow reader.
  void write_outcome(agent::Outcome outcome);
  [[nodiscard]] std::optional<agent::Outcome> outcome() const;

 private:
  struct Header {
    std::atomic<bool> has_outcome;
    agent::Outcome outcome;
    std::atomic<std::size_t> page_in_force;
    std::array<std::size_t, 2> will_sizes;
  };

  [[nodiscard]] std::span<std::byte> page(std::size_t index) const;

  std::size_t page_size_;
  Mapping memory_;
  Header* header_;
};

}  // namespace tocsin::cli
