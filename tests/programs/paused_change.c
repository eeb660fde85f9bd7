// The last rank opens `field`, pauses until it can remove a file `go`, and then deletes or
// preallocates it, as the argument says. The others wait for a file `stop`.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}

int main(int argc, char** argv) {
  int rank = 0;
  int size = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank == size - 1) {
    MPI_File file = MPI_FILE_NULL;
    MPI_File_open(MPI_COMM_SELF, "field", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    printf("paused\n");
    await_file("go");
    syscall(SYS_unlink, "go");  // The C library's would wait for the lease.
    if (strcmp(argv[1], "delete") == 0) {
      MPI_File_delete("field", MPI_INFO_NULL);
    } else {
      MPI_File_preallocate(file, 100);
    }
  }
  await_file("stop");
  return MPI_Finalize();
}
