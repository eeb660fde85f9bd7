#include "protocol/membership/view_log.hpp"

#include <algorithm>
#include <utility>

namespace tocsin::protocol {

ViewLog::ViewLog(std::size_t founder_count, std::span<const ViewChange> changes)
    : is_member_(founder_count, true),
      seat_limit_(std::min<std::size_t>(founder_count + admissions_max, UINT16_MAX)) {
  for (std::size_t index = 0; index < founder_count; ++index) members_.push_back(node_at(index));
  for (const ViewChange& change : changes) append(change);
}

bool ViewLog::has_admitted(const SeatClaim& claim) const {
  return std::ranges::count(admitted_nonces_, claim.nonce) != 0;
}

bool ViewLog::may_admit(const SeatClaim& claim) const {
  return vacant_seat_count() > 0 && claim.is_well_formed() && !has_admitted(claim);
}

bool ViewLog::may_append(const ViewChange& change) const {
  if (change.admissions.size() > vacant_seat_count()) return false;
  for (std::size_t seat = seat_count(); const auto& [node, claim] : change.admissions) {
    if (index_of(node) != seat++ || !may_admit(claim)) return false;
  }
  return std::ranges::is_sorted(change.evictions, {}, &Eviction::node) &&
         std::ranges::includes(members_, change.evictions, {}, {}, &Eviction::node);
}

void ViewLog::append(const ViewChange& change) {
  offsets_.push_back(static_cast<std::uint32_t>(encoded_.size()));
  wire::Writer(encoded_).put(change);
  for (const Eviction& eviction : change.evictions) {
    is_member_[index_of(eviction.node)] = false;
  }
  for (const auto& [node, claim] : change.admissions) {
    is_member_.push_back(true);
    members_.push_back(node);
    admitted_nonces_.push_back(claim.nonce);
  }
  std::erase_if(members_, [this](NodeId node) { return !is_member(node); });
}

ViewChange ViewLog::change_after(std::uint32_t view) const { return changes_after(view, 1).at(0); }

std::vector<ViewChange> ViewLog::changes_after(std::uint32_t view, std::size_t count) const {
  const auto offset_of = [this](std::size_t index) {
    return index < offsets_.size() ? offsets_[index] : encoded_.size();
  };
  return decode(ByteView(encoded_).first(offset_of(view + count)).subspan(offset_of(view)));
}

std::vector<ViewChange> ViewLog::decode(ByteView encoded) {
  std::vector<ViewChange> changes;
  wire::Reader reader(encoded);
  for (ViewChange change; reader.get(change);) changes.push_back(std::exchange(change, {}));
  return changes;
}

bool ViewLog::is_member(NodeId node) const {
  return index_of(node) < is_member_.size() && is_member_[index_of(node)];
}

std::size_t ViewLog::proposer_order(NodeId node) const {
  const std::uint64_t shuffle_key = shuffle_key_of(node);
  return static_cast<std::size_t>(std::ranges::count_if(
      members_, [&](NodeId other) { return shuffle_key_of(other) < shuffle_key; }));
}

std::vector<NodeId> ViewLog::preferred_proposers(std::size_t count) const {
  std::vector<NodeId> first(std::min(count, members_.size()));
  std::ranges::partial_sort_copy(members_, first, {}, shuffle_key_of, shuffle_key_of);
  return first;
}

// Each step is invertible, so no two nodes get the same key.
std::uint64_t ViewLog::shuffle_key_of(NodeId node) {
  constexpr std::uint64_t golden_ratio = 0x9e3779b97f4a7c15;
  std::uint64_t shuffle_key = std::uint64_t{1} << 16 | index_of(node);
  for (int round = 0; round < 2; ++round) {
    shuffle_key *= golden_ratio;
    shuffle_key ^= shuffle_key >> 32;
  }
  return shuffle_key;
}

}  // namespace tocsin::protocol
