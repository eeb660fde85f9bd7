// Does nothing but make, try and free MPI's objects, so that a checkpoint falls inside such a call.
#include <numeric>

#include "messages.hpp"

namespace {

using namespace scenario;

void try_and_free(MPI_Comm comm) {
  int count = 1;
  CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, &count, 1, MPI_INT, MPI_SUM, comm));
  CHECK_EQ(count, size_of(comm));
  CHECK_OK(MPI_Comm_free(&comm));
}

void merge_and_disconnect(MPI_Comm sides) {
  MPI_Comm merged = MPI_COMM_NULL;
  CHECK_OK(MPI_Intercomm_merge(sides, 0, &merged));
  try_and_free(merged);
  CHECK_OK(MPI_Comm_disconnect(&sides));
}

void communicators() {
  MPI_Comm made = duplicate();
  for (int count = 0; count < 20; ++count) CHECK_OK(MPI_Barrier(made));  // It gets shared memory.
  try_and_free(made);
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_OK(MPI_Comm_idup(world, &made, &request));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  try_and_free(made);
  MPI_Group all = MPI_GROUP_NULL;
  MPI_Comm_group(world, &all);
  CHECK_OK(MPI_Comm_create_group(world, all, 0, &made));
  try_and_free(made);
  CHECK_OK(MPI_Comm_create_from_group(all, "all", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made));
  try_and_free(made);
  MPI_Group_free(&all);
  CHECK_OK(MPI_Barrier_init(world, MPI_INFO_NULL, &request));
  CHECK_OK(MPI_Start(&request));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_Request_free(&request));
}

void intercommunicators() {
  const int side = world_rank % 2;
  const MPI_Comm half = split(world, side);
  MPI_Comm sides = MPI_COMM_NULL;
  CHECK_OK(MPI_Intercomm_create(half, 0, world, 1 - side, 0, &sides));
  merge_and_disconnect(sides);
  char port[MPI_MAX_PORT_NAME] = "";
  if (world_rank == 0) CHECK_OK(MPI_Open_port(MPI_INFO_NULL, port));
  CHECK_OK(MPI_Bcast(port, sizeof port, MPI_CHAR, 0, world));
  CHECK_OK((side == 0 ? MPI_Comm_accept : MPI_Comm_connect)(port, MPI_INFO_NULL, 0, half, &sides));
  merge_and_disconnect(sides);
  if (world_rank == 0) CHECK_OK(MPI_Close_port(port));
  try_and_free(half);
}

void windows() {
  MPI_Comm node = MPI_COMM_NULL;
  CHECK_OK(MPI_Comm_split_type(world, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node));
  for (const MPI_Comm comm : {world, node}) {
    MPI_Win win = MPI_WIN_NULL;
    int* count = nullptr;
    const int one = 1;
    CHECK_OK(MPI_Win_allocate(sizeof one, sizeof one, MPI_INFO_NULL, comm, &count, &win));
    *count = 0;
    CHECK_OK(MPI_Win_fence(0, win));
    CHECK_OK(MPI_Accumulate(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, win));
    CHECK_OK(MPI_Win_fence(0, win));
    CHECK_EQ(*count, rank_in(comm) == 0 ? size_of(comm) : 0);
    CHECK_OK(MPI_Win_free(&win));
  }
  try_and_free(node);
}

void files() {
  MPI_File file = MPI_FILE_NULL;
  const int mode = MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
  CHECK_OK(MPI_File_open(world, "records", mode, MPI_INFO_NULL, &file));
  const int own = 1 << world_rank;
  CHECK_OK(MPI_File_write_shared(file, &own, 1, MPI_INT, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_File_sync(file));
  std::vector<int> all(world_size + 1);
  CHECK_OK(MPI_File_read_at(file, 0, all.data(), world_size + 1, MPI_INT, MPI_STATUS_IGNORE));
  CHECK_EQ(std::reduce(all.begin(), all.end()), (1 << world_size) - 1);
  CHECK_OK(MPI_File_close(&file));
}

void until_stopped() {
  while (!anybody_sees("stop")) {
    for (const auto part : {communicators, intercommunicators, windows, files}) part();
  }
}

}  // namespace

int main(int argc, char** argv) { return run_scenario(argc, argv, {SCENARIO(until_stopped)}); }
