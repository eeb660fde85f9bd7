// Writes the protocols' events and counters to the event log.
#pragma once

#include <cstdint>

#include "agent/context.hpp"
#include "protocol/effects.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::agent {

void log_event(const AgentContext& context, const protocol::Placement& placement,
               const protocol::Event& event, std::int64_t time_ns);
void log_counters(const AgentContext& context);

}  // namespace tocsin::agent
