// An experiment: what if each group had an overlay of its own nodes?
#pragma once

#include <cstddef>
#include <cstdint>

#include "sim/options.hpp"
#include "sim/scenarios/floods.hpp"

namespace tocsin::sim {

// Of a square grid of ranks.
enum class Lines : std::uint8_t { row, column, all };

struct LineTrial {
  Lines lines = Lines::all;
  bool own_overlays = false;
  std::size_t silent_nodes = 0;
};

// The ranks on the diagonal revoke. The time runs until the last live member's node has heard.
[[nodiscard]] FloodCost run_line_revokes(const Options& options, const LineTrial& trial);

}  // namespace tocsin::sim
