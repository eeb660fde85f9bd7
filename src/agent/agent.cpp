#include "agent/agent.hpp"

#include <algorithm>

#include "agent/limits.hpp"
#include "agent/node_agent.hpp"

namespace tocsin::agent {

Outcome run(const Settings& settings, Resources resources) {
  block_signals();
  adopt_orphans();
  reserve_descriptors(std::min<std::size_t>(descriptor_limit(), 4096));
  raise_priority();
  return NodeAgent(settings, std::move(resources)).run();
}

}  // namespace tocsin::agent
