#include "messaging/groups/tree.hpp"

#include <algorithm>
#include <utility>

namespace tocsin::messaging {
namespace {

constexpr std::size_t radix = 8;

}  // namespace

Tree::Tree(Context& context, std::vector<int> places)
    : context_(context),
      places_(std::move(places)),
      position_(std::ranges::find(places_, context.local_offset() + context.rank()) -
                places_.begin()) {
  const std::size_t span = reach(position_);
  parent_ = position_ - position_ % (span * radix);
  for (std::size_t stride = span / radix; stride > 0; stride /= radix) {
    for (std::size_t digit = 1; digit < radix && position_ + digit * stride < size(); ++digit) {
      children_.push_back(position_ + digit * stride);
    }
  }
}

std::size_t Tree::reach(std::size_t position) const {
  std::size_t span = 1;
  while (span < size() && position % (span * radix) == 0) span *= radix;
  return span;
}

template <typename Byte>
std::span<Byte> Tree::subtree_shares(std::size_t position, std::span<Byte> shares) const {
  const std::size_t share = shares.size() / size();
  return shares.subspan(position * share, std::min(reach(position), size() - position) * share);
}

void Tree::receive_from_children(int tag, std::span<std::byte> shares) {
  for (const std::size_t child : children_) {
    receives_.emplace_back().start(context_, address(child, tag), subtree_shares(child, shares));
  }
}

void Tree::send_to_parent(int tag, ByteView shares) {
  sends_.emplace_back().start(context_, address(parent_, tag), subtree_shares(position_, shares));
}

void Tree::receive_from_parent(int tag, std::span<std::byte> bytes) {
  receives_.emplace_back().start(context_, address(parent_, tag), bytes);
}

void Tree::send_to_children(int tag, ByteView bytes) {
  for (const std::size_t child : children_) {
    sends_.emplace_back().start(context_, address(child, tag), bytes);
  }
}

bool Tree::settled() const {
  return std::ranges::all_of(receives_, &Request::done) &&
         std::ranges::all_of(sends_, &Request::done);
}

bool Tree::all_received() const {
  return std::ranges::all_of(receives_,
                             [](const Receive& each) { return each.done() && each.status().ok(); });
}

void Tree::forget() {
  sends_.clear();
  receives_.clear();
}

}  // namespace tocsin::messaging
