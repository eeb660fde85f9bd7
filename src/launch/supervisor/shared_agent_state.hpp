#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <optional>
#include <span>

#include "agent/agent.hpp"
#include "base/mapping.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"

namespace tocsin::launch {

// State that an agent writes for its supervisor, in shared memory. It must stay consistent if the
// agent is killed between any two stores.
class SharedAgentState {
 public:
  explicit SharedAgentState(const agent::AgentSettings& job);

  // Double-buffered: the previous state stays valid until this one is complete.
  void save_acceptor_state(ByteView saved_state);
  // Empty if none was saved. Call it only after the agent has exited.
  [[nodiscard]] ByteView saved_state() const;

  // Until then the node's processes may run. Instant::max() if there is no agent to keep a lease.
  void set_lease(Instant until) { header_->lease = until; }
  [[nodiscard]] Instant lease() const { return header_->lease; }
  // Whether the supervisor has stopped them. This is the one thing that it writes for the agent.
  void set_held(bool is_held) { header_->is_held = is_held; }
  [[nodiscard]] bool is_held() const { return header_->is_held; }

  // See Resources::note_saving.
  void note_saving() { header_->last_saving = Clock::now(); }
  [[nodiscard]] Instant last_saving() const { return header_->last_saving; }

  // The agent's exit status carries less information, and may be delayed by a slow reader of its
  // output.
  void write_outcome(const agent::NodeExit& outcome);
  [[nodiscard]] std::optional<agent::NodeExit> outcome() const;

 private:
  struct Header {
    std::atomic<Instant> lease = Instant::max();
    std::atomic<Instant> last_saving;
    std::atomic<bool> is_held;
    std::atomic<std::size_t> outcome_size;
    std::atomic<std::size_t> current_page;
    std::array<std::size_t, 2> state_sizes;
  };

  // Two for the acceptor state, and one for the outcome.
  [[nodiscard]] std::span<std::byte> page(std::size_t index) const;

  std::size_t page_size_;
  Mapping memory_;
  Header* header_;
};

}  // namespace tocsin::launch
