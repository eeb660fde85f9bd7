// The Reed-Solomon code of RAID 6, over GF(256): P is the sum of the lanes, and Q is the sum of
// lane i times 2^i. Computing a parity and rebuilding a lane are then the same job, a weighted sum.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/wire.hpp"
#include "protocol/checkpoints/layout.hpp"

namespace tocsin::store {

// The weight of each lane of a parity set, and of P and Q. Those with 0 are not needed.
struct Weights {
  std::vector<std::uint8_t> lanes;
  std::array<std::uint8_t, checkpoints::parity_count_max> parity{};
};

// `parity` is 0 for P, and 1 for Q.
[[nodiscard]] Weights weights_of_parity(const checkpoints::ParitySet& set, std::size_t parity);
// For rebuilding `owner`'s lane from the nodes that `remain`, as it may itself. Empty if they are
// too few. If either parity would do, `preferred` decides.
[[nodiscard]] std::optional<Weights> weights_of_lane(const checkpoints::ParitySet& set,
                                                     NodeId owner,
                                                     const checkpoints::NodePredicate& remains,
                                                     const checkpoints::NodePredicate& preferred);

// Adds `weight` times `term` to the front of `sum`.
void multiply_add(std::span<std::byte> sum, std::uint8_t weight, ByteView term);
// The same, as if `product` had been zeros.
void multiply(std::span<std::byte> product, std::uint8_t weight, ByteView term);
// Adds `term` to `p`, and `weight` times `term` to `q`, in one pass.
void add_to_parities(std::span<std::byte> p, std::span<std::byte> q, std::uint8_t weight,
                     ByteView term);

}  // namespace tocsin::store
