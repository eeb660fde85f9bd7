#include "store/parity/erasure_code.hpp"

#include <isa-l/erasure_code.h>

#include <algorithm>

namespace tocsin::store {
namespace {

using namespace checkpoints;

// What each lane contributes to the sum of P times `p` and Q times `q`.
std::vector<std::uint8_t> lane_weights(std::size_t lane_count, std::uint8_t p, std::uint8_t q) {
  std::vector<std::uint8_t> weights(lane_count);
  for (std::uint8_t& weight : weights) weight = p ^ std::exchange(q, ::gf_mul(q, 2));
  return weights;
}

// ISA-L takes no pointer to const.
std::uint8_t* raw(ByteView bytes) {
  return reinterpret_cast<std::uint8_t*>(const_cast<std::byte*>(bytes.data()));
}

// ISA-L's tables for multiplying one source by each of these weights.
template <std::size_t count>
std::array<std::uint8_t, 32 * count> tables_for(std::array<std::uint8_t, count> weights) {
  std::array<std::uint8_t, 32 * count> tables{};
  ::ec_init_tables(1, count, weights.data(), tables.data());
  return tables;
}

}  // namespace

Weights weights_of_parity(const ParitySet& set, std::size_t parity) {
  return {lane_weights(set.lanes.size(), parity == 0 ? 1 : 0, parity == 1 ? 1 : 0)};
}

std::optional<Weights> weights_of_lane(const ParitySet& set, NodeId owner,
                                       const NodePredicate& remains,
                                       const NodePredicate& preferred) {
  const std::size_t count = set.lanes.size();
  std::size_t wanted = 0;
  std::vector<std::size_t> unknown;
  for (std::size_t lane = 0; lane < count; ++lane) {
    if (set.lanes[lane].owner == owner) {
      wanted = lane;
    } else if (!remains(set.lanes[lane].owner)) {
      unknown.push_back(lane);
    }
  }
  if (remains(owner)) {
    Weights copy{std::vector<std::uint8_t>(count)};
    copy.lanes[wanted] = 1;
    return copy;
  }
  const bool has_p = !set.holders.empty() && remains(set.holders[0]);
  const bool has_q = set.holders.size() > 1 && remains(set.holders[1]);
  if (unknown.size() + 1 > std::size_t{has_p} + std::size_t{has_q}) return std::nullopt;

  Weights weights;
  if (!unknown.empty()) {
    weights.parity = {lane_weights(count, 0, 1)[unknown[0]], 1};  // The unknown lane cancels out.
  } else {
    weights.parity[has_p && !(has_q && preferred(set.holders[1])) ? 0 : 1] = 1;
  }
  weights.lanes = lane_weights(count, weights.parity[0], weights.parity[1]);
  const std::uint8_t scale = ::gf_inv(std::exchange(weights.lanes[wanted], 0));
  for (std::uint8_t& weight : weights.lanes) weight = ::gf_mul(weight, scale);
  for (std::uint8_t& weight : weights.parity) weight = ::gf_mul(weight, scale);
  return weights;
}

void multiply_add(std::span<std::byte> sum, std::uint8_t weight, ByteView term) {
  std::array targets{raw(sum)};
  ::ec_encode_data_update(static_cast<int>(term.size()), 1, 1, 0,
                          tables_for(std::array{weight}).data(), raw(term), targets.data());
}

void multiply(std::span<std::byte> product, std::uint8_t weight, ByteView term) {
  std::array sources{raw(term)};
  std::array targets{raw(product)};
  ::ec_encode_data(static_cast<int>(term.size()), 1, 1, tables_for(std::array{weight}).data(),
                   sources.data(), targets.data());
}

void add_to_parities(std::span<std::byte> p, std::span<std::byte> q, std::uint8_t weight,
                     ByteView term) {
  std::array targets{raw(p), raw(q)};
  ::ec_encode_data_update(static_cast<int>(term.size()), 1, 2, 0,
                          tables_for(std::array{std::uint8_t{1}, weight}).data(), raw(term),
                          targets.data());
}

}  // namespace tocsin::store
