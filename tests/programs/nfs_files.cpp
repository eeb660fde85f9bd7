// MPI's files where each host caches them. Ranks 0 and 1 are on one host, and 2 and 3 on another.
#include <array>

#include "scenario.hpp"

namespace {

using namespace scenario;

MPI_File open_file(const char* name, MPI_Comm comm = MPI_COMM_WORLD) {
  MPI_File file = MPI_FILE_NULL;
  CHECK_OK(MPI_File_open(comm, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
  return file;
}

// Rank 0's host remembers that the name was missing.
void delete_another_hosts_file() {
  for (const int expected : {MPI_ERR_NO_SUCH_FILE, MPI_SUCCESS}) {
    int error_class = expected;
    if (world_rank == 0) MPI_Error_class(MPI_File_delete("part", MPI_INFO_NULL), &error_class);
    CHECK_EQ(error_class, expected);
    CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
    if (world_rank == 2) {
      MPI_File file = open_file("part", MPI_COMM_SELF);
      CHECK_OK(MPI_File_close(&file));
    }
    CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
  }
}

// The link is on each host's own disk, and its target does not exist yet.
void write_through_a_link() {
  MPI_File file = open_file("/disk/link");
  const char letter = static_cast<char>('a' + world_rank);
  for (int step = 0; step < 3; ++step) {
    CHECK_OK(MPI_File_write_at(file, step * world_size + world_rank, &letter, 1, MPI_CHAR,
                               MPI_STATUS_IGNORE));
    CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
  }
  CHECK_OK(MPI_File_close(&file));
}

// An aggregator writes the odd ranks' items, which they read while a neighbour dirties that page.
void read_beside_a_writer() {
  MPI_File file = open_file("table");
  MPI_Datatype own_column = MPI_DATATYPE_NULL;
  CHECK_OK(MPI_Type_create_resized(MPI_INT, 0, world_size * MPI_Aint{sizeof(int)}, &own_column));
  CHECK_OK(MPI_Type_commit(&own_column));
  CHECK_OK(MPI_File_set_view(file, world_rank * MPI_Offset{sizeof(int)}, MPI_INT, own_column,
                             "native", MPI_INFO_NULL));
  for (int step = 1; step <= 20; ++step) {
    std::array items{step, step};
    CHECK_OK(MPI_File_write_at_all(file, 0, items.data(), 2, MPI_INT, MPI_STATUS_IGNORE));
    for (int note = 0; world_rank % 2 == 0 && note < 5; ++note)
      CHECK_OK(MPI_File_write_at(file, 64, &note, 1, MPI_INT, MPI_STATUS_IGNORE));
    if (world_rank % 2 == 1)
      CHECK_OK(MPI_File_read_at(file, 0, items.data(), 2, MPI_INT, MPI_STATUS_IGNORE));
    CHECK(items[0] == step && items[1] == step);
  }
  CHECK_OK(MPI_File_close(&file));
}

void all_in_turn() {
  delete_another_hosts_file();
  write_through_a_link();
  read_beside_a_writer();
}

}  // namespace

int main(int argc, char** argv) { return run_scenario(argc, argv, {SCENARIO(all_in_turn)}); }
