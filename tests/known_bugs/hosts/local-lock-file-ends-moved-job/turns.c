/* turns LOCK STOP: the ranks of a host take turns by the file LOCK, until STOP exists. */
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int stop = 0; !stop;) {
    int lock;
    while ((lock = open(argv[1], O_WRONLY | O_CREAT | O_EXCL, 0600)) < 0) {
      if (errno != EEXIST) MPI_Abort(MPI_COMM_WORLD, 3);
      usleep(5000);
    }
    close(lock);
    usleep(20000);
    if (unlink(argv[1]) != 0) MPI_Abort(MPI_COMM_WORLD, 4);
    stop = access(argv[2], F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
