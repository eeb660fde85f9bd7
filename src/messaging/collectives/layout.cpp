#include "messaging/collectives/layout.hpp"

#include <algorithm>
#include <bit>
#include <numeric>
#include <unordered_map>
#include <utility>

#include "messaging/collectives/pairwise.hpp"

namespace tocsin::messaging::collectives {

Layout::Layout(std::span<const NodeId> nodes, std::vector<int> peers, int self, int cores)
    : peers_(std::move(peers)), self_(self), ordered_ranks_(size()), ordered_peers_(size()) {
  std::unordered_map<NodeId, int> numbers;
  std::vector<int> node_sizes;
  locations_.reserve(peers_.size());
  for (int rank = 0; rank < size(); ++rank) {
    const auto [entry, is_new] = numbers.try_emplace(nodes[rank], node_count());
    if (is_new) {
      leaders_.push_back(peers_[rank]);
      node_sizes.push_back(0);
    }
    locations_.push_back({entry->second, node_sizes[entry->second]++});
  }
  node_starts_.resize(node_sizes.size() + 1);
  std::partial_sum(node_sizes.begin(), node_sizes.end(), node_starts_.begin() + 1);

  for (int rank = 0; rank < size(); ++rank) {
    const int position = node_starts_[locations_[rank].node] + locations_[rank].within;
    ordered_ranks_[position] = rank;
    ordered_peers_[position] = peers_[rank];
    in_order_ = in_order_ && position == rank;
  }

  node_ = locations_[self].node;
  has_core_per_rank_ = node_count() == 1 && size() <= cores;
  subteam_count_ = static_cast<int>(std::bit_floor<unsigned>(std::ranges::min(node_sizes)));
  const int subteam = Subteams(node(), subteam_count_).mine();
  for (int each = 0; each < node_count(); ++each) {
    subteam_leaders_.push_back(Subteams(team_on(each, 0), subteam_count_).leader(subteam));
  }
}

Team Layout::team_on(int node, int self) const {
  return {std::span(ordered_peers_).subspan(node_starts_[node], node_size(node)), self};
}

Team Layout::node() const { return team_on(node_, locations_[self_].within); }

int Layout::rank_at(int position, int root) const {
  const auto [node, within] = locations_[root];
  const int onward = position < node_size(node) ? (within + position) % node_size(node) : position;
  return ordered_ranks_[(node_starts_[node] + onward) % size()];
}

template <typename Make>
const Tree& Layout::CachedTree::get(int wanted_root, int wanted_radix, Make make) {
  if (!tree) {
    tree = std::make_unique<Tree>(make());
  } else if (root != wanted_root || radix != wanted_radix) {
    *tree = make();
  }
  root = wanted_root;
  radix = wanted_radix;
  return *tree;
}

const Tree& Layout::tree(int root, int radix) const {
  return last_tree_.get(root, radix, [&] { return make_tree(root, radix); });
}

const Tree& Layout::node_tree(int root, int radix) const {
  return last_node_tree_.get(root, radix, [&] { return pairwise_tree(node(), root, radix); });
}

Tree Layout::make_tree(int root, int radix) const {
  const Location origin = locations_[root];
  // The position at which the node `distance` after the root's begins.
  const auto start_of = [&](int distance) {
    const int node = origin.node + distance;
    const int start =
        node < node_count() ? node_starts_[node] : node_starts_[node - node_count()] + size();
    return start - node_starts_[origin.node];
  };
  const auto peer_at = [&](int position) { return peers_[rank_at(position, root)]; };
  const auto span_of_nodes = [&](Subtree nodes) {
    const int first = start_of(nodes.first);
    return Subtree{peer_at(first), first, start_of(nodes.first + nodes.size) - first};
  };

  const int distance = (node_ - origin.node + node_count()) % node_count();
  const int start = start_of(distance);
  const int rotation = distance == 0 ? node_size(node_) - origin.within : 0;
  Tree tree((locations_[self_].within + rotation) % node_size(node_), node_size(node_), radix);
  tree.mine = {peers_[self_], start + tree.mine.first, tree.mine.size};
  for (Subtree& child : tree.children) {
    child = {peer_at(start + child.first), start + child.first, child.size};
  }
  if (tree.parent) {
    tree.parent = peer_at(start + *tree.parent);
    return tree;
  }

  const Tree nodes(distance, node_count(), radix);
  tree.mine = span_of_nodes(nodes.mine);
  for (const Subtree& child : nodes.children) tree.children.push_back(span_of_nodes(child));
  if (nodes.parent) tree.parent = peer_at(start_of(*nodes.parent));
  return tree;
}

}  // namespace tocsin::messaging::collectives
