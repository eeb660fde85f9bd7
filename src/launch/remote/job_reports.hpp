#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/agent.hpp"

namespace tocsin::launch {

// Which nodes a job has, and how it has ended, from what its hosts report in any order.
class JobReports {
 public:
  void on_seat(const agent::SeatChange& change);
  void on_exit(const agent::NodeExit& exit, std::size_t founder_count);

  [[nodiscard]] const std::map<NodeId, std::string>& newcomers() const { return newcomers_; }
  [[nodiscard]] bool is_evicted(NodeId node) const { return evicted_.contains(node); }
  // Grows with each seat that is given or taken.
  [[nodiscard]] std::size_t change_count() const { return newcomers_.size() + evicted_.size(); }
  // A node that is cut off may end the job alone. That counts for nothing once it is evicted.
  [[nodiscard]] bool ends_job(const agent::NodeExit& exit) const;
  // The exit of the node that knew most of the job's end.
  [[nodiscard]] const std::optional<agent::NodeExit>& outcome() const { return outcome_; }

 private:
  void weigh(agent::NodeExit exit);

  std::map<NodeId, std::string> newcomers_;  // Their names.
  std::set<NodeId> evicted_;
  std::vector<agent::NodeExit> lone_ends_;  // Those that end the job, but are not final.
  std::optional<agent::NodeExit> outcome_;
};

}  // namespace tocsin::launch
