// MPI's files where each host caches them. Ranks 0 and 1 are on one host, and 2 and 3 on another.
#include <array>
#include <numeric>
#include <vector>

#include "scenario.hpp"

namespace {

using namespace scenario;

MPI_File open_file(const char* name, MPI_Comm comm = MPI_COMM_WORLD) {
  MPI_File file = MPI_FILE_NULL;
  CHECK_OK(MPI_File_open(comm, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
  return file;
}

// Gives -1 at the end of the file.
int read_number(MPI_File file, MPI_Offset index) {
  int number = -1;
  CHECK_OK(MPI_File_read_at(file, index * MPI_Offset{sizeof number}, &number, 1, MPI_INT,
                            MPI_STATUS_IGNORE));
  return number;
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

// Rank 1 opens the file anew for each of rank 2's numbers, while rank 0 dirties that page.
void open_to_read_beside_a_writer() {
  MPI_File file = open_file("steps", MPI_COMM_SELF);
  for (int step = 1; step <= 20; ++step) {
    if (world_rank == 2) CHECK_OK(MPI_File_write_at(file, 0, &step, 1, MPI_INT, MPI_STATUS_IGNORE));
    CHECK_OK(MPI_File_sync(file));
    CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
    if (world_rank == 1) {
      MPI_File again = MPI_FILE_NULL;
      CHECK_OK(MPI_File_open(MPI_COMM_SELF, "steps", MPI_MODE_RDONLY, MPI_INFO_NULL, &again));
      CHECK_EQ(read_number(again, 0), step);
      CHECK_OK(MPI_File_close(&again));
    }
    MPI_Request request = MPI_REQUEST_NULL;
    CHECK_OK(MPI_Ibarrier(MPI_COMM_WORLD, &request));
    for (int is_done = 0; world_rank == 0 && is_done == 0;) {
      CHECK_OK(MPI_File_write_at(file, 256, &step, 1, MPI_INT, MPI_STATUS_IGNORE));
      CHECK_OK(MPI_Test(&request, &is_done, MPI_STATUS_IGNORE));
    }
    CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  }
  CHECK_OK(MPI_File_close(&file));
}

// The reads go forward, backward and past the end, and a sync voids what was read ahead.
void read_ahead() {
  constexpr int count = 100'000;
  MPI_File writer = open_file("numbers");
  MPI_File reader = MPI_FILE_NULL;
  CHECK_OK(MPI_File_open(MPI_COMM_WORLD, "numbers", MPI_MODE_RDONLY, MPI_INFO_NULL, &reader));
  for (const int first : {0, 7}) {
    std::vector<int> numbers(count);
    std::iota(numbers.begin(), numbers.end(), first);
    CHECK_OK(MPI_File_write_at_all(writer, 0, numbers.data(), world_rank == 2 ? count : 0, MPI_INT,
                                   MPI_STATUS_IGNORE));
    CHECK_OK(MPI_File_sync(writer));
    CHECK_OK(MPI_File_sync(reader));
    for (int index = 0; index < count; index += 97)
      CHECK_EQ(read_number(reader, index), first + index);
    CHECK_EQ(read_number(reader, count), -1);
    for (int index = count - 1; index >= 0; index -= 11'111)
      CHECK_EQ(read_number(reader, index), first + index);
    CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
  }
  CHECK_OK(MPI_File_close(&reader));
  CHECK_OK(MPI_File_close(&writer));
}

void all_in_turn() {
  delete_another_hosts_file();
  write_through_a_link();
  read_beside_a_writer();
  open_to_read_beside_a_writer();
  read_ahead();
}

}  // namespace

int main(int argc, char** argv) { return run_scenario(argc, argv, {SCENARIO(all_in_turn)}); }
