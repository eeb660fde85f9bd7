#include "share.hpp"

#include <algorithm>

namespace flood {
namespace {

constexpr int halo_tag = 1;

int doubles_in(const std::vector<Water>& message) { return static_cast<int>(message.size() * 3); }

}  // namespace

Share::Share(const Scenario& scenario, const Tiling& tiling, int rank, int ranks,
             std::size_t halo_bytes)
    : tiling_(tiling),
      ranks_(ranks),
      first_tile_(tiling.first_tile(rank, ranks)),
      end_tile_(tiling.first_tile(rank + 1, ranks)) {
  for (int number = first_tile_; number < end_tile_; ++number) {
    tiles_.emplace_back(scenario, tiling.grid(), tiling.patch(number));
  }
  find_neighbours(rank, halo_bytes);
}

void Share::find_neighbours(int rank, std::size_t halo_bytes) {
  for (int number = first_tile_; number < end_tile_; ++number) {
    for (const Edge edge : edges) {
      const std::optional<int> other = tiling_.neighbour(number, edge);
      if (!other || tiling_.owner(*other, ranks_) == rank) continue;
      Neighbour& neighbour = neighbours_[tiling_.owner(*other, ranks_)];
      neighbour.sent.push_back({number, edge});
      neighbour.outgoing.resize(neighbour.outgoing.size() + tile(number).length(edge));
    }
  }
  const std::size_t padded = (halo_bytes + sizeof(Water) - 1) / sizeof(Water);
  for (auto& [other_rank, neighbour] : neighbours_) {
    neighbour.received = neighbour.sent;
    std::ranges::sort(neighbour.received, {}, [&](Border border) {
      return Border{*tiling_.neighbour(border.tile, border.edge), opposite(border.edge)};
    });
    const std::size_t needed = neighbour.outgoing.size();
    neighbour.outgoing.resize(
        std::max(needed, (padded + neighbours_.size() - 1) / neighbours_.size()));
    neighbour.incoming.resize(std::max(needed, padded));
  }
}

int Share::exchange_halos(MPI_Comm comm, double seconds) {
  int error = MPI_SUCCESS;
  const auto note = [&](int result) {
    if (result == MPI_SUCCESS || error != MPI_SUCCESS) return;
    error = result;
    // This ends the rank's other requests too, whose peers may have stopped already.
    MPIX_Comm_revoke(comm);
  };

  std::vector<MPI_Request> requests;
  for (auto& [rank, neighbour] : neighbours_) {
    note(MPI_Irecv(neighbour.incoming.data(), doubles_in(neighbour.incoming), MPI_DOUBLE, rank,
                   halo_tag, comm, &requests.emplace_back(MPI_REQUEST_NULL)));
    std::span<Water> rest = neighbour.outgoing;
    for (const auto [number, edge] : neighbour.sent) {
      tile(number).copy_edge(edge, rest);
      rest = rest.subspan(tile(number).length(edge));
    }
    note(MPI_Isend(neighbour.outgoing.data(), doubles_in(neighbour.outgoing), MPI_DOUBLE, rank,
                   halo_tag, comm, &requests.emplace_back(MPI_REQUEST_NULL)));
  }
  fill_rims_from_own_tiles(seconds);
  for (std::size_t done = 0; done < requests.size(); ++done) {
    int which = 0;
    note(
        MPI_Waitany(static_cast<int>(requests.size()), requests.data(), &which, MPI_STATUS_IGNORE));
  }

  for (auto& [rank, neighbour] : neighbours_) {
    std::span<const Water> rest = neighbour.incoming;
    for (const auto [number, edge] : neighbour.received) {
      tile(number).fill_rim_from(edge, rest);
      rest = rest.subspan(tile(number).length(edge));
    }
  }
  return error;
}

void Share::fill_rims_from_own_tiles(double seconds) {
  std::vector<Water> cells;
  for (int number = first_tile_; number < end_tile_; ++number) {
    for (const Edge edge : edges) {
      const std::optional<int> other = tiling_.neighbour(number, edge);
      if (!other) {
        tile(number).fill_rim_as_boundary(edge, seconds);
      } else if (*other >= first_tile_ && *other < end_tile_) {
        cells.resize(tile(number).length(edge));
        tile(*other).copy_edge(opposite(edge), cells);
        tile(number).fill_rim_from(edge, cells);
      }
    }
  }
}

}  // namespace flood
