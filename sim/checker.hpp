#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/agreement_types.hpp"
#include "base/ids.hpp"
#include "protocol/effects.hpp"
#include "sim/rank.hpp"

namespace tocsin::sim {

class Cluster;

// The safety checker. It sees every rank's calls and every node's events, and fails the run as soon
// as one violates docs/promises.md. It is always on. `find_unfinished_work` checks liveness.
class Checker {
 public:
  explicit Checker(Cluster& cluster);

  void on_revoke_called(ContextId group) { revoked_.insert(group); }
  void on_context_id_allocated(NodeId allocator, ContextId group);
  void on_joined(ProcessId process, ContextId group);
  void on_voted(ProcessId voter, const AgreementKey& key, const Members& members, const Vote& vote);
  // The next seat has been taken in that view.
  void on_admitted(std::uint32_t view) {
    view_reported_.push_back(view);
    admitted_in_.push_back(view);
  }
  void on_event(NodeId node, const protocol::Event& event);

  // Every view that any node has reported, in order.
  [[nodiscard]] const std::vector<protocol::ViewChanged>& views() const { return views_; }
  [[nodiscard]] bool is_evicted(NodeId node) const { return evicted_in_.contains(node); }
  [[nodiscard]] bool is_evicted_anywhere(NodeId node) const;
  [[nodiscard]] std::optional<Decision> decision(const AgreementKey& key) const;

 private:
  struct Agreement {
    Members members;
    std::map<ProcessId, Vote> votes;
    std::optional<Decision> decision;
  };

  void check(NodeId node, const protocol::Revoked& update);
  void check(NodeId node, const protocol::Died& update);
  void check(NodeId node, const protocol::Received& update);
  void check(NodeId node, const protocol::ViewChanged& change);
  void check(NodeId node, const protocol::Decided& update);
  void check(NodeId node, const protocol::MustExit& exit);
  void check(NodeId node, const protocol::LeaseChanged& lease);
  void check_lease_is_over(const protocol::Eviction& eviction);
  void check_validity(NodeId node, const AgreementKey& key, const Agreement& agreement);

  Cluster& cluster_;
  std::set<ContextId> revoked_;
  std::map<std::uint32_t, std::uint32_t> latest_epochs_;  // By id.
  std::vector<protocol::ViewChanged> views_;
  std::map<NodeId, std::uint32_t> evicted_in_;
  std::vector<std::uint32_t> view_reported_;  // By node.
  std::vector<std::uint32_t> admitted_in_;    // By node. 0 for a founder.
  std::set<std::uint64_t> admitted_nonces_;
  std::map<AgreementKey, Agreement> agreements_;
};

}  // namespace tocsin::sim
