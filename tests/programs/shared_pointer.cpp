// Uses of the shared file pointer that depend on where its hidden file lies.
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>

#include "scenario.hpp"

namespace {

using namespace scenario;

MPI_File open_file(const char* name, int amode) {
  MPI_File file = MPI_FILE_NULL;
  CHECK_OK(MPI_File_open(MPI_COMM_WORLD, name, amode, MPI_INFO_NULL, &file));
  return file;
}

void stop_at(const char* gate) {
  std::printf("at %s\n", gate);
  std::fflush(stdout);
  await_file(gate);
}

// Rank 0 never uses the pointer, but has to remove its file.
void appends_in_turn() {
  MPI_File file = open_file("results/log", MPI_MODE_CREATE | MPI_MODE_WRONLY);
  if (world_rank == 1) CHECK_OK(MPI_File_write_shared(file, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  stop_at("moved");
  if (world_rank == 2 &&
      MPI_File_write_shared(file, "b", 1, MPI_CHAR, MPI_STATUS_IGNORE) != MPI_SUCCESS) {
    std::puts("refused");
  }
  CHECK_OK(MPI_File_close(&file));
}

void removes_its_folder() {
  MPI_File file = open_file("results/log", MPI_MODE_CREATE | MPI_MODE_WRONLY);
  stop_at("saved");
  CHECK_OK(MPI_File_write_shared(file, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_File_close(&file));
  CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
  // The last takes the number of the folder's inode.
  if (world_rank == 0) CHECK_EQ(std::system("cp results/log . && rm -r results && mkdir other"), 0);
  stop_at("removed");
}

void read_letter(MPI_File file, char wanted) {
  char letter = 0;
  CHECK_OK(MPI_File_read_ordered(file, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_EQ(letter, wanted + world_rank);
}

void reads_letters() {
  MPI_File file = open_file("ignored/letters", MPI_MODE_RDONLY);
  read_letter(file, 'a');
  stop_at("saved");
  read_letter(file, 'c');
  stop_at("read");
  CHECK_OK(MPI_File_close(&file));
  stop_at("closed");
}

void uses_a_scratch_folder() {
  stop_at("saved");
  if (world_rank == 0) mkdir("ignored/scratch", 0700);
  CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
  MPI_File file = open_file("ignored/scratch/data",
                            MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_DELETE_ON_CLOSE);
  CHECK_OK(MPI_File_write_ordered(file, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  stop_at("read");
  CHECK_OK(MPI_File_close(&file));
  if (world_rank == 0) CHECK_EQ(rmdir("ignored/scratch"), 0);
  stop_at("closed");
}

void reads_in_order() {
  MPI_File file = open_file("inputs/letters", MPI_MODE_RDONLY);
  for (int round = 0; round < 2; ++round) {
    char letter = 0;
    CHECK_OK(MPI_File_read_ordered(file, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE));
    CHECK_EQ(letter, 'a' + round * world_size + world_rank);
  }
  MPI_Offset position = 0;
  CHECK_OK(MPI_File_get_position_shared(file, &position));
  CHECK_EQ(position, 2 * world_size);
  CHECK_OK(MPI_File_close(&file));
}

void appends_by_a_link() {
  MPI_File file = open_file("own/log", MPI_MODE_WRONLY);
  const char letter = static_cast<char>('a' + world_rank);
  CHECK_OK(MPI_File_write_shared(file, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE));
  stop_at("saved");
  CHECK_OK(MPI_File_write_shared(file, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_File_write_ordered(file, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_File_close(&file));
}

void tidies_up_after_a_death() {
  MPI_File file =
      open_file("scratch/data", MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_DELETE_ON_CLOSE);
  if (world_rank > 0) CHECK_OK(MPI_File_write_shared(file, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  synchronize();
  die_if(world_rank == 2);
  CHECK(MPI_File_close(&file) != MPI_SUCCESS);
  MPI_Comm survivors = MPI_COMM_NULL;
  CHECK_OK(MPIX_Comm_shrink(MPI_COMM_WORLD, &survivors));
  if (world_rank == 0) CHECK_EQ(rmdir("scratch"), 0);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(appends_in_turn), SCENARIO(removes_its_folder), SCENARIO(reads_letters),
       SCENARIO(reads_in_order), SCENARIO(appends_by_a_link), SCENARIO(tidies_up_after_a_death),
       SCENARIO(uses_a_scratch_folder)});
}
