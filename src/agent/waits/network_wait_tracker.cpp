#include "agent/waits/network_wait_tracker.hpp"

#include <utility>

namespace tocsin::agent {

using Kind = protocol::NetworkWait::Kind;

void NetworkWaitTracker::update(Instant now) {
  const std::optional<protocol::NetworkWait> wait = context_.node.network_wait(now);
  // Evidence comes in reports, so it may lag by their lifetime.
  constexpr Duration lag = protocol::thresholds::report_lifetime;
  if (!wait || now - wait->since < WaitRegistry::long_wait) {
    if (now > last_long_wait_ + lag) outage_.reset();
    return;
  }
  const WaitKind kind = wait->kind == Kind::majority ? WaitKind::majority : WaitKind::link;
  const bool overlaps = wait->since + lag < std::exchange(last_long_wait_, now);
  if (!overlaps || kind > reported_kind_) {
    outage_ = context_.waits.add(reported_kind_ = kind, describe(*wait), wait->since);
  }
  context_.waits.revise(outage_, {kind, describe(*wait), wait->since});
}

std::string NetworkWaitTracker::describe(const protocol::NetworkWait& wait) const {
  switch (wait.kind) {
    case Kind::majority:
      return "a majority of the job's nodes, which it cannot reach";
    case Kind::silent_node:
      return context_.describe(wait.peer) + ", which does not answer";
    case Kind::data_link:
      return "a link to " + context_.describe(wait.peer) +
             ", on which little or no data gets through";
    case Kind::network:
      return "the network, which loses much or all of the data on most of its paths";
  }
  return "the network";
}

}  // namespace tocsin::agent
