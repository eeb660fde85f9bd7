// Lets any number of nodes leave at once, with the checkpoint never less safe for it. A leaver
// stays a member, and serves its shards, until the nodes that stay have a layout of their own.
//
//   Once                                      The root
//   every node of the wave has asked          names heirs, which copy the leavers' shards
//   the nodes that stay hold every shard      lays the version out on them alone
//   that layout is confirmed                  sets `handed_over`
//   the version on disk needs no leaver       sets `released`, and the leavers go
//
// These are the steps that follow a crash, taken while the old layout is still whole. So if the
// leavers are killed before the end, that costs what their crash would have cost.
//
// With a disk in each node, the last step takes a flush. The leavers write empty parts and the
// commit record, so their disks tell of the new flush and it may supersede the old. But only the
// other parts are counted, so a later job needs none of the leavers' disks.
//
// See journal/preemption.md.
#pragma once

#include <vector>

#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

// The value of RootStep::leavers. A node that has been told `handed_over` may be gone at any time,
// so it is among them for as long as it asks.
[[nodiscard]] Leavers choose_leavers(const RootStep& step);

[[nodiscard]] std::vector<NodeId> nodes_that_stay(const RootStep& step);
// Has only the holdings of those nodes.
[[nodiscard]] Progress held_by_stayers(const RootStep& step);

// Whether the layout gives a shard or parity to a leaver.
[[nodiscard]] bool depends_on_leaver(const RootStep& step, const Layout& layout);
// Whether it passes over a node that has room and stays, as after a withdrawn request.
[[nodiscard]] bool leaves_out_stayer(const RootStep& step, const Layout& layout);
// Whether a flush that may have a commit record counts on a leaver's own disk.
[[nodiscard]] bool disk_depends_on_leaver(const RootStep& step);

// The nodes that stay cannot hold the version. Returns whether that calls a hand-over off.
bool hold_leavers_back(RootStep& step);
// Sets `handed_over` and `released` when they are due. It follows the root's other decisions.
void release_leavers(RootStep& step);

}  // namespace tocsin::checkpoints
