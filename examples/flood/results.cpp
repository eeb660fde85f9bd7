#include "results.hpp"

#include <bit>
#include <numeric>

#include "physics/scramble.hpp"

namespace flood {
namespace {

template <typename Visit>
void for_each_cell(const Patch& patch, Visit visit) {
  for (int row = 0; row < patch.rows; ++row) {
    for (int column = 0; column < patch.columns; ++column) visit(column, row);
  }
}

}  // namespace

int compute_checksum(MPI_Comm comm, Share& share, std::uint64_t& checksum) {
  std::uint64_t sum = 0;
  for (const Tile& tile : share.tiles()) {
    const Patch& patch = tile.patch();
    for_each_cell(patch, [&](int column, int row) {
      const auto& [water, peak_depth] = tile.cell(column, row);
      std::uint64_t hash =
          scramble(std::int64_t{patch.first_row + row} << 32 | (patch.first_column + column));
      for (const double value : {water.depth, water.flow_x, water.flow_y, peak_depth}) {
        hash = scramble(hash + std::bit_cast<std::uint64_t>(value));
      }
      sum += hash;
    });
  }
  return MPI_Allreduce(&sum, &checksum, 1, MPI_UINT64_T, MPI_SUM, comm);
}

int gather_map(MPI_Comm comm, const Tiling& tiling, Share& share, FloodMap& map) {
  std::vector<MapPoint> own;
  for (const Tile& tile : share.tiles()) {
    for_each_cell(tile.patch(), [&](int column, int row) {
      const Cell& cell = tile.cell(column, row);
      own.push_back({static_cast<float>(tile.bed(column, row)),
                     static_cast<float>(cell.water.depth), static_cast<float>(cell.peak_depth)});
    });
  }

  std::vector<int> counts(share.ranks());
  for (int tile = 0; tile < tiling.count(); ++tile) {
    counts[tiling.owner(tile, share.ranks())] +=
        3 * tiling.patch(tile).columns * tiling.patch(tile).rows;
  }
  std::vector<int> offsets(counts.size());
  std::exclusive_scan(counts.begin(), counts.end(), offsets.begin(), 0);

  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  std::vector<MapPoint> all(rank == 0 ? map.columns * map.rows : 0);
  const int error = MPI_Gatherv(own.data(), counts[rank], MPI_FLOAT, all.data(), counts.data(),
                                offsets.data(), MPI_FLOAT, 0, comm);
  if (error != MPI_SUCCESS || rank != 0) return error;

  map.points.resize(all.size());
  auto next = all.begin();
  for (int tile = 0; tile < tiling.count(); ++tile) {
    const Patch patch = tiling.patch(tile);
    for_each_cell(patch, [&](int column, int row) {
      map.points[(patch.first_row + row) * map.columns + patch.first_column + column] = *next++;
    });
  }
  return MPI_SUCCESS;
}

}  // namespace flood
