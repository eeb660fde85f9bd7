#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "physics/tile.hpp"

namespace flood {

// Cuts the grid into square tiles and numbers them along a Z-shaped curve, so that consecutive
// tiles lie close together. The numbers do not depend on the ranks: they name checkpoint blocks.
class Tiling {
 public:
  Tiling(Patch grid, int tile_side);

  [[nodiscard]] Patch grid() const { return grid_; }
  [[nodiscard]] int count() const { return static_cast<int>(places_.size()); }
  [[nodiscard]] Patch patch(int tile) const;
  [[nodiscard]] std::optional<int> neighbour(int tile, Edge edge) const;

  // Each rank has an equal run of tiles, wet or dry.
  [[nodiscard]] int first_tile(int rank, int ranks) const {
    return static_cast<int>((std::int64_t{rank} * count() + ranks - 1) / ranks);
  }
  [[nodiscard]] int owner(int tile, int ranks) const {
    return static_cast<int>(std::int64_t{tile} * ranks / count());
  }

 private:
  void number_square(int column, int row, int side);

  Patch grid_;
  int tile_side_;
  int columns_;  // Of tiles.
  int rows_;
  std::vector<int> places_;  // By tile: row * columns_ + column.
  std::vector<int> tiles_;   // By place.
};

}  // namespace flood
