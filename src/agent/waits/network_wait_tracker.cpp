#include "agent/waits/network_wait_tracker.hpp"

#include <fmt/format.h>

#include <ranges>
#include <utility>

#include "agent/job/wording.hpp"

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
  if (!overlaps || (wait->stops_the_job() && !has_reported_stop_)) {
    has_reported_stop_ = wait->stops_the_job();
    outage_ = context_.waits.add(kind, describe(*wait), wait->since);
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
    case Kind::holders:
      return describe_holders(wait.holders);
  }
  return "the network";
}

std::string NetworkWaitTracker::describe_holders(const std::vector<NodeId>& holders) const {
  std::vector<std::string> names;
  for (const NodeId node : holders | std::views::take(4)) names.push_back(context_.describe(node));
  return fmt::format(
      "{} to answer or to join again, until --outage-timeout ({}), since the checkpoint would "
      "otherwise be lost",
      list_with_rest(names, holders.size()), in_words(context_.settings.outage_timeout));
}

}  // namespace tocsin::agent
