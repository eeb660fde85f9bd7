#include "agent/status/history.hpp"

#include "agent/job/wording.hpp"
#include "agent/status/live_processes.hpp"

namespace tocsin::agent::status {

void StatusHistory::note(const protocol::Event& event, std::int64_t time_ns) {
  if (std::holds_alternative<protocol::Revoked>(event)) {
    ++revokes_;
  } else if (const auto* change = std::get_if<protocol::ViewChanged>(&event)) {
    for (const protocol::Eviction& eviction : change->evictions) {
      evictions_.push_back({static_cast<std::uint32_t>(index_of(eviction.node)), time_ns,
                            std::string(in_words(eviction.cause))});
    }
  }
}

NodeSnapshot StatusHistory::snapshot(Attempt& attempt,
                                     const CheckpointServerHost& checkpoint_server,
                                     const protocol::Exclusions& exclusions) const {
  const Instant now = Clock::now();
  const protocol::Counters& counters = context_.node.counters();
  const store::Confirmed checkpoints = checkpoint_server.confirmed();
  NodeSnapshot snapshot{.job = context_.settings.job,
                        .node = context_.settings.self,
                        .attempt = attempt.number(),
                        .view = context_.node.view(),
                        .seconds_running = static_cast<std::uint64_t>(context_.job_age(now) / 1s),
                        .has_lease = attempt.local_processes().board().lease() > now,
                        .processes = live_processes(attempt.local_processes(), now),
                        .suspects = context_.node.suspects(),
                        .datagrams_sent = counters.datagrams_sent,
                        .datagrams_rejected = counters.datagrams_rejected,
                        .resends = counters.resends,
                        .busy_percent = attempt.busy_gauge().percent(),
                        .dead_ranks = {attempt.dead_ranks().begin(), attempt.dead_ranks().end()},
                        .evictions = evictions_,
                        .revokes = revokes_,
                        .in_memory = checkpoints.in_memory,
                        .on_disk = checkpoints.on_disk,
                        .rack = context_.settings.rack,
                        .checkpoint_layout = checkpoint_server.inventory().committed,
                        .footprint = checkpoints.footprint};

  for (const protocol::Placement::Block& block : attempt.placement().blocks()) {
    snapshot.placement.push_back({block.host, block.count});
  }
  for (const auto& [rank, exit_record] : attempt.deaths_here()) {
    snapshot.deaths.push_back({rank, exit_record.time_ns, exit_record.cause()});
  }
  for (const protocol::Exclusion* exclusion : exclusions.in_force()) {
    snapshot.exclusions.push_back({static_cast<std::uint32_t>(index_of(exclusion->host)),
                                   exclusion->time_ns, exclusion->cause});
  }
  for (const WaitRegistry::Entry& wait : context_.waits.reported()) {
    snapshot.waits.push_back({std::string(name_of(wait.kind)), wait.what,
                              static_cast<std::uint64_t>((now - wait.began) / 1s)});
  }
  return snapshot;
}

}  // namespace tocsin::agent::status
