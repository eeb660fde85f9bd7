#pragma once

#include <set>

#include "agent/context.hpp"
#include "agent/messages.hpp"

namespace tocsin::agent {

// Keeps a node that knows the job's result running until its neighbors know the result too. If
// nodes exited sooner, a slow node could be left without a majority until the outage timeout.
//
// Each node sends the result to its neighbors, so receiving it from a neighbor proves that the
// neighbor knows it. The last message can always be lost (the two generals' problem). The wait then
// ends when the neighbor's port closes, or a second after the pause tolerance.
class ShutdownHandshake {
 public:
  // The caller keeps in `announced` the nodes that have announced Topic::stopped_alone.
  ShutdownHandshake(const AgentContext& context, JobResult job_result,
                    const std::set<NodeId>& announced);

  // `node` knows the result, or its agent has exited.
  void mark_informed(NodeId node) { informed_.insert(node); }
  // `node` has sent its own result, so it will run no more ranks.
  void on_result(NodeId node, const JobResult& result);
  // Sends the result to every neighbor that has not been sent it. Evictions create new neighbors.
  void advance();

  [[nodiscard]] bool is_done() const;
  // Whether the job is over everywhere: the nodes have agreed on that, or a majority has stopped.
  // If not, this node may be cut off from a job that goes on, and must remove nothing of that
  // job's.
  [[nodiscard]] bool is_final() const;
  [[nodiscard]] const JobResult& job_result() const { return job_result_; }

 private:
  const AgentContext& context_;
  JobResult job_result_;
  const std::set<NodeId>& announced_;
  std::set<NodeId> told_;
  std::set<NodeId> informed_;
  std::set<NodeId> stopped_;
  Timer timeout_;
};

}  // namespace tocsin::agent
