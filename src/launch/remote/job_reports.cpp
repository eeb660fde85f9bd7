#include "launch/remote/job_reports.hpp"

namespace tocsin::launch {

void JobReports::on_seat(const agent::SeatChange& change) {
  if (!change.is_evicted) {
    newcomers_.try_emplace(change.node, change.name);
  } else if (evicted_.insert(change.node).second && outcome_) {
    outcome_->job_is_over = ends_job(*outcome_);
    for (const agent::NodeExit& exit : lone_ends_) weigh(exit);
  }
}

void JobReports::on_exit(const agent::NodeExit& exit, std::size_t founder_count) {
  for (std::size_t seat = founder_count; const std::string& name : exit.newcomers)
    on_seat({node_at(seat++), name});
  for (const NodeId node : exit.evicted) on_seat({.node = node, .is_evicted = true});
  if (exit.job_is_over && !exit.is_final) lone_ends_.push_back(exit);
  weigh(exit);
}

bool JobReports::ends_job(const agent::NodeExit& exit) const {
  return exit.job_is_over && (exit.is_final || !exit.node || !is_evicted(*exit.node));
}

// A host that has only asked to join knows nothing.
void JobReports::weigh(agent::NodeExit exit) {
  exit.job_is_over = ends_job(exit);
  if (!outcome_ || exit.knows_more_than(*outcome_) ||
      (!outcome_->knows_more_than(exit) && exit.unconfirmed.size() > outcome_->unconfirmed.size()))
    outcome_ = std::move(exit);
}

}  // namespace tocsin::launch
