// MPI files that take the name of an earlier one.
#include "scenario.hpp"

namespace {

using namespace scenario;

MPI_File create(MPI_Comm comm, int mode = 0) {
  MPI_File file = MPI_FILE_NULL;
  CHECK_OK(
      MPI_File_open(comm, "state", mode | MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
  return file;
}

void save(MPI_Comm comm, char letter) {
  MPI_File file = create(comm);
  CHECK_OK(MPI_File_write_at(file, world_rank, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_File_close(&file));
}

void rotates() {
  save(MPI_COMM_WORLD, 'a');
  if (world_rank == 0) CHECK_EQ(std::rename("state", "state.old"), 0);
  save(MPI_COMM_WORLD, 'b');
}

void closes_late() {
  MPI_File scratch = create(MPI_COMM_WORLD, MPI_MODE_DELETE_ON_CLOSE);
  synchronize();
  die_if(world_rank == 2);
  if (world_rank == 1) await_file("saved");
  CHECK(is_fault(MPI_File_close(&scratch)));
  if (world_rank == 0) save(MPI_COMM_SELF, 'b');
  signal_file("saved");
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(argc, argv, {SCENARIO(rotates), SCENARIO(closes_late)});
}
