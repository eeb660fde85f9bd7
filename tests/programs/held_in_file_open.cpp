// Rank 0 stops before the last collective of MPI_File_open, so that a checkpoint finds rank 1
// inside that collective, and rank 0 past it. Each rank prints how many fcntl locks it has then
// taken.
#include <sys/syscall.h>

#include <cstring>

#include "scenario.hpp"

namespace {

using namespace scenario;

int locks_taken = 0;

void appends() {
  MPI_File file = MPI_FILE_NULL;
  CHECK_OK(MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                         &file));
  await_file("append");
  CHECK_OK(MPI_File_write_shared(file, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  std::printf("appended locks=%d\n", locks_taken);
  CHECK_OK(MPI_File_close(&file));
}

}  // namespace

// These two take the place of the C library's.
[[gnu::visibility("default")]] int held_open(const char* path, int flags, mode_t mode) asm("open");
int held_open(const char* path, int flags, mode_t mode) {
  if ((flags & O_CREAT) != 0 && std::strstr(path, "/.tocsin-") != nullptr) {
    std::puts("held");
    await_file("go");
  }
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}

[[gnu::visibility("default")]] int counted_fcntl(int file, int command, long argument) asm("fcntl");
int counted_fcntl(int file, int command, long argument) {
  locks_taken += command == F_OFD_SETLK ? 1 : 0;
  return static_cast<int>(syscall(SYS_fcntl, file, command, argument));
}

int main(int argc, char** argv) { return run_scenario(argc, argv, {SCENARIO(appends)}); }
