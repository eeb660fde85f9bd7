// A broadcast and an allreduce of more than 2 GiB each.
#include "collective_trials.hpp"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);

  constexpr int count = (1 << 28) + 12345;
  std::vector<std::uint64_t> words(count);
  for (int index = 0; index < count && rank == 1; ++index) words[index] = index;
  MPI_Bcast(words.data(), count, MPI_UINT64_T, 1, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, words.data(), count, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);

  bool right = true;
  for (std::uint64_t index = 0; index < count; ++index) right &= words[index] == index * size;
  require(right, "sum");
  MPI_Finalize();
}
