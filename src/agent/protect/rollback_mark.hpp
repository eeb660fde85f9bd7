#pragma once

#include <cstdint>

#include "agent/context.hpp"

namespace tocsin::agent {

// Output cannot be taken back, so a line in each stream says that what follows may be a repeat.
// `label` is that of the checkpoint.
void mark_rollback(const AgentContext& context, const Resources& resources, std::uint32_t label);

}  // namespace tocsin::agent
