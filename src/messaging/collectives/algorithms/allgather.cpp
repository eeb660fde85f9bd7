// Blocks are gathered up a tree to each node's leader, exchanged among the leaders in log2(nodes)
// rounds (Bruck's algorithm), and broadcast down the tree. Each node receives each block once.
//
// On a single node with a core per rank, or with much data, all ranks run Bruck's algorithm and
// there is no tree. If both hold, each rank sends its block directly to all the others, so that
// none reads data that another core has only just written.
//
// Where nodes have shared memory, each gathers its blocks there, and all of its ranks share the
// exchange with the other nodes.
#include "messaging/collectives/algorithms/between_nodes.hpp"
#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {
namespace {

using BlockOffsets = boost::container::small_vector<std::size_t, small_group + 1>;

// The application's buffer, if its blocks are contiguous and in node order.
std::optional<Buffer> as_packed(const Layout& layout, const Blocks& all,
                                const BlockOffsets& offsets) {
  if (!layout.in_order()) return std::nullopt;
  if (all.equal() && all.run(0, layout.size()).contiguous()) {
    return writable_buffer_of({static_cast<std::byte*>(all[0].first_byte()), offsets.back()});
  }
  auto* start = static_cast<std::byte*>(all[0].first_byte());
  for (int rank = 0; rank < layout.size(); ++rank) {
    const Buffer block = all[rank];
    if (!block.contiguous() || block.first_byte() != displaced(start, offsets[rank])) {
      return std::nullopt;
    }
  }
  return writable_buffer_of({start, offsets.back()});
}

BlockOffsets offsets_of_nodes(const Layout& layout, const BlockOffsets& offsets) {
  BlockOffsets of_nodes;
  for (int each = 0; each <= layout.node_count(); ++each) {
    of_nodes.push_back(offsets[layout.node_start(each)]);
  }
  return of_nodes;
}

void by_node(Schedule& schedule, const Layout& layout, Buffer packed, const BlockOffsets& offsets) {
  const Tree node(layout.node(), radix_for(packed.count));
  const int start = layout.node_start(layout.leaders().self);
  const auto part = [&](const Subtree& ranks) {
    const std::size_t first = offsets[start + ranks.first];
    return packed.slice(first, offsets[start + ranks.first + ranks.size] - first);
  };
  for (const Subtree& child : node.children) schedule.receive(child.peer, part(child));
  schedule.wait();
  if (node.parent) {
    schedule.send(*node.parent, part(node.mine));
    schedule.wait();
  } else {
    const BlockOffsets of_nodes = offsets_of_nodes(layout, offsets);
    allgather_in_team(schedule, layout.leaders(), packed, {of_nodes.data(), of_nodes.size()});
  }
  tree_broadcast(schedule, node, packed);
}

void with_shared_memory(Schedule& schedule, const Layout& layout, ConstBuffer mine, Buffer packed,
                        const BlockOffsets& offsets) {
  const std::span<std::byte> bytes = packed_output(schedule, packed);
  const Team node = layout.node();
  const std::size_t* starts = &offsets[layout.node_start(layout.own_node())];
  const Parts blocks = schedule.scratch_array<std::span<std::byte>>(node.size());
  for (int index = 0; index < node.size(); ++index)
    blocks[index] = bytes.subspan(starts[index], starts[index + 1] - starts[index]);
  const std::span<std::byte> own = blocks[node.self];
  if (mine.first_byte() != own.data()) schedule.copy(mine, writable_buffer_of(own));
  node_allgather(schedule, layout, own, blocks, longest_of(blocks));
  if (layout.node_count() == 1) return;
  const BlockOffsets of_nodes = offsets_of_nodes(layout, offsets);
  allgather_between_nodes(schedule, layout, bytes, {of_nodes.data(), of_nodes.size()});
}

}  // namespace

void allgather(Schedule& schedule, const Layout& layout, ConstBuffer mine, const Blocks& all) {
  BlockOffsets offsets(layout.size() + 1);  // By position in node order.
  for (int position = 0; position < layout.size(); ++position) {
    offsets[position + 1] = offsets[position] + all[layout.rank_at(position)].size();
  }
  if (offsets.back() == 0) return;
  const std::optional<Buffer> direct = as_packed(layout, all, offsets);
  const Buffer packed = direct ? *direct : schedule.scratch_bytes(offsets.back());
  const auto block_at = [&](int position) {
    return packed.slice(offsets[position], offsets[position + 1] - offsets[position]);
  };
  const int own_position = layout.node_start(layout.leaders().self) + layout.node().self;
  const Buffer own_block = direct ? all[layout.self()] : block_at(own_position);

  const bool much_data = packed.count > layout.size() * short_message;
  const bool to_all = is_small_local_group(layout) && much_data;
  const bool copies_later = to_all && mine.contiguous();  // Overlaps with the peers' reads.
  const bool is_shared = all_share_memory(schedule, layout);
  if (!copies_later && !is_shared) schedule.copy(mine, own_block);
  if (is_shared) {
    // A post tells only the longest block's size, so a reader could not see that another was cut.
    const auto fit =
        schedule.carry(layout.node_count() == 1 && all.equal() ? Fit::whole : Fit::exact);
    with_shared_memory(schedule, layout, mine, packed, offsets);
  } else if (to_all) {
    const ConstBuffer own = mine.contiguous() ? mine : ConstBuffer(block_at(own_position));
    const Team team = layout.all();
    const auto fit = schedule.carry(Fit::whole);
    for (int distance = 1; distance < team.size(); ++distance) {
      schedule.send_among_many(team.around(distance), own);
    }
    for (int distance = 1; distance < team.size(); ++distance) {
      schedule.receive(team.around(-distance), block_at(team.index_around(-distance)));
    }
    if (copies_later) schedule.copy(mine, own_block);
    schedule.wait();
  } else if (layout.has_core_per_rank() || (layout.node_count() == 1 && much_data)) {
    allgather_in_team(schedule, layout.all(), packed, {offsets.data(), offsets.size()});
  } else {
    by_node(schedule, layout, packed, offsets);
  }

  if (direct) return;
  for (int position = 0; position < layout.size(); ++position) {
    schedule.copy(block_at(position), all[layout.rank_at(position)]);
  }
}

}  // namespace tocsin::messaging::collectives
