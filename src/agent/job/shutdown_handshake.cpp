#include "agent/job/shutdown_handshake.hpp"

#include <algorithm>

namespace tocsin::agent {

ShutdownHandshake::ShutdownHandshake(const AgentContext& context, JobResult job_result)
    : context_(context), job_result_(std::move(job_result)), timeout_(context.loop, [] {}) {
  timeout_.start(context.settings.pause_tolerance + 1s);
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
  int lead = 0;  // Of the nodes that have stopped over the others.
  for (std::size_t index = 0; index < context_.settings.nodes.size(); ++index) {
    const NodeId node = node_at(index);
    if (context_.node.is_evicted(node)) continue;
    lead += node == context_.settings.self || stopped_.contains(node) ? 1 : -1;
  }
  // On a tie, only the half with the lowest node could go on.
  const NodeId lowest = context_.first_live_node();
  const bool wins_tie = lowest == context_.settings.self || stopped_.contains(lowest);
  return job_result_.is_agreed || lead > 0 || (lead == 0 && wins_tie);
}

bool ShutdownHandshake::is_done() const {
  return !timeout_.running() || std::ranges::all_of(context_.node.neighbors(), [&](NodeId node) {
    return told_.contains(node) && informed_.contains(node);
  });
}

}  // namespace tocsin::agent
