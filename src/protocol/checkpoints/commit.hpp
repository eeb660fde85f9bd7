// Decides when a checkpoint is safe, by two-phase commit over a tree: once for memory and once for
// disk. Each node reports its subtree's progress to its parent. When all nodes of one view have
// reached a stage, the root advances a watermark, and the watermarks are sent down the tree.
//
//   Nodes report                   The root sets    Nodes then
//   the shards that they hold      encoding         compute their parity
//   that their parity is complete  committed        stop restoring older versions
//   that they know of the commit   in_memory        drop older versions, and tell the program
//
// The program is told that a version is safe only after the second phase, when every node knows
// that it is committed. So any survivors know too, and an older version cannot be mistaken for the
// newest. Unlike classic two-phase commit, it does not block when the coordinator dies: no decision
// is ever reversed, and a new root starts from the watermarks in the reports.
//
// This is a state machine with no I/O, clock or thread.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/checkpoints/flush_coordinator.hpp"
#include "protocol/checkpoints/search_coordinator.hpp"

namespace tocsin::checkpoints {

class CommitProtocol {
 public:
  struct Effects {
    std::optional<std::pair<NodeId, Report>> report;
    std::vector<NodeId> send_watermarks_to;
    std::vector<LogEvent> events;
    std::optional<Instant> step_again;
    std::optional<Work> work_of_job;  // Only at the root.
  };

  CommitProtocol(NodeId self, const View& view, const DiskTimeouts& timeouts = {})
      : self_(self), view_(view), flushes_(timeouts) {}

  [[nodiscard]] const Watermarks& watermarks() const { return watermarks_; }
  void merge(const Watermarks& watermarks) { watermarks_.merge(watermarks); }
  void on_report(NodeId from, Report report);

  // Asks the other nodes to take over from this one. It replaces any earlier request.
  void ask_to_leave(const LeaveRequest& request);

  // Says which node runs, or is about to run, the rank of each image of a protected job.
  void on_ranks_placed(std::vector<Bequest> images) { placed_images_ = std::move(images); }

  // Call it after any change to the watermarks, the reports, the view or `own`, whose `committed`,
  // `rollback`, `written` and request to leave it fills in itself. Messages must arrive in
  // order, but all except the newest to each node may be left out.
  [[nodiscard]] Effects step(Instant now, Stamp time_of_day, Progress own);

 private:
  [[nodiscard]] Progress subtree(Progress own) const;
  void decide(RootStep& step);

  NodeId self_;
  const View& view_;
  Watermarks watermarks_;
  LeaveRequest leave_request_;
  std::vector<Bequest> placed_images_;
  std::map<NodeId, Report> reports_;
  Report last_report_;
  std::pair<std::uint32_t, Watermarks> last_sent_;
  Work last_work_;
  Instant next_work_change_;  // The earliest.
  FlushCoordinator flushes_;
  SearchCoordinator searches_;
};

}  // namespace tocsin::checkpoints
