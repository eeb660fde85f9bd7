#pragma once

#include "agent/context.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::agent {

// Tells the user, and the event log, where a rollback has kept bytes that may be somebody else's.
void report_kept(const AgentContext& context, const snapshot::files::Kept& kept);
// Only the first, for whoever has outlived all of the job's agents.
void print_kept(const snapshot::files::Kept& kept);

}  // namespace tocsin::agent
