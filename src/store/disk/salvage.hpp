// What a node writes to the checkpoint folder when it exits while others are out of reach: a
// majority, or those that hold the rest of the checkpoint.
//
// A flush needs every node of the view, so these nodes cannot make one. Each writes its own part of
// the confirmed version instead, into a folder whose name all derive from the layout. Nothing is
// committed or removed, so the other side of a partition may go on in the same folder. A later job
// takes that version if the parts make it whole and it is newer than any that is committed.
#pragma once

#include <functional>

#include "store/context.hpp"
#include "store/disk/disk.hpp"

namespace tocsin::store {

// Calls `done` on the server's thread, whatever the outcome. That may be at once.
void salvage(const ServerContext& context, Disk& disk, const std::function<void()>& done);

}  // namespace tocsin::store
