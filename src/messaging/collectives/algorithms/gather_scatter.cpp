// Gather and scatter are mirror images. In a small group the root deals with each rank directly.
// In a large one, blocks travel packed along a tree that enters each node once, so that the root
// has some twenty peers and not thousands; each level of the tree costs one more copy. If only the
// root knows the sizes, the ranks in between first learn their subtrees' from below.
#include <algorithm>
#include <numeric>
#include <type_traits>

#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {
namespace {

constexpr int radix = 8;

// Between a rank and one nearer the leaves: gathering receives, and scattering sends.
void transfer_below(Schedule& schedule, int peer, Buffer block) { schedule.receive(peer, block); }
void transfer_below(Schedule& schedule, int peer, ConstBuffer block) { schedule.send(peer, block); }

// `Memory` is that of the root's blocks: `void` to gather, and `const void` to scatter.
template <typename Memory>
class Funnel {
 public:
  static constexpr bool gathers = !std::is_const_v<Memory>;
  using Block = TypedMemory<Memory>;
  using Own = std::conditional_t<gathers, ConstBuffer, Buffer>;

  static void write(Schedule& schedule, const Layout& layout, const BlocksOf<Memory>& all, Own mine,
                    int root, Sizes sizes) {
    const bool is_root = layout.self() == root;
    if (layout.size() <= small_group) {
      is_root ? star_root(schedule, layout, all) : star_leaf(schedule, layout.all()[root], mine);
    } else if (is_root) {
      tree_root(schedule, layout, all);
    } else {
      tree_member(schedule, layout.tree(root, radix), layout.all()[root], mine, sizes);
    }
    if (is_root) move(schedule, mine, all[root]);
    schedule.wait();
  }

 private:
  // In the direction of the collective.
  static void move(Schedule& schedule, Own leafward, Block rootward) {
    if constexpr (gathers) {
      schedule.copy(leafward, rootward);
    } else {
      schedule.copy(rootward, leafward);
    }
  }
  static void transfer_above(Schedule& schedule, int peer, Own block) {
    transfer_below(schedule, peer, block);
    schedule.wait();
  }

  static void star_root(Schedule& schedule, const Layout& layout, const BlocksOf<Memory>& all) {
    for (int rank = 0; rank < layout.size(); ++rank) {
      if (rank == layout.self() || all[rank].size() == 0) continue;
      transfer_below(schedule, layout.all()[rank], all[rank]);
    }
  }
  static void star_leaf(Schedule& schedule, int root, Own mine) {
    if (mine.size() > 0) transfer_above(schedule, root, mine);
  }

  static void tree_root(Schedule& schedule, const Layout& layout, const BlocksOf<Memory>& all) {
    const auto rank_at = [&](int position) { return layout.rank_at(position, layout.self()); };
    for (const Subtree& child : layout.tree(layout.self(), radix).children) {
      const int first_rank = rank_at(child.first);
      const int end = child.first + child.size;
      bool consecutive = all.equal();
      std::size_t size = 0;
      for (int position = child.first; position < end; ++position) {
        consecutive = consecutive && rank_at(position) == first_rank + position - child.first;
        size += all[rank_at(position)].size();
      }
      if (consecutive) {
        transfer_below(schedule, child.peer, all.run(first_rank, child.size));
        continue;
      }
      const Buffer packed = schedule.scratch_bytes(size);
      if constexpr (gathers) {
        schedule.receive(child.peer, packed);
        schedule.wait();
      }
      std::ptrdiff_t offset = 0;
      for (int position = child.first; position < end; ++position) {
        const Block block = all[rank_at(position)];
        move(schedule, packed.slice(offset, block.size()), block);
        offset += static_cast<std::ptrdiff_t>(block.size());
      }
      if constexpr (!gathers) schedule.send(child.peer, packed);
    }
  }

  static void tree_member(Schedule& schedule, const Tree& tree, int root, Own mine, Sizes sizes) {
    // The sizes of this rank's block, of each child's subtree, and of all that together.
    const std::size_t count = tree.children.size() + 2;
    const std::span parts(
        static_cast<std::size_t*>(schedule.scratch_bytes(count * sizeof(std::size_t)).base), count);
    const auto part = [parts](std::size_t index) {
      return writable_buffer_of(std::as_writable_bytes(parts.subspan(index, 1)));
    };
    parts[0] = mine.size();
    for (std::size_t index = 0; index < tree.children.size(); ++index) {
      parts[index + 1] = tree.children[index].size * mine.size();
      if (sizes == Sizes::varying) schedule.receive(tree.children[index].peer, part(index + 1));
    }

    const auto pass_on = [=](Schedule& rest) {
      parts.back() = std::accumulate(parts.begin(), parts.end() - 1, std::size_t{0});
      if (sizes == Sizes::varying && *tree.parent != root) rest.send(*tree.parent, part(count - 1));
      relay(rest, tree, mine, parts);
    };
    if (sizes == Sizes::equal) return pass_on(schedule);
    schedule.keep(*mine.type);
    schedule.then(pass_on);
  }

  static void relay(Schedule& schedule, const Tree& tree, Own mine,
                    std::span<const std::size_t> parts) {
    if (tree.children.empty()) return transfer_above(schedule, *tree.parent, mine);
    const Buffer packed = schedule.scratch_bytes(parts.back());
    if constexpr (!gathers) transfer_above(schedule, *tree.parent, packed);
    std::size_t offset = parts[0];
    for (std::size_t index = 0; index < tree.children.size(); ++index) {
      transfer_below(schedule, tree.children[index].peer,
                     Block(packed.slice(offset, parts[index + 1])));
      offset += parts[index + 1];
    }
    move(schedule, mine, packed.slice(0, parts[0]));
    schedule.wait();
    if constexpr (gathers) transfer_above(schedule, *tree.parent, packed);
  }
};

}  // namespace

void gather(Schedule& schedule, const Layout& layout, ConstBuffer mine, const Blocks& all, int root,
            Sizes sizes) {
  Funnel<void>::write(schedule, layout, all, mine, root, sizes);
}

void scatter(Schedule& schedule, const Layout& layout, const ConstBlocks& all, Buffer mine,
             int root, Sizes sizes) {
  Funnel<const void>::write(schedule, layout, all, mine, root, sizes);
}

}  // namespace tocsin::messaging::collectives
