#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/detector/heartbeat.hpp"
#include "protocol/leases/messages.hpp"
#include "protocol/leases/recent_views.hpp"
#include "protocol/membership/view_log.hpp"
#include "protocol/overlay.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// The grants that this node makes towards other nodes' leases (lease.hpp). A grant is a pledge that
// this node's vote will not count towards the holder's eviction until the grant has ended.
//
// A node that has accepted a view change grants nothing, to anybody, until it enters the next view.
// So the members that never learn of a view cannot keep each other going in the one before.
class Grants {
 public:
  Grants(const Settings& settings, const Overlay& overlay, Instant now,
         std::span<const ViewChange> history);

  // For a heartbeat which shows that the neighbor hears this node. True if the neighbor has gone
  // without a grant for so long that the next should not wait for a regular heartbeat.
  [[nodiscard]] bool on_heard(Instant now, NodeId from, const Heartbeat& heartbeat);
  // For a heartbeat that is about to be sent. `own_lease` is the end of this node's first-hand
  // lease, and is empty if it has no lease.
  [[nodiscard]] std::optional<Grant> grant(NodeId to, std::optional<Instant> own_lease);
  // False if this node cannot grant what the roll call asks for.
  [[nodiscard]] bool grant(Instant now, const RollCall& call);

  void stop(Instant now) { stopped_at_ = stopped_at_.value_or(now); }
  [[nodiscard]] bool is_stopped() const { return stopped_at_.has_value(); }
  // Stops granting, and says what the evictions in `change` have to wait for.
  [[nodiscard]] OutstandingGrants accept(Instant now, const ViewChange& change);
  // Resumes granting. Returns the neighbors that were refused a grant meanwhile.
  [[nodiscard]] std::vector<NodeId> on_view(Instant now, const ViewChange& change,
                                            const Overlay& before);
  void on_leave_notice(Instant now) { recent_views_.on_change(now, overlay_, 0); }

  [[nodiscard]] std::uint32_t view() const { return view_; }
  [[nodiscard]] const RecentViews& recent_views() const { return recent_views_; }
  // When every lease in the job has ended, if a majority that includes this node has granted
  // nothing since `stop`. It searches the whole overlay.
  [[nodiscard]] Instant all_leases_end(Instant stop) const;
  // The longest by which a lease from all neighbors can outlast the lease of one of them.
  [[nodiscard]] Duration hop() const;

 private:
  struct ToNeighbor {
    std::optional<Grant> latest;
    Instant heard_at;  // When the heartbeat that `latest` answers arrived.
    Instant end;
    // Until then the neighbor may have a lease from an earlier view, in which it did not need this
    // node's grant.
    Instant stale_end;
    bool was_refused = false;
  };

  const Overlay& overlay_;
  NodeId self_;
  Duration length_;
  std::uint32_t view_;
  std::optional<Instant> stopped_at_;
  std::map<NodeId, ToNeighbor> to_neighbors_;
  std::map<NodeId, Instant> towards_majority_;  // When each grant that counts towards one ends.
  Instant initial_end_;                         // Of the grant to every founder.
  Instant stale_end_;  // The latest `ToNeighbor::stale_end` that the views so far can call for.
  RecentViews recent_views_;
};

}  // namespace tocsin::protocol
