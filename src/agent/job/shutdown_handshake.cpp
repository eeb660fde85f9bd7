#include "agent/job/shutdown_handshake.hpp"

#include <algorithm>

#include "agent/topics.hpp"

namespace tocsin::agent {

ShutdownHandshake::ShutdownHandshake(const AgentContext& context, JobResult job_result,
                                     const std::set<NodeId>& announced)
    : context_(context),
      job_result_(std::move(job_result)),
      announced_(announced),
      timeout_(context.loop, [] {}) {
  timeout_.start(context.settings.pause_tolerance + 1s);
  // Neighbors alone are no majority of a large job, and only one may remove the undo records.
  if (job_result_.is_agreed || !context.settings.protect) return;
  context.node.announce(
      {{static_cast<std::uint8_t>(Topic::stopped_alone), index_of(context.settings.self)}, {}});
}

void ShutdownHandshake::advance() {
  for (const NodeId neighbor : context_.node.neighbors()) {
    if (told_.insert(neighbor).second) {
      context_.node.send(neighbor, wire::encode(AgentMessage{job_result_}));
    }
  }
}

void ShutdownHandshake::on_result(NodeId node, const JobResult& result) {
  informed_.insert(node);
  stopped_.insert(node);
  job_result_.is_agreed |= result.is_agreed;
}

bool ShutdownHandshake::is_final() const {
  const auto has_stopped = [&](NodeId node) {
    return node == context_.settings.self || stopped_.contains(node) || announced_.contains(node);
  };
  int lead = 0;  // Of the nodes that have stopped over the others.
  for (std::size_t index = 0; index < context_.settings.nodes.size(); ++index) {
    const NodeId node = node_at(index);
    if (context_.node.is_evicted(node)) continue;
    lead += has_stopped(node) ? 1 : -1;
  }
  // On a tie, only the half with the lowest node could go on.
  const bool wins_tie = has_stopped(context_.first_live_node());
  return job_result_.is_agreed || lead > 0 || (lead == 0 && wins_tie);
}

bool ShutdownHandshake::is_done() const {
  if (!timeout_.running()) return true;
  if (context_.settings.protect && !is_final()) return false;
  return std::ranges::all_of(context_.node.neighbors(), [&](NodeId node) {
    return told_.contains(node) && informed_.contains(node);
  });
}

}  // namespace tocsin::agent
