// Gather and scatter are mirror images. On one node, equal blocks go through shared memory unless
// they are long. Across nodes, blocks travel packed along a tree that enters each node once, so the
// root has about twenty peers instead of thousands. Each level of the tree costs one more copy, so
// in a small group the root exchanges long or varying blocks with each rank directly.
//
// Where sizes vary, the senders' sizes are sent ahead of the blocks. A receive buffer may thus be
// larger than its block, as it may in a small group.
#include <memory>
#include <numeric>
#include <optional>
#include <type_traits>
#include <utility>

#include "messaging/collectives/algorithms/between_nodes.hpp"
#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {
namespace {

// Longer blocks of a scatter are better copied out of the root's buffer, by all ranks at once.
constexpr std::size_t shared_block_max = 32 << 10;

// A gather receives from a child, and a scatter sends to it.
void transfer_with_child(Schedule& schedule, int peer, Buffer block) {
  schedule.receive(peer, block);
}
void transfer_with_child(Schedule& schedule, int peer, ConstBuffer block) {
  block.size() > shared_block_max ? schedule.send_among_many(peer, block)
                                  : schedule.send(peer, block);
}

// The size of the block at each position of one rank's subtree.
class SizeTable {
 public:
  SizeTable(Schedule& schedule, const Subtree& whole, std::size_t each)
      : first_(whole.first), sizes_(schedule.scratch_array(whole.size, each)) {}

  [[nodiscard]] std::size_t& operator[](int position) const { return sizes_[position - first_]; }
  [[nodiscard]] std::size_t total(const Subtree& ranks) const {
    return std::reduce(of(ranks).begin(), of(ranks).end());
  }
  [[nodiscard]] Buffer buffer(const Subtree& ranks) const {
    return writable_buffer_of(std::as_writable_bytes(of(ranks)));
  }

 private:
  [[nodiscard]] std::span<std::size_t> of(const Subtree& ranks) const {
    return sizes_.subspan(ranks.first - first_, ranks.size);
  }

  int first_;
  std::span<std::size_t> sizes_;
};

// `Memory` is the type of the root's blocks: `void` for a gather, `const void` for a scatter.
template <typename Memory>
class GatherScatterTree {
 public:
  static constexpr bool gathers = !std::is_const_v<Memory>;
  using Block = TypedMemory<Memory>;
  using Own = std::conditional_t<gathers, ConstBuffer, Buffer>;

  static void write(Schedule& schedule, const Layout& layout, const BlocksOf<Memory>& all, Own mine,
                    int root, Sizes sizes) {
    const bool is_root = layout.self() == root;
    // With a core per rank, a tree forwards short blocks faster than the root can send them all.
    const bool root_is_busy = !gathers && sizes == Sizes::equal && layout.has_core_per_rank() &&
                              layout.size() >= 8 && mine.size() <= 128;
    // A message between nodes costs as much as copying several of these blocks.
    const bool is_worth_packing = sizes == Sizes::equal && layout.node_count() > 1 &&
                                  mine.size() <= (gathers ? short_message : 8 << 10);
    if (sizes == Sizes::equal && mine.size() == 0) return;
    if (layout.size() <= small_group && !root_is_busy && !is_worth_packing) {
      const auto fit = schedule.carry(Fit::whole);
      is_root ? star_root(schedule, layout, all) : star_leaf(schedule, layout.all()[root], mine);
    } else {
      by_tree(schedule, layout, all, mine, root, sizes);
    }
    if (is_root) move(schedule, mine, all[root]);
    schedule.wait();
  }

 private:
  // Copies toward the root in a gather, and away from it in a scatter.
  static void move(Schedule& schedule, Own leafward, Block rootward) {
    if constexpr (gathers) {
      schedule.copy(leafward, rootward);
    } else {
      schedule.copy(rootward, leafward);
    }
  }
  static void transfer_with_parent(Schedule& schedule, int peer, Own block) {
    transfer_with_child(schedule, peer, block);
    schedule.wait();
  }

  // A gather's relays pack what they receive, so only a scatter's leaves may have room to spare.
  static Fit fit_for(const Subtree& ranks) {
    return !gathers && ranks.size == 1 ? Fit::whole : Fit::exact;
  }

  static void star_root(Schedule& schedule, const Layout& layout, const BlocksOf<Memory>& all) {
    for (int rank = 0; rank < layout.size(); ++rank) {
      if (rank == layout.self() || all[rank].size() == 0) continue;
      transfer_with_child(schedule, layout.all()[rank], all[rank]);
    }
  }
  static void star_leaf(Schedule& schedule, int root, Own mine) {
    if (mine.size() > 0) transfer_with_parent(schedule, root, mine);
  }

