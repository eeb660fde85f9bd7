#include "messaging/groups/relay.hpp"

#include <algorithm>
#include <utility>

namespace tocsin::messaging {
namespace {

constexpr int radix = 8;

collectives::Team team_of(const Context& context, std::span<const int> places) {
  const auto own = std::ranges::find(places, context.local_offset() + context.rank());
  return {places, static_cast<int>(own - places.begin())};
}

Address address(int place, int tag) { return {place, tag, Lane::creation}; }

}  // namespace

Relay::Relay(Context& context, std::vector<int> places)
    : context_(context), places_(std::move(places)), tree_(team_of(context, places_), radix) {}

void Relay::receive_from_children(int tag, std::span<std::byte> shares) {
  for (const collectives::Subtree& child : tree_.children) {
    receives_.emplace_back().start(context_, address(child.peer, tag), shares_of(child, shares));
  }
}

void Relay::send_to_parent(int tag, ByteView shares) {
  sends_.emplace_back().start(context_, address(*tree_.parent, tag), shares_of(tree_.mine, shares));
}

void Relay::receive_from_parent(int tag, std::span<std::byte> bytes) {
  receives_.emplace_back().start(context_, address(*tree_.parent, tag), bytes);
}

// The largest subtree has furthest to go.
void Relay::send_to_children(int tag, ByteView bytes) {
  for (auto child = tree_.children.rbegin(); child != tree_.children.rend(); ++child) {
    sends_.emplace_back().start(context_, address(child->peer, tag), bytes);
  }
}

bool Relay::settled() const {
  return std::ranges::all_of(receives_, &Request::done) &&
         std::ranges::all_of(sends_, &Request::done);
}

bool Relay::all_received() const {
  return std::ranges::all_of(receives_,
                             [](const Receive& each) { return each.done() && each.status().ok(); });
}

void Relay::forget() {
  sends_.clear();
  receives_.clear();
}

}  // namespace tocsin::messaging
