#pragma once

#include "agent/job/attempt.hpp"
#include "agent/protect/carry_limit.hpp"
#include "agent/protect/checkpoint_channels.hpp"
#include "agent/protect/demands.hpp"
#include "agent/protect/file_rollback.hpp"
#include "agent/protect/image_sizes.hpp"
#include "agent/protect/image_store.hpp"

namespace tocsin::agent {

// What the checkpoints and the restore of one generation work with. All of it outlives them.
struct ProtectServices {
  const AgentContext& context;
  Attempt& attempt;
  const CheckpointChannels& channels;
  Demands& demands;
  ImageStore& store;
  FileRollback& files;
  ImageSizes& sizes;
  CarryLimit& carry_limit;
  std::uint32_t& first_nodes_per_mpiexec;  // As in the Roster, from which a restore sets it.
};

}  // namespace tocsin::agent
