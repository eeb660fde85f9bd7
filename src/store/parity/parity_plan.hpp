#pragma once

#include <optional>

#include "store/memory/holdings.hpp"
#include "store/parity/chains.hpp"

namespace tocsin::store {

// Says which terms make up each block of one parity.
//
// A parity is linear in its lanes, so a block can also be had from the same block of an older
// layout, the base: new parity = old parity + the parity of (new lane - old lane). Lanes that have
// not changed drop out of that sum. If of six lanes only the second has, say, then the owner of
// that one sends its difference d, and the holders store P + d and Q + 2d. They store them in new
// buffers, so the base stays whole.
class ParityPlan {
 public:
  // `role` is 0 for P, and 1 for Q. Empty until `seat` has the manifest of every lane.
  [[nodiscard]] static std::optional<ParityPlan> make(const Seat& seat, const ParitySet& set,
                                                      std::size_t role);

  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] Chains::Block block_at(std::uint64_t offset) const;
  // From now on every block is computed in full. Returns whether that is a change.
  bool give_up_base() { return static_cast<bool>(std::exchange(base_, {})); }

 private:
  struct Source {
    Lane lane;
    std::uint64_t size = 0;
    std::uint8_t weight = 0;
    std::shared_ptr<const ColumnChanges> changes;
  };

  std::vector<Source> sources_;
  std::uint64_t size_ = 0;
  DecisionId base_;  // Empty unless all lanes were compared with the same.
};

}  // namespace tocsin::store
