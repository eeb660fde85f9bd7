// A message goes down a tree that enters each node once: log(ranks) latencies, but the root sends
// all of it log2(nodes) times. So a long one, among enough nodes or cores, is scattered and then
// gathered by all (van de Geijn's algorithm), in which nobody sends more than twice its size.
#include <algorithm>

#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {
namespace {

void scatter_and_gather(Schedule& schedule, const Layout& layout, Buffer buffer, int root) {
  // Ranks may describe the message by different types, so it is cut up as bytes. The gather writes
  // all of them, which must not happen to the root's buffer.
  const bool is_root = layout.self() == root;
  const bool staged = is_root || !buffer.contiguous();
  const Buffer bytes =
      staged ? schedule.scratch_bytes(buffer.size())
             : writable_buffer_of({static_cast<std::byte*>(buffer.first_byte()), buffer.size()});
  if (is_root) schedule.copy(buffer, bytes);

  const std::size_t share = bytes.count / layout.size();
  const Blocks shares(bytes.slice(0, share));
  const Buffer mine = shares[layout.self()];
  scatter(schedule, layout, ConstBlocks(bytes.slice(0, share)), mine, root, Sizes::equal);
  allgather(schedule, layout, mine, shares);
  if (const std::size_t rest = bytes.count % layout.size(); rest > 0) {
    send_down(schedule, layout.tree(root, radix_for(rest)), bytes.slice(bytes.count - rest, rest));
  }
  if (staged && !is_root) schedule.copy(bytes, buffer);
}

}  // namespace

void broadcast(Schedule& schedule, const Layout& layout, Buffer buffer, int root) {
  constexpr std::size_t worth_scattering = 256 << 10;
  constexpr int enough = 8;
  const bool many_copy_at_once = (layout.roomy() ? layout.size() : layout.node_count()) >= enough;
  if (buffer.size() == 0) return;
  if (buffer.size() >= worth_scattering && many_copy_at_once) {
    return scatter_and_gather(schedule, layout, buffer, root);
  }
  // Where every rank has a core, a hop costs little more than a send, so the tree is less flat.
  const int radix = std::min(radix_for(buffer.size()), layout.roomy() ? 4 : 8);
  send_down(schedule, layout.tree(root, radix), buffer);
}

}  // namespace tocsin::messaging::collectives
