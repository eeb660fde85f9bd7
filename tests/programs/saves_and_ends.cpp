// Restores through tocsin/recovery.h, and waits until that version is confirmed on disk. If there
// was none, it saves three, and ends right after the last with no wait at all.
//
//   saves_and_ends FOLDER finalize|abort
#include <mpi.h>
#include <tocsin/recovery.h>

#include <csignal>
#include <cstdint>
#include <cstdio>
#include <random>
#include <string>
#include <vector>

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Init(&argc, &argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  tocsin_start(TOCSIN_REPAIR, argv[1], &comm);
  MPI_Comm_rank(comm, &rank);

  std::int64_t version = 0;
  std::vector<std::uint64_t> state(1 << 20);
  tocsin_protect(rank, state.data(), state.size() * sizeof state[0]);
  if (tocsin_restore(comm, &version) != MPI_SUCCESS) MPI_Abort(comm, 3);
  std::printf("restored version=%ld\n", version);
  if (version != TOCSIN_NO_VERSION)
    return tocsin_wait(comm, TOCSIN_ON_DISK) != MPI_SUCCESS ? 3 : MPI_Finalize();

  std::mt19937_64 random(rank);
  for (version = 1; version <= 3; ++version) {
    for (std::uint64_t& word : state) word = random();
    if (tocsin_checkpoint(comm, version) != MPI_SUCCESS) MPI_Abort(comm, 3);
    if (version == 1) tocsin_wait(comm, TOCSIN_ON_DISK);
  }
  const std::string how = argv[2];
  return how == "abort" ? MPI_Abort(comm, 128 + SIGINT) : MPI_Finalize();
}
