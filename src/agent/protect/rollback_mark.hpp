#pragma once

#include <cstdint>

#include "agent/context.hpp"

namespace tocsin::agent {

// Output cannot be taken back, so a line in each stream says that what follows may be a repeat.
// `label` is that of the checkpoint.
void mark_rollback(const AgentContext& context, const Resources& resources, std::uint32_t label);
// The same as a run begins, if its checkpoint folder is that of a run which was cut short.
void mark_rollback_of_earlier_run(const AgentContext& context, const Resources& resources,
                                  std::uint32_t label);

}  // namespace tocsin::agent
