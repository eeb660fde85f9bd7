// By default the message goes down a tree that enters each node once: log(ranks) latencies, but the
// root sends all of it log2(nodes) times. A long message, among enough nodes or cores, uses scatter
// and allgather instead (van de Geijn's algorithm), where no rank sends more than twice its size.
//
// Where nodes have shared memory, that serves within each, and their ranks share the sending.
#include "messaging/collectives/algorithms/between_nodes.hpp"
#include "messaging/collectives/algorithms/by_lanes.hpp"
#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {
namespace {

void scatter_and_allgather_by_tree(Schedule& schedule, const Layout& layout, Buffer buffer,
                                   int root) {
  const auto fit = schedule.carry(Fit::pieces);
  // Ranks may describe the message with different datatypes, so it is split as bytes. The allgather
  // writes every byte, and the root's buffer must not be written, so the root works on a copy.
  const bool is_root = layout.self() == root;
  const bool staged = is_root || !buffer.contiguous();
  const Buffer bytes =
      staged ? schedule.scratch_bytes(buffer.size())
             : writable_buffer_of({static_cast<std::byte*>(buffer.first_byte()), buffer.size()});
  if (is_root) schedule.copy(buffer, bytes);

  const std::size_t chunk = bytes.count / layout.size();
  const Blocks chunks(bytes.slice(0, chunk));
  const Buffer mine = chunks[layout.self()];
  scatter(schedule, layout, ConstBlocks(bytes.slice(0, chunk)), mine, root, Sizes::equal);
  allgather(schedule, layout, mine, chunks);
  if (const std::size_t rest = bytes.count % layout.size(); rest > 0) {
    tree_broadcast(schedule, layout.tree(root, radix_for(rest)),
                   bytes.slice(bytes.count - rest, rest));
  }
  if (staged && !is_root) schedule.copy(bytes, buffer);
}

// For the cores of one node: each phase takes one round, and the root needs no copy.
void scatter_and_allgather_directly(Schedule& schedule, Team team, Buffer buffer, int root) {
  const auto fit = schedule.carry(Fit::pieces);
  const Buffer bytes =
      buffer.contiguous()
          ? writable_buffer_of({static_cast<std::byte*>(buffer.first_byte()), buffer.size()})
          : schedule.scratch_bytes(buffer.size());
  const Chunks chunks = Chunks::even(bytes.count, team.size(), root);
  if (team.self == root) {
    if (!buffer.contiguous()) schedule.copy(buffer, bytes);
    for (int distance = 1; distance < team.size(); ++distance) {
      schedule.send_among_many(team.around(distance),
                               chunks.of(bytes, team.index_around(distance)));
    }
    return schedule.wait();
  }
  schedule.receive(team[root], chunks.of(bytes, team.self));
  schedule.wait();
  allgather_chunks(schedule, team, chunks, bytes, root);
  if (!buffer.contiguous()) schedule.copy(bytes, buffer);
}

// A tree of nodes with a high radix. The first rank of a node receives the message, and other ranks
// pass it on, each to one or two children of each level.
void by_wide_tree(Schedule& schedule, const Layout& layout, Buffer buffer, int root) {
  const Layout::Location origin = layout.location_of(root);
  const int nodes = layout.node_count();
  const int radix = radix_between_nodes(layout);
  const auto node_at = [&](int position) { return (origin.node + position) % nodes; };
  // Which rank of the parent's node sends to the node at `position`.
  const auto sender_to = [&](int position) {
    while (position % radix == 0) position /= radix;
    return position % radix;
  };
  const Tree tree((layout.own_node() - origin.node + nodes) % nodes, nodes, radix);
  const Team node = layout.node();
  if (tree.parent && node.self == 0) {
    schedule.receive(layout.peer_on(node_at(*tree.parent), sender_to(tree.mine.first)), buffer);
    schedule.wait();
  }
  node_broadcast(schedule, layout, buffer, tree.parent ? 0 : origin.within);
  for (auto child = tree.children.rbegin(); child != tree.children.rend(); ++child) {
    if (sender_to(child->first) % node.size() == node.self)
      schedule.send(layout.peer_on(node_at(child->first), 0), buffer);
  }
  schedule.wait();
}

}  // namespace

void broadcast(Schedule& schedule, const Layout& layout, Buffer buffer, int root) {
  constexpr std::size_t worth_scattering = 256 << 10;
  constexpr std::size_t chunk_min = 1 << 10;
  constexpr int many = 8;
  const bool many_copy_at_once =
      (layout.has_core_per_rank() ? layout.size() : layout.node_count()) >= many;
  if (buffer.size() == 0) return;
  if (all_share_memory(schedule, layout)) {
    if (layout.node_count() == 1) return node_broadcast(schedule, layout, buffer, root);
    if (suits_high_radix(schedule, layout, buffer.size()))
      return by_wide_tree(schedule, layout, buffer, root);
    return broadcast_by_lanes(schedule, layout, buffer, root);
  }
  const std::size_t worth_direct_scatter = many_copy_at_once ? layout.size() * chunk_min : 32 << 10;
  if (is_small_local_group(layout) && buffer.size() >= worth_direct_scatter) {
    return scatter_and_allgather_directly(schedule, layout.all(), buffer, root);
  }
  if (buffer.size() >= worth_scattering && many_copy_at_once) {
    return scatter_and_allgather_by_tree(schedule, layout, buffer, root);
  }
  tree_broadcast(schedule, layout.tree(root, radix_for(buffer.size(), layout)), buffer);
}

}  // namespace tocsin::messaging::collectives
