#pragma once

#include <map>
#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/leases/grants.hpp"
#include "protocol/leases/messages.hpp"
#include "protocol/membership/quorum.hpp"
#include "protocol/membership/view_log.hpp"

namespace tocsin::protocol {

// Keeps a proposer from committing a view change while a node that it evicts can hold a lease
// (lease.hpp). Any one of these ends the wait for a node:
//
//   its processes are gone   It has left, or its agent is dead.
//   it has surrendered       It has accepted its own eviction for a bad path, and so has given up
//                            its lease.
//   its grants have ended    Those of a majority, and those of one of its neighbors. For a silent
//                            node they have, by the time that the suspicions time out.
//   all leases have ended    The acceptors have granted nothing for long enough. This is for when
//                            none of the node's neighbors is left to accept.
class LeaseWait {
 public:
  // The references must outlive this object. `self` is the proposer.
  LeaseWait(const Grants& grants, const paxos::Quorum& quorum, NodeId self)
      : grants_(grants), quorum_(quorum), self_(self) {}

  void on_accepted(Instant now, NodeId from, const OutstandingGrants& outstanding);
  [[nodiscard]] bool is_accepted() const { return quorum_.is_majority(acceptors_); }
  [[nodiscard]] bool is_over(Instant now, const ViewChange& change) const;

 private:
  struct Acceptor {
    Instant accepted_at;
    Instant stopped_at;
    Instant majority_end;
  };

  [[nodiscard]] bool have_all_leases_ended(Instant now) const;

  const Grants& grants_;
  const paxos::Quorum& quorum_;
  NodeId self_;
  std::map<NodeId, Acceptor> acceptors_;
  std::map<NodeId, Instant> neighbors_end_;  // The earliest that any neighbor gives, by holder.
};

}  // namespace tocsin::protocol
