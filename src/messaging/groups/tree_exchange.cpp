#include "messaging/groups/tree_exchange.hpp"

#include <algorithm>
#include <utility>

#include "messaging/collectives/layout.hpp"

namespace tocsin::messaging {
namespace {

// The tree enters each node once, unless a node's positions are not consecutive.
collectives::Tree tree_of(const Context& context, std::span<const int> indices) {
  const auto self = static_cast<int>(
      std::ranges::find(indices, context.local_offset() + context.rank()) - indices.begin());
  std::vector<NodeId> nodes(indices.size());
  std::ranges::transform(indices, nodes.begin(),
                         [&](int index) { return context.members()[index].node; });
  const collectives::Layout layout(nodes, 0, self, 0);
  constexpr int radix = 8;
  collectives::Tree tree =
      layout.in_order() ? layout.tree(0, radix) : collectives::Tree(self, layout.size(), radix);
  tree.name_peers({indices, self});
  return tree;
}

MatchKey match_key(int index, int tag) { return {index, tag, MatchClass::creation}; }

// After a fault the receiver may have given up, and would then never match a rendezvous. The
// messages that can follow a fault have at most one byte.
SendMode mode_for(ByteView bytes) {
  return bytes.size() <= 1 ? SendMode::notice : SendMode::standard;
}

}  // namespace

TreeExchange::TreeExchange(Context& context, std::vector<int> indices)
    : context_(context), indices_(std::move(indices)), tree_(tree_of(context, indices_)) {}

void TreeExchange::receive_from_children(int tag, std::span<std::byte> chunks) {
  for (const collectives::Subtree& child : tree_.children) {
    receives_.emplace_back().start(context_, match_key(child.peer, tag), chunks_of(child, chunks));
  }
}

void TreeExchange::send_to_parent(int tag, ByteView chunks) {
  sends_.emplace_back().start(context_, match_key(*tree_.parent, tag),
                              chunks_of(tree_.mine, chunks), mode_for(chunks));
}

void TreeExchange::receive_from_parent(int tag, std::span<std::byte> bytes) {
  receives_.emplace_back().start(context_, match_key(*tree_.parent, tag), bytes);
}

// The largest subtree first, since it takes longest.
void TreeExchange::send_to_children(int tag, ByteView bytes) {
  for (auto child = tree_.children.rbegin(); child != tree_.children.rend(); ++child) {
    sends_.emplace_back().start(context_, match_key(child->peer, tag), bytes, mode_for(bytes));
  }
}

bool TreeExchange::settled() const {
  return std::ranges::all_of(receives_, &Request::done) &&
         std::ranges::all_of(sends_, &Request::done);
}

bool TreeExchange::all_received() const {
  return std::ranges::all_of(receives_, &Status::ok, &Request::status);
}

void TreeExchange::abandon_transfers() {
  sends_.clear();
  receives_.clear();
}

}  // namespace tocsin::messaging
