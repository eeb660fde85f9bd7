#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/membership/leave_proxy.hpp"
#include "protocol/node.hpp"
#include "sim/network.hpp"

namespace tocsin::sim {

class Cluster;

// One simulated node: a kernel, a board, and an agent that drives protocol::Node in the same loop
// as the real agent. Its clock is offset from every other machine's.
class Machine final : public SimulatedNetwork::Port {
 public:
  using Input = std::function<void(protocol::Node& node, Instant now)>;

  enum class State : std::uint8_t {
    running,
    paused,       // The agent is frozen. The kernel answers, and queues some datagrams.
    crashed,      // All processes are dead, and the kernel refuses connections.
    exited,       // The same, after a MustExit event.
    powered_off,  // Nothing answers.
  };
  struct Record {
    Instant when;
    protocol::Event event;
  };

  Machine(Cluster& cluster, const protocol::Settings& settings,
          std::span<const protocol::ViewChange> history = {});

  // The agent applies `input` to its protocol::Node the next time that it runs.
  void submit(Input input);

  void pause();
  void resume();
  void crash() { stop(State::crashed, "crashes"); }
  void power_off() { stop(State::powered_off, "loses power"); }
  // For long runs: frees a stopped machine's Node and history. Returns the bytes that the Node
  // held.
  std::size_t discard();
  // Kills the agent but not its supervisor, which starts a LeaveProxy `delay` later.
  void kill_agent(Duration delay = 1ms);
  // Calls `fault` after `count` more datagrams have been sent, even in the middle of a batch.
  void after_sends(std::size_t count, std::function<void()> fault);
  void power_off_after_sends(std::size_t count) {
    after_sends(count, [this] { power_off(); });
  }

  [[nodiscard]] NodeId id() const { return id_; }
  [[nodiscard]] const protocol::Node& node() const { return node_.value(); }
  [[nodiscard]] bool is_discarded() const { return !node_; }
  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool is_alive() const {
    return state_ == State::running || state_ == State::paused;
  }
  [[nodiscard]] Instant lease_until() const { return lease_until_; }
  // Until when the node's data has been held back, or is going to be.
  [[nodiscard]] Instant traffic_held_until() const { return traffic_held_until_; }

  [[nodiscard]] std::optional<protocol::NetworkWait> network_wait() const {
    return node_->network_wait(local_time());
  }
  // How long the protocols report having waited for the network.
  [[nodiscard]] Duration network_wait_length() const;

  // The checkpoint store, as far as blame asks it.
  void vote_for(checkpoints::Layout layout) { possible_commits_.push_back(std::move(layout)); }
  [[nodiscard]] bool are_commits_frozen() const { return node_->wants_commits_frozen(); }

  // The board.
  void mark_revoked(ContextId group);
  [[nodiscard]] bool is_revoked(ContextId group) const;

  // The latest events, at least `history_kept` of them, but no leases, probes or drains.
  static constexpr std::size_t history_kept = 1024;
  [[nodiscard]] const std::vector<Record>& history() const { return history_; }
  template <typename Event>
  [[nodiscard]] std::vector<Event> events() const {
    std::vector<Event> found;
    for (const Record& record : history_) {
      if (const auto* event = std::get_if<Event>(&record.event)) found.push_back(*event);
    }
    return found;
  }

  [[nodiscard]] protocol::ProbeResult kernel_answer() const override;
  [[nodiscard]] bool takes_datagrams() const override { return is_alive() || leave_proxy_; }
  [[nodiscard]] bool is_running() const override { return state_ == State::running; }
  [[nodiscard]] bool was_alive_at(Instant when) const override {
    return when <= stopped_at_ || when >= proxy_started_at_;
  }
  void on_datagram(Bytes bytes) override;
  void on_port_unreachable(NodeId node) override;

 private:
  [[nodiscard]] Instant local_time() const;
  void wake_for_input();
  void wake_at(Instant when);
  void run();
  void run_protocols();
  void run_leave_proxy();
  void act_on(const protocol::Event& event);
  void remember(const protocol::Event& event);
  void stop(State state, std::string_view how);

  Cluster& cluster_;
  Duration clock_offset_;
  NodeId id_;
  std::optional<protocol::Node> node_;
  State state_ = State::running;
  Instant stopped_at_ = Instant::max();
  std::optional<std::size_t> sends_left_;
  std::function<void()> last_send_fault_;

  Bytes saved_state_;
  bool has_supervisor_ = true;
  std::optional<protocol::LeaveProxy> leave_proxy_;
  Instant proxy_started_at_ = Instant::max();

  std::vector<Bytes> socket_;
  std::vector<Input> inputs_;
  protocol::Effects effects_;  // The events wait here until the datagrams have left.
  Instant busy_until_;
  Instant alarm_ = Instant::max();
  std::uint32_t alarms_set_ = 0;

  Instant lease_until_;
  Instant traffic_held_until_;
  checkpoints::PossibleCommits possible_commits_;
  std::map<std::uint32_t, std::uint32_t> revoked_epochs_;
  std::vector<Record> history_;
};

}  // namespace tocsin::sim