  static void by_tree(Schedule& schedule, const Layout& layout, const BlocksOf<Memory>& all,
                      Own mine, int root, Sizes sizes) {
    const Tree& tree = layout.tree(root, !gathers && layout.size() <= small_group ? 2 : 8);
    const SizeTable table(schedule, tree.mine, mine.size());
    const std::span blocks = schedule.scratch_array<Block>(tree.parent ? 0 : layout.size());
    for (int position = 0; position < std::ssize(blocks); ++position) {
      blocks[position] = all[layout.rank_at(position, root)];
      if (!gathers || sizes == Sizes::varying) table[position] = blocks[position].size();
    }
    const auto pass_blocks = [=](Schedule& rest) {
      tree.parent ? relay(rest, tree, mine, table) : tree_root(rest, tree, blocks, table);
    };
    if (sizes == Sizes::equal) return pass_blocks(schedule);

    if constexpr (gathers) {
      for (const Subtree& child : tree.children) schedule.receive(child.peer, table.buffer(child));
    } else if (tree.parent) {
      schedule.receive(*tree.parent, table.buffer(tree.mine));
    }
    schedule.keep(*mine.type);
    for (const Block& block : blocks) schedule.keep(*block.type);
    schedule.then([=](Schedule& rest) {
      if constexpr (!gathers) {
        for (const Subtree& child : tree.children) rest.send(child.peer, table.buffer(child));
      } else if (tree.parent) {
        rest.send(*tree.parent, table.buffer(tree.mine));
      }
      pass_blocks(rest);
    });
  }

  // A subtree's blocks as a single buffer, if each is completely filled and they are adjacent.
  static std::optional<Block> as_one(std::span<const Block> blocks, const SizeTable& table,
                                     const Subtree& ranks) {
    Block whole = blocks[ranks.first].slice(0, 0);
    for (int position = ranks.first; position < ranks.first + ranks.size; ++position) {
      const Block& block = blocks[position];
      const bool follows =
          block.type == whole.type && block.base == whole.slice(whole.count, 0).base;
      if (!follows || block.size() != table[position]) return std::nullopt;
      whole.count += block.count;
    }
    return whole;
  }

  static void tree_root(Schedule& schedule, const Tree& tree, std::span<const Block> blocks,
                        const SizeTable& table) {
    for (const Subtree& child : tree.children) {
      const auto fit = schedule.carry(fit_for(child));
      if (const std::optional<Block> whole = as_one(blocks, table, child)) {
        transfer_with_child(schedule, child.peer, *whole);
        continue;
      }
      const Buffer packed = schedule.scratch_bytes(table.total(child));
      if constexpr (gathers) {
        schedule.receive(child.peer, packed);
        schedule.wait();
      }
      std::size_t offset = 0;
      for (int position = child.first; position < child.first + child.size; ++position) {
        move(schedule, packed.slice(offset, table[position]), blocks[position]);
        offset += table[position];
      }
      if constexpr (!gathers) schedule.send(child.peer, packed);
    }
  }

