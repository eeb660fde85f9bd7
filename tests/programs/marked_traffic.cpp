// Passes messages of uneven sizes round a ring until a file named `stop` appears, and prints a line
// for each that arrives wrong. Every byte of a message is between 0xa0 and 0xaf, so that a firewall
// can corrupt the program's data and nothing else.
#include "messages.hpp"

namespace {

using namespace scenario;

std::vector<std::uint8_t> marked_message(int sender, int step) {
  const std::size_t seed = std::size_t{1} * step * world_size + sender;
  const std::size_t unit = step % 8 == 0 ? 4001 : step % 2 == 0 ? 251 : 5;
  std::vector<std::uint8_t> bytes = message(unit * byte_at(seed, 0), seed);
  for (std::uint8_t& byte : bytes) byte = 0xa0 | byte >> 4;
  return bytes;
}

void ring() {
  for (int step = 0, stop = 0; !stop; ++step) {
    const std::vector<std::uint8_t> outgoing = marked_message(world_rank, step);
    const std::vector<std::uint8_t> expected = marked_message(previous_rank(), step);
    std::vector<std::uint8_t> incoming(expected.size());
    CHECK_OK(MPI_Sendrecv(outgoing.data(), outgoing.size(), MPI_BYTE, next_rank(), 0,
                          incoming.data(), incoming.size(), MPI_BYTE, previous_rank(), 0, world,
                          MPI_STATUS_IGNORE));
    if (incoming != expected) std::printf("wrong rank=%d step=%d\n", world_rank, step);
    if (step % 8 != 0) continue;
    if (world_rank == 0 && step == 8) std::printf("running\n");
    stop = file_exists("stop");
    CHECK_OK(MPI_Bcast(&stop, 1, MPI_INT, 0, world));
  }
}

}  // namespace

int main(int argc, char** argv) { return run_scenario(argc, argv, {SCENARIO(ring)}); }
