// Bootstrap (wire-up): makes one job of nodes that were started in any order. It guarantees that a
// job id is held by at most one incarnation of each node, and that the job starts only when every
// node holds it. This is a state machine with no I/O, clock or thread.
//
// The nodes form a tree by index. The root draws a job id and offers it down the tree. Each node
// acknowledges upwards once its whole subtree holds the id, and the root then announces the start.
//
// A node offers an id to only one incarnation of each child, and only in reply to that
// incarnation's challenge. If a child restarts, the id is invalidated and the root draws a new one.
// Holding the id therefore proves membership: a node starts when any node reports that an id which
// it holds has started, and a node that learns of a started id which it does not hold is too late.
// So a node that dies midway blocks nobody: either the start has been announced and spreads by
// other paths, or it has not, and all nodes keep waiting for that node to be started again.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/bootstrap/hello.hpp"
#include "base/time.hpp"

namespace tocsin::agent {

// An error message that names the first parameter in which two nodes differ.
[[nodiscard]] std::string explain_difference(const std::string& one,
                                             const std::vector<JobParameter>& ones,
                                             const std::string& other,
                                             const std::vector<JobParameter>& others);

class BootstrapProtocol {
 public:
  static constexpr std::size_t fan_out = 32;
  // The start is sent only once, just before the agent takes over, so it is sent in several copies.
  // A node that misses them all asks again.
  static constexpr int start_copies = 3;

  struct Settings {
    NodeId self{};
    std::vector<std::string> names;  // Of all nodes.
    std::vector<JobParameter> parameters;
    std::uint64_t command_digest = 0;
    std::function<std::uint64_t()> random;
  };
  struct Envelope {
    NodeId to{};
    BootstrapHello hello;
  };

  BootstrapProtocol(Settings settings, Instant now);

  // Takes an authenticated hello, and may return a reply for its source address.
  [[nodiscard]] std::optional<BootstrapHello> receive(Instant now, const BootstrapHello& hello);
  // For a node that has joined the job later, and so took no part in forming it.
  void on_joined(JobId job) { state_ = Started{job}; }
  // These report datagrams that could not be authenticated, so they are only hints.
  void on_wrong_key(Instant now, NodeId sender);
  void on_traffic_of_a_job(Instant now, NodeId sender);

  // Appends what is due to be sent. Call it after any input, and at the deadline.
  void flush(Instant now, std::vector<Envelope>& out);
  [[nodiscard]] Instant next_deadline() const;

  [[nodiscard]] const Started* started() const { return std::get_if<Started>(&state_); }
  [[nodiscard]] const Failed* failed() const { return std::get_if<Failed>(&state_); }
  // Whether the job may have started with this incarnation in it, and without its knowing. The root
  // is the first to know. A node that has been told of another job may have its offer from a root
  // that was restarted along with it.
  [[nodiscard]] bool may_be_awaited() const { return parent_ && !held_.empty() && !first_refusal_; }
  [[nodiscard]] MissingNodes missing_nodes(Instant now) const;
  [[nodiscard]] std::vector<std::string> take_warnings() { return std::exchange(warnings_, {}); }

 private:
  struct TreeNeighbor {
    NodeId node{};
    Incarnation incarnation{};
    std::uint64_t sequence = 0;
    std::optional<Instant> heard;
    Waiting said;

    std::optional<Incarnation> offered_to;  // The child's incarnation that got the current id.
    Waiting told;
    Instant next_hello;
    Duration interval{};

    [[nodiscard]] bool present(Instant now) const;
    void send_hello_soon(Instant now);
  };

  [[nodiscard]] bool waiting() const { return std::holds_alternative<Waiting>(state_); }
  [[nodiscard]] std::string describe(NodeId node) const;
  [[nodiscard]] TreeNeighbor* find_neighbor(NodeId node);
  [[nodiscard]] MissingNodes absent_below(Instant now) const;
  [[nodiscard]] bool subtree_holds_offer(Instant now) const;
  [[nodiscard]] bool offer_is_invalidated() const;

  [[nodiscard]] bool listen_to(Instant now, TreeNeighbor& neighbor, const BootstrapHello& hello);
  void on_waiting(TreeNeighbor& neighbor, Waiting said);
  void on_started(Instant now, NodeId sender, JobId job);
  void hold(JobId job);
  void conclude(Instant now, BootstrapState state);
  void warn_once(std::string text);

  [[nodiscard]] BootstrapHello hello_for(Incarnation echo, const BootstrapState& state);
  void send_hello(Instant now, TreeNeighbor& neighbor, const Waiting& update,
                  std::vector<Envelope>& out);
  void query_other_nodes(Instant now, std::vector<Envelope>& out);

  Settings settings_;
  Incarnation incarnation_;
  std::uint64_t sequence_ = 0;
  BootstrapState state_;

  std::optional<TreeNeighbor> parent_;
  std::vector<TreeNeighbor> children_;
  std::optional<JobId> offer_;
  std::set<JobId> held_;
  bool offered_again_ = false;  // The id was held earlier, and whom it was offered to is lost.

  std::optional<NodeId> node_to_query_;
  Instant next_query_;
  Instant last_query_;

  std::optional<std::pair<JobId, Instant>> first_refusal_;
  std::optional<Instant> parent_has_wrong_key_since_;
  std::set<std::string> warned_;
  std::vector<std::string> warnings_;
};

}  // namespace tocsin::agent