  static void relay(Schedule& schedule, const Tree& tree, Own mine, const SizeTable& table) {
    if (tree.children.empty()) {
      const auto fit = schedule.carry(fit_for(tree.mine));
      return transfer_with_parent(schedule, *tree.parent, mine);
    }
    const Buffer packed = schedule.scratch_bytes(table.total(tree.mine));
    if constexpr (!gathers) transfer_with_parent(schedule, *tree.parent, packed);
    const std::size_t own_size = table[tree.mine.first];
    std::size_t offset = own_size;
    for (const Subtree& child : tree.children) {
      const auto fit = schedule.carry(fit_for(child));
      const std::size_t size = table.total(child);
      transfer_with_child(schedule, child.peer, Block(packed.slice(offset, size)));
      offset += size;
    }
    move(schedule, mine, packed.slice(0, own_size));
    schedule.wait();
    if constexpr (gathers) transfer_with_parent(schedule, *tree.parent, packed);
  }
};

// Longer blocks are not worth an extra copy.
bool may_copy_twice(ConstBuffer mine, Sizes sizes) {
  return sizes == Sizes::equal && mine.size() > 0 && mine.size() <= 64 << 10;
}

void gather_in_shared_memory(Schedule& schedule, const Layout& layout, ConstBuffer mine,
                             const Blocks& all, int root) {
  const auto fit = schedule.carry(Fit::whole);
  if (layout.self() != root)
    return node_allgather(schedule, layout, packed_input(schedule, mine), {}, mine.size());
  const Buffer whole = all.run(0, layout.size());
  const std::span<std::byte> bytes = packed_output(schedule, whole);
  const Parts blocks = cut_into_parts(schedule, bytes, layout.size(), all[0].size());
  const std::span<std::byte> own = std::exchange(blocks[root], {});
  if (mine.first_byte() != own.data()) schedule.copy(mine, writable_buffer_of(own));
  node_allgather(schedule, layout, {}, blocks, all[0].size());
  unpack_output(schedule, bytes, whole);
}

// `whole`, which has a block for each rank of the node, is significant only at `root`. That is an
// index within the node.
void node_scatter(Schedule& schedule, const Layout& layout, ConstBuffer whole, Buffer mine,
                  int root) {
  const Team node = layout.node();
  const std::size_t block_size = node.self == root ? whole.size() / node.size() : mine.size();
  const auto fit = schedule.carry(Fit::whole);
  if (node.self != root && block_size > shared_block_max) {
    schedule.receive(node[root], mine);
  } else if (node.self != root) {
    const std::span<std::byte> bytes = packed_output(schedule, mine);
    node_alltoall(schedule, layout, {}, schedule.scratch_array(1, bytes), block_size, root);
    unpack_output(schedule, bytes, mine);
  } else {
    const ConstBlocks blocks(whole.slice(0, whole.count / node.size()));
    if (block_size > shared_block_max) {
      for (int distance = 1; distance < node.size(); ++distance)
        schedule.send_among_many(node.around(distance), blocks[node.index_around(distance)]);
    } else {
      const ByteView bytes = packed_input(schedule, whole);
      node_alltoall(schedule, layout, cut_into_parts(schedule, bytes, node.size(), block_size), {},
                    block_size);
    }
    schedule.copy(blocks[root], mine);
  }
}

// The root hands each other node's blocks to a rank of its own node, so that those share the system
// calls. The first rank of each node receives its blocks, and deals them out.
void scatter_through_neighbors(Schedule& schedule, const Layout& layout, const ConstBlocks& all,
                               Buffer mine, int root) {
  const Layout::Location origin = layout.location_of(root);
  const int neighbors = layout.node_size(origin.node) - 1;
  const auto sender_to = [&](int node) {
    const int turn = node < origin.node ? node : node - 1;
    return layout.peer_on(origin.node, origin.within + 1 + turn % neighbors);
  };
  const auto blocks_of = [&](int node) {
    return all.run(layout.node_start(node), layout.node_size(node));
  };
  const auto receive_blocks_of = [&](int node, int sender) {
    const Buffer blocks = schedule.scratch_bytes(layout.node_size(node) * mine.size());
    schedule.receive(sender, blocks);
    schedule.wait();
    return blocks;
  };

  const int own_node = layout.own_node();
  if (own_node != origin.node) {
    const bool leads = layout.node().self == 0;
    return node_scatter(schedule, layout,
                        leads ? receive_blocks_of(own_node, sender_to(own_node)) : Buffer(), mine,
                        0);
  }
  const bool is_root = layout.self() == root;
  for (int node = 0; node < layout.node_count(); ++node) {
    if (node == own_node) continue;
    if (is_root) schedule.send_among_many(sender_to(node), blocks_of(node));
    if (sender_to(node) == layout.all()[layout.self()])
      schedule.send(layout.peer_on(node, 0), receive_blocks_of(node, layout.all()[root]));
  }
  node_scatter(schedule, layout, is_root ? blocks_of(own_node) : ConstBuffer(), mine,
               origin.within);
}

}  // namespace

void gather(Schedule& schedule, const Layout& layout, ConstBuffer mine, const Blocks& all, int root,
            Sizes sizes) {
  if (may_copy_twice(mine, sizes) && layout.node_count() == 1 && shares_memory(schedule, layout))
    return gather_in_shared_memory(schedule, layout, mine, all, root);
  GatherScatterTree<void>::write(schedule, layout, all, mine, root, sizes);
}

void scatter(Schedule& schedule, const Layout& layout, const ConstBlocks& all, Buffer mine,
             int root, Sizes sizes) {
  const bool may_copy = may_copy_twice(mine, sizes);
  if (may_copy && layout.node_count() == 1 && shares_memory(schedule, layout)) {
    const ConstBuffer whole = layout.self() == root ? all.run(0, layout.size()) : ConstBuffer();
    node_scatter(schedule, layout, whole, mine, root);
  } else if (may_copy && layout.in_order() && suits_high_radix(schedule, layout, 0) &&
             layout.node_count() <= radix_between_nodes(layout)) {
    scatter_through_neighbors(schedule, layout, all, mine, root);
  } else {
    GatherScatterTree<const void>::write(schedule, layout, all, mine, root, sizes);
  }
  schedule.wait();
}

}  // namespace tocsin::messaging::collectives
