#pragma once

#include <cstddef>
#include <list>
#include <span>
#include <vector>

#include "messaging/engine/context.hpp"
#include "messaging/engine/receive.hpp"
#include "messaging/engine/send.hpp"

namespace tocsin::messaging {

// One process's place in a tree of `places` (of a context's members), and its transfers along it.
// A position's parent is found by clearing its lowest octal digit that is not zero. So every
// subtree is a run of consecutive positions, and the ranks of one node mostly talk among
// themselves.
class Tree {
 public:
  Tree(Context& context, std::vector<int> places);

  [[nodiscard]] std::size_t size() const { return places_.size(); }
  [[nodiscard]] std::size_t position() const { return position_; }
  [[nodiscard]] bool is_root() const { return position_ == 0; }
  [[nodiscard]] ProcessId process_at(std::size_t position) const {
    return context_.members()[places_[position]];
  }

  // `shares` holds an equal share, perhaps empty, for each position. A subtree's shares go up.
  void receive_from_children(int tag, std::span<std::byte> shares);
  void send_to_parent(int tag, ByteView shares);
  // The same bytes go down to all.
  void receive_from_parent(int tag, std::span<std::byte> bytes);
  void send_to_children(int tag, ByteView bytes);

  // Of the transfers begun since the last `forget`, which abandons those that are not over.
  [[nodiscard]] bool settled() const;
  [[nodiscard]] bool all_received() const;
  void forget();

 private:
  // How many positions the subtree at `position` would span in a tree without end.
  [[nodiscard]] std::size_t reach(std::size_t position) const;
  template <typename Byte>
  [[nodiscard]] std::span<Byte> subtree_shares(std::size_t position, std::span<Byte> shares) const;
  [[nodiscard]] Address address(std::size_t position, int tag) const {
    return {places_[position], tag, Lane::creation};
  }

  Context& context_;
  std::vector<int> places_;
  std::size_t position_;
  std::size_t parent_ = 0;
  std::vector<std::size_t> children_;  // The largest subtree first.
  std::list<Send> sends_;
  std::list<Receive> receives_;
};

}  // namespace tocsin::messaging
