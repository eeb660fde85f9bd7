// The last rank writes every other byte of `field` in one call, and pauses after the first of them
// until it can remove a file `go`. The others wait for a file `stop`.
#include <mpi.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
ssize_t pwrite(int file, const void* data, size_t size, off_t offset) {
  const ssize_t written = syscall(SYS_pwrite64, file, data, size, offset);
  if (offset == 0) {
    printf("paused\n");
    await_file("go");
    syscall(SYS_unlink, "go");  // The C library's would wait for the lease.
  }
  return written;
}

int main(void) {
  int rank = 0;
  int size = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank == size - 1) {
    MPI_Datatype spaced = MPI_DATATYPE_NULL;
    MPI_File file = MPI_FILE_NULL;
    MPI_Type_create_resized(MPI_CHAR, 0, 2, &spaced);
    MPI_Type_commit(&spaced);
    MPI_File_open(MPI_COMM_SELF, "field", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, 0, MPI_CHAR, spaced, "native", MPI_INFO_NULL);
    MPI_File_write(file, "abcd", 4, MPI_CHAR, MPI_STATUS_IGNORE);
  }
  await_file("stop");
  return MPI_Finalize();
}
