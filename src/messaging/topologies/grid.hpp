#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

namespace tocsin::messaging {

// What lies beyond an edge that does not wrap around.
inline constexpr int no_neighbor = -1;

// Ranks on a Cartesian grid, in row-major order.
struct Grid {
  struct Axis {
    int length = 1;
    bool periodic = false;
  };
  std::vector<Axis> axes;

  [[nodiscard]] std::vector<int> coordinates(int rank) const;
  // `no_neighbor` if that is off the grid.
  [[nodiscard]] int rank_at(std::span<const int> coordinates) const;
  [[nodiscard]] int shifted(int rank, std::size_t axis, long distance) const;
  // The one before and the one after, along each axis in turn.
  [[nodiscard]] std::vector<int> neighbors(int rank) const;
};

// `count` factors of `product`, largest first, as close together as they can be. Empty if there
// are none, which takes a count of zero.
[[nodiscard]] std::optional<std::vector<int>> balanced_factors(int product, std::size_t count);

}  // namespace tocsin::messaging
