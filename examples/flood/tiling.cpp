#include "tiling.hpp"

#include <algorithm>
#include <bit>

namespace flood {

Tiling::Tiling(Patch grid, int tile_side)
    : grid_(grid),
      tile_side_(tile_side),
      columns_((grid.columns + tile_side - 1) / tile_side),
      rows_((grid.rows + tile_side - 1) / tile_side),
      tiles_(columns_ * rows_) {
  number_square(0, 0, static_cast<int>(std::bit_ceil<unsigned>(std::max(columns_, rows_))));
}

void Tiling::number_square(int column, int row, int side) {
  if (column >= columns_ || row >= rows_) return;
  if (side == 1) {
    tiles_[row * columns_ + column] = count();
    places_.push_back(row * columns_ + column);
    return;
  }
  const int half = side / 2;
  for (const int up : {0, half}) {
    for (const int right : {0, half}) number_square(column + right, row + up, half);
  }
}

Patch Tiling::patch(int tile) const {
  const int column = places_[tile] % columns_ * tile_side_;
  const int row = places_[tile] / columns_ * tile_side_;
  return {column, row, std::min(tile_side_, grid_.columns - column),
          std::min(tile_side_, grid_.rows - row)};
}

std::optional<int> Tiling::neighbour(int tile, Edge edge) const {
  const int column = places_[tile] % columns_ + (edge == Edge::east) - (edge == Edge::west);
  const int row = places_[tile] / columns_ + (edge == Edge::north) - (edge == Edge::south);
  if (column < 0 || column >= columns_ || row < 0 || row >= rows_) return std::nullopt;
  return tiles_[row * columns_ + column];
}

}  // namespace flood
