#include "agent/protect/slow_host_replacer.hpp"

#include <fmt/format.h>

namespace tocsin::agent {

void SlowHostReplacer::on_checkpoint(const BusyPercents& hosts,
                                     const protocol::Placement& placement) {
  using Verdict = SlowHostPolicy::Verdict;
  if (hosts.size() < 2) return;  // The ranks have only just begun to run.
  const std::optional<SlowHost> slow = find_slow_host(hosts);
  if (slow && demands_.departure_of(slow->host).stands()) return;
  std::optional<std::uint32_t> first_rank;
  if (slow && placement.has_ranks(slow->host)) first_rank = placement.ranks_on(slow->host).front();
  const Verdict verdict = policy_.judge(first_rank);
  const bool moves = verdict == Verdict::move && has_spare(placement);
  if (moves) policy_.on_moved(*first_rank);

  if (context_.first_live_node() != context_.settings.self) return;
  if (moves) {
    demands_.ask_to_leave(
        slow->host, Demand::State::asked,
        fmt::format("it was slow: busy for {}% of the time, against {}% on the other nodes",
                    slow->busy_percent, slow->others_busy_percent));
  } else if (verdict == Verdict::give_up) {
    context_.print(fmt::format(
        "the job still waits for the node of rank {}, now {}, so --replace-slow leaves it there\n"
        "Its ranks probably have more work than the others.",
        *first_rank, context_.describe(slow->host)));
  }
}

bool SlowHostReplacer::has_spare(const protocol::Placement& placement) const {
  for (std::size_t index = 0; index < context_.settings.nodes.size(); ++index) {
    const NodeId host = node_at(index);
    if (!context_.node.is_evicted(host) && !placement.has_ranks(host) &&
        !demands_.departure_of(host).stands()) {
      return true;
    }
  }
  return false;
}

}  // namespace tocsin::agent
