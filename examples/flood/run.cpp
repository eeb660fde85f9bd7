#include "run.hpp"

#include <fmt/format.h>
#include <tocsin/recovery.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <stdexcept>
#include <thread>

#include "files/bathymetry.hpp"
#include "files/flood_map.hpp"
#include "physics/scramble.hpp"
#include "progress.hpp"
#include "results.hpp"

namespace flood {
namespace {

// The step on a map with no water, where stability sets no limit.
constexpr double step_seconds_max = 60;

}  // namespace

Run::Run(const Options& options)
    : options_(options),
      scenario_(options.bathymetry.empty() ? built_in_coast()
                                           : read_bathymetry(options.bathymetry)),
      tiling_(options.grid, options.tile_side) {}

int Run::attempt(MPI_Comm comm) {
  if (const int error = restore(comm)) return error;

  using Timer = std::chrono::steady_clock;
  const auto pace = std::chrono::round<Timer::duration>(
      std::chrono::duration<double, std::milli>(options_.step_ms));
  Timer::time_point due = Timer::now();
  const std::int64_t first_step = step_;
  Progress progress(first_step, options_.steps);
  while (step_ < options_.steps) {
    std::this_thread::sleep_until(due);
    due = std::max(due + pace, Timer::now());
    if (const int error = take_step(comm)) return error;
    if (rank_ == 0 && step_ == first_step + 1) report_resumption();
    if (rank_ == 0) progress.on_step(step_, clock_.seconds);
    if (step_ % options_.checkpoint_every == 0) {
      if (const int error = tocsin_checkpoint(comm, step_)) return error;
    }
  }

  if (const int error = compute_checksum(comm, *share_, checksum_)) return error;
  return options_.output.empty() ? MPI_SUCCESS : write_output(comm);
}

int Run::restore(MPI_Comm comm) {
  int ranks = 0;
  MPI_Comm_rank(comm, &rank_);
  MPI_Comm_size(comm, &ranks);
  // A repair leaves every survivor with the tiles that it had.
  if (!share_ || share_->ranks() != ranks) {
    share_.emplace(scenario_, tiling_, rank_, ranks, options_.halo_bytes);
    tocsin_unprotect_all();
    tocsin_protect(0, &clock_, sizeof clock_);
    std::int64_t block = 1 + share_->first_tile();
    for (Tile& tile : share_->tiles())
      tocsin_protect(block++, tile.state().data(), tile.state().size_bytes());
  }

  if (const int error = tocsin_restore(comm, &step_)) return error;
  if (step_ == TOCSIN_NO_VERSION) {
    step_ = 0;
    clock_ = {.setup = setup()};
    for (Tile& tile : share_->tiles()) tile.set_initial_water();
    return choose_step_length(comm);
  }
  if (clock_.setup != setup() || step_ > options_.steps) {
    throw std::runtime_error(fmt::format(
        "the checkpoint in {} is of another grid or coast, or lies beyond the last step\n"
        "  Give the options of that run, or another --checkpoint-dir.",
        options_.checkpoint_folder));
  }
  return MPI_SUCCESS;
}

int Run::take_step(MPI_Comm comm) {
  if (const int error = share_->exchange_halos(comm, clock_.seconds)) return error;
  for (Tile& tile : share_->tiles()) tile.advance(clock_.seconds, clock_.step_seconds);
  clock_.seconds += clock_.step_seconds;
  ++step_;
  return choose_step_length(comm);
}

int Run::choose_step_length(MPI_Comm comm) {
  double limit = step_seconds_max;
  for (const Tile& tile : share_->tiles()) limit = std::min(limit, tile.step_limit());
  return MPI_Allreduce(&limit, &clock_.step_seconds, 1, MPI_DOUBLE, MPI_MIN, comm);
}

int Run::write_output(MPI_Comm comm) {
  FloodMap map{.columns = options_.grid.columns,
               .rows = options_.grid.rows,
               .width = scenario_.width,
               .height = scenario_.height,
               .seconds = clock_.seconds};
  if (const int error = gather_map(comm, tiling_, *share_, map)) return error;
  if (rank_ == 0) write_flood_map(map, options_.output);
  return MPI_SUCCESS;
}

std::uint64_t Run::setup() const {
  std::uint64_t hash = scenario_.coast;
  for (const int number : {options_.grid.columns, options_.grid.rows, options_.tile_side}) {
    hash = scramble(hash + number);
  }
  for (const double part : {0.1, 0.3, 0.5, 0.7, 0.9}) {
    const double bed = scenario_.bed(part * scenario_.width, part * scenario_.height);
    hash = scramble(hash + std::bit_cast<std::uint64_t>(bed));
  }
  return hash;
}

void Run::report_resumption() const {
  tocsin_status status{};
  tocsin_get_status(&status);
  if (status.recoveries == 0 && step_ == 1) return;
  // The time is comparable with those in the job's event log.
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  fmt::print("{} from step {} on {} ranks, and made a step by {:.6f}\n",
             status.recoveries == 0 ? "resumed" : "recovered", step_ - 1, share_->ranks(),
             now.count());
  std::fflush(stdout);
}

}  // namespace flood
