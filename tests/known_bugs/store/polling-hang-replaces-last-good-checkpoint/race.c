// Steps until the file `go` exists. If `bad-luck` does too, rank 1 then waits for a message that
// nobody sends, which stands for a rare race. It polls with MPI_Test, unless it has an argument.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int exists(const char* path) { return access(path, F_OK) == 0; }

int main(int count, char** words) {
  int rank, value, done = 0;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int go = 0; !go; usleep(10000)) {
    go = exists("go");
    MPI_Bcast(&go, 1, MPI_INT, 1, MPI_COMM_WORLD);
  }
  if (rank == 1 && exists("bad-luck")) {
    MPI_Request request;
    MPI_Irecv(&value, 1, MPI_INT, 0, 7, MPI_COMM_WORLD, &request);
    puts("stuck"), fflush(stdout);
    if (count > 1) MPI_Wait(&request, MPI_STATUS_IGNORE);
    while (!done) {
      MPI_Test(&request, &done, MPI_STATUS_IGNORE);
      // Only a process that was saved inside this loop can be here once the file has gone.
      if (!exists("bad-luck")) MPI_Abort(MPI_COMM_WORLD, 42);
    }
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
