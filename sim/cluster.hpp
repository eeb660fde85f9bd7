#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "protocol/counters.hpp"
#include "sim/checker.hpp"
#include "sim/machine.hpp"
#include "sim/network.hpp"
#include "sim/options.hpp"
#include "sim/random.hpp"
#include "sim/rank.hpp"
#include "sim/scheduler.hpp"

namespace tocsin::sim {

// A guarantee in docs/promises.md was violated. The text names the seed, and ends with the node's
// last events.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A deterministic simulation of a whole job in one thread: the production protocol code on
// simulated machines and a simulated network. The same options and calls give the same run. Faults
// are injected through `machine`, `network` and `rank`.
class Cluster {
 public:
  using Condition = std::function<bool(const Cluster&)>;
  using Observer = std::function<void(NodeId, const protocol::Event&)>;

  explicit Cluster(const Options& options);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;

  void run_for(Duration duration);
  // False if the time runs out first. The condition is checked after each event, except for leases,
  // probes and TCP tests.
  [[nodiscard]] bool run_until(const Condition& condition, Duration limit);
  // The fault-free phase that ends a run. Heals the network, resumes paused machines, and fails
  // unless all unfinished work completes and `also_done` holds within `limit`.
  void settle(Duration limit = 120s, const Condition& also_done = {});

  // Runs the cluster until the first member has been allocated the context id.
  ContextId create_group(const Members& members);
  void free_group(ContextId group);

  // Starts a machine that asks the job to let it in, for at most `lifetime`. The result is set once
  // it has a seat and runs. If it is admitted only after it has given up, its node is dead from the
  // start. `predecessor` is the node that its host ran before it restarted.
  std::shared_ptr<const std::optional<NodeId>> join(Duration lifetime = 1h,
                                                    std::optional<NodeId> predecessor = {});
  void observe_newcomers(std::function<void(NodeId)> observer) {
    newcomer_observers_.push_back(std::move(observer));
  }

  void observe(Observer observer) { observers_.push_back(std::move(observer)); }

  [[nodiscard]] Instant now() const { return scheduler_.now(); }
  [[nodiscard]] const Options& options() const { return options_; }
  [[nodiscard]] Scheduler& scheduler() { return scheduler_; }
  [[nodiscard]] Random& random() { return random_; }
  [[nodiscard]] SimulatedNetwork& network() { return network_; }
  [[nodiscard]] Checker& checker() { return checker_; }
  [[nodiscard]] const Checker& checker() const { return checker_; }

  [[nodiscard]] Machine& machine(NodeId node) { return machines_[index_of(node)]; }
  [[nodiscard]] const Machine& machine(NodeId node) const { return machines_[index_of(node)]; }
  [[nodiscard]] const std::deque<Machine>& machines() const { return machines_; }
  // Every view that any node has entered, even if it has not reported it yet.
  [[nodiscard]] const std::vector<protocol::ViewChange>& views() const { return views_; }
  [[nodiscard]] Nodes all_nodes() const;
  [[nodiscard]] Nodes live_nodes() const;

  [[nodiscard]] Rank& rank(std::size_t world_rank) { return ranks_[world_rank]; }
  [[nodiscard]] Rank& rank(ProcessId process) { return ranks_on(process.node)[process.serial]; }
  [[nodiscard]] std::span<Rank> ranks() { return ranks_; }
  [[nodiscard]] std::span<const Rank> ranks() const { return ranks_; }
  [[nodiscard]] std::span<Rank> ranks_on(NodeId node);
  [[nodiscard]] Members all_ranks() const;

  // Summed over all nodes.
  [[nodiscard]] std::uint64_t total(std::uint64_t protocol::Counters::*counter) const;

  // For the parts of the simulator.
  // Makes a machine for each new seat, which stays paused until its applicant has found that seat.
  void add_newcomers(const protocol::ViewChanged& change);
  void publish(NodeId node, const protocol::Event& event);
  void trace(NodeId node, std::string_view text) const;
  [[noreturn]] void fail(NodeId node, std::string_view what) const;

 private:
  struct Joiner {
    protocol::Applicant applicant;
    Instant gives_up;
    std::optional<NodeId> predecessor;
    std::optional<NodeId> seat;
  };
  void ask_to_join(const std::shared_ptr<Joiner>& joiner);
  void send_join_request(const std::shared_ptr<Joiner>& joiner, NodeId member);
  void take_seat(Joiner& joiner);
  // Runs `arrive` when a datagram would arrive, unless it is lost. An applicant is behind no cut.
  void transmit(std::function<void()> arrive);

  Options options_;
  protocol::Settings settings_;  // Every node's, but for `self`.
  std::vector<protocol::ViewChange> views_;
  std::map<std::uint64_t, std::shared_ptr<Joiner>> joiners_;  // Those still asking, by nonce.
  std::vector<std::function<void(NodeId)>> newcomer_observers_;
  Scheduler scheduler_;
  Random random_;
  SimulatedNetwork network_;
  Checker checker_;
  std::deque<Machine> machines_;
  std::vector<Rank> ranks_;
  std::vector<Observer> observers_;
  bool has_events_ = false;
};

// True once `holds` is true at every live machine. Once true at a machine, it must stay true.
[[nodiscard]] Cluster::Condition everywhere(std::function<bool(const Machine&)> holds);
[[nodiscard]] Cluster::Condition revoked_everywhere(ContextId group);

}  // namespace tocsin::sim
