// A small MPI program that mostly sleeps, for long runs of many hosts on few cores. It writes the
// files of `ordinary files` until the file `stop` exists. Rank 0 also appends each step, with the
// wall clock, to `progress`, which is for the job to leave alone with --protect-ignore.
#include <array>
#include <chrono>
#include <fstream>

#include "scenario.hpp"

namespace {

using scenario::world_rank;
using scenario::world_size;

void run(bool prints) {
  constexpr std::size_t state_size = 1 << 15;
  std::vector<long> state(state_size);
  std::ofstream own("steps." + std::to_string(world_rank), std::ios::app);
  std::printf("running rank=%d\n", world_rank);
  long step = 0;
  for (;; ++step) {
    std::array<long, 2> sums{world_rank == 0 && access("stop", F_OK) == 0,
                             state[step % state_size]};
    MPI_Allreduce(MPI_IN_PLACE, sums.data(), 2, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (sums[0] != 0) break;
    CHECK_EQ(sums[1], step * world_size);
    for (long& value : state) ++value;
    own << step << std::endl;
    if (prints) std::printf("line rank=%d step=%ld\n", world_rank, step);
    if (world_rank == 0) {
      std::ofstream("count") << step + 1;
      std::ofstream("progress", std::ios::app)
          << step << ' ' << std::chrono::system_clock::now().time_since_epoch().count() << '\n';
    }
    usleep(200'000);
  }
  std::printf("finished rank=%d steps=%ld\n", world_rank, step);
}

void steps() { run(false); }
void steps_aloud() { run(true); }

}  // namespace

int main(int argc, char** argv) {
  return scenario::run_scenario(argc, argv, {SCENARIO(steps), SCENARIO(steps_aloud)});
}
