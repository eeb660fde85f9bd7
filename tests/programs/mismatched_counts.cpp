// Collectives in which one rank's count differs from the others', as MPI forbids. Each rank must
// get an error, or else the right data. The number on the command line is the usual count.
#include <utility>

#include "messages.hpp"

namespace {

using namespace scenario;

struct Trial {
  MPI_Comm comm;
  std::vector<int> counts;  // By rank.
  int own = counts[world_rank];
  std::vector<int> in = std::vector<int>(static_cast<std::size_t>(own) * world_size);
  std::vector<int> out = in;

  static int item(int block, int index) { return 1 + block + 1000 * index; }
  void fill(int place, int block) {
    for (int index = 0; index < own; ++index) in[place * own + index] = item(block, index);
  }
  void expect(int place, int block, int sender) const {
    CHECK(counts[sender] <= own);
    for (int index = 0; index < counts[sender]; ++index)
      CHECK_EQ(out[place * own + index], item(block, index));
  }

  void bcast() {
    fill(0, 0);
    if (world_rank == 0) out = in;
    if (MPI_Bcast(out.data(), own, MPI_INT, 0, comm) == MPI_SUCCESS) expect(0, 0, 0);
  }
  void scatter() {
    for (int rank = 0; rank < world_size; ++rank) fill(rank, rank);
    if (MPI_Scatter(in.data(), own, MPI_INT, out.data(), own, MPI_INT, 0, comm) == MPI_SUCCESS)
      expect(0, world_rank, 0);
  }
  void gather() {
    fill(0, world_rank);
    if (MPI_Gather(in.data(), own, MPI_INT, out.data(), own, MPI_INT, 0, comm) != MPI_SUCCESS)
      return;
    for (int rank = 0; world_rank == 0 && rank < world_size; ++rank) expect(rank, rank, rank);
  }
  void allgather() {
    fill(0, world_rank);
    if (MPI_Allgather(in.data(), own, MPI_INT, out.data(), own, MPI_INT, comm) != MPI_SUCCESS)
      return;
    for (int rank = 0; rank < world_size; ++rank) expect(rank, rank, rank);
  }
  void alltoall() {
    for (int rank = 0; rank < world_size; ++rank) fill(rank, world_rank * world_size + rank);
    if (MPI_Alltoall(in.data(), own, MPI_INT, out.data(), own, MPI_INT, comm) != MPI_SUCCESS)
      return;
    for (int rank = 0; rank < world_size; ++rank)
      expect(rank, rank * world_size + world_rank, rank);
  }
  void allreduce() {
    CHECK(MPI_Allreduce(in.data(), out.data(), own, MPI_INT, MPI_SUM, comm) != MPI_SUCCESS);
  }
};

void each_rank_differs_in_turn() {
  const int usual = static_cast<int>(numbers.at(0));
  // A communicator's first collectives go by messages, and its later ones through shared memory.
  const MPI_Comm used = duplicate();
  for (int call = 0; call < 20; ++call) check_works(used);
  for (int odd = 0; odd < world_size; ++odd) {
    for (const int difference : {1, -1}) {
      std::vector counts(world_size, usual);
      counts[odd] += difference;
      for (const MPI_Comm comm : {duplicate(), used}) {
        for (const auto call : {&Trial::bcast, &Trial::scatter, &Trial::gather, &Trial::allgather,
                                &Trial::alltoall, &Trial::allreduce})
          (Trial{comm, counts}.*call)();
        check_works(comm);
      }
    }
  }
}

// Other libraries allow these, and programs rely on that.
void room_to_spare() {
  const std::vector sent(world_size, world_rank + 1);
  std::vector<int> got(2 * sent.size());
  CHECK_OK(MPI_Alltoall(sent.data(), 1, MPI_INT, got.data(), 2, MPI_INT, world));
  for (std::size_t rank = 0; rank < sent.size(); ++rank)
    CHECK_EQ(std::exchange(got[2 * rank], 0), rank + 1);
  CHECK_OK(MPI_Gather(sent.data(), 1, MPI_INT, got.data(), 2, MPI_INT, 0, world));
  for (std::size_t rank = 0; world_rank == 0 && rank < sent.size(); ++rank)
    CHECK_EQ(got[2 * rank], rank + 1);
  CHECK_OK(MPI_Bcast(got.data(), world_rank == 0 ? 1 : 2, MPI_INT, 0, world));
  CHECK_EQ(got[0], 1);
}

void receivers_have_room_to_spare() {
  for (int round = 0; round < 10; ++round) room_to_spare();
}

void root_has_no_block_of_its_own() {
  std::vector all(world_size, -1);
  int own = 0;
  if (world_rank != 0) return;
  CHECK_EQ(MPI_Gather(&own, 0, MPI_INT, all.data(), 1, MPI_INT, 0, world), MPI_ERR_COUNT);
  CHECK_EQ(MPI_Scatter(all.data(), 1, MPI_INT, &own, 0, MPI_INT, 0, world), MPI_ERR_COUNT);
}

// Rank 0's first write is refused, and its second must not pass for that one.
void one_ranks_write_to_a_file_is_refused() {
  MPI_File file = MPI_FILE_NULL;
  CHECK_OK(
      MPI_File_open(world, "ordered", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file));
  const auto write = [&](int count) {
    return MPI_File_write_ordered(file, &world_rank, count, MPI_INT, MPI_STATUS_IGNORE);
  };
  if (world_rank == 0) CHECK_EQ(write(-1), MPI_ERR_COUNT);
  CHECK(write(1) != MPI_SUCCESS);
}

void a_call_that_is_refused_everywhere_does_no_harm() {
  for (int round = 0; round < 20; ++round) {
    MPI_Comm part = MPI_COMM_NULL;
    CHECK(MPI_Comm_split(world, -7, 0, &part) != MPI_SUCCESS);
    CHECK_EQ(MPI_Bcast(&round, 1, MPI_INT, world_size, world), MPI_ERR_ROOT);
    check_works(world);
    check_works(split(world, world_rank % 2));
  }
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(each_rank_differs_in_turn), SCENARIO(receivers_have_room_to_spare),
       SCENARIO(root_has_no_block_of_its_own), SCENARIO(one_ranks_write_to_a_file_is_refused),
       SCENARIO(a_call_that_is_refused_everywhere_does_no_harm)});
}
