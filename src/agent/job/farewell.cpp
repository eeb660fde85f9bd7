#include "agent/job/farewell.hpp"

#include <algorithm>

namespace tocsin::agent {

Farewell::Farewell(const Context& context, Verdict verdict)
    : context_(context), verdict_(std::move(verdict)), timeout_(context.loop, [] {}) {
  timeout_.start(context.settings.pause_tolerance + 1s);
}

void Farewell::advance() {
  for (const NodeId neighbor : context_.node.neighbors()) {
    if (told_.insert(neighbor).second) {
      context_.node.send(neighbor, wire::encode(Message{verdict_}));
    }
  }
}

bool Farewell::is_speaker() const {
  // The one that was chosen may have voted and then died; the next in line stands in.
  std::size_t index = index_of(verdict_.speaker);
  const NodeId self = context_.settings.self;
  while (node_at(index) != self && context_.node.is_evicted(node_at(index))) {
    index = (index + 1) % context_.settings.nodes.size();
  }
  return node_at(index) == self;
}

bool Farewell::is_done() const {
  return !timeout_.running() || std::ranges::all_of(context_.node.neighbors(), [&](NodeId node) {
    return told_.contains(node) && excused_.contains(node);
  });
}

}  // namespace tocsin::agent
