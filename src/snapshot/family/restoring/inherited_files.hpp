// The ranks of a node have one offset in a file that mpiexec was started with, as by `3>result`. A
// restored rank takes it from its agent if that has the same. Otherwise, as after a move, each
// restorer opens the file and offers it to the agent, which gives all of them the first.
#pragma once

#include <vector>

#include "board/checkpoint_channel.hpp"
#include "snapshot/family/restoring/shared_files.hpp"
#include "snapshot/image/description.hpp"

namespace tocsin::snapshot::family {

// After a move, call it before any file is opened again.
void disown_inherited_files();

// Replaces such descriptors among `opened`, and adds those that it lacks. Throws Error.
void share_inherited_files(const std::vector<image::Description>& images, int shard,
                           const board::CheckpointChannel& agent, bool has_moved,
                           std::vector<OpenedFile>& opened);

}  // namespace tocsin::snapshot::family
