"""The child of a rank has none of the library's background work, and must not wait for it."""

import subprocess

from harness import tool

FORKS = """#include <mpi.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int rank, cell = 0, status = 0, is_over = 0;
  MPI_Win window;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(&cell, sizeof cell, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  for (int count = 0; rank == 0 && count < 300 && status == 0; ++count) {
    usleep(500);
    if (fork() == 0) _exit(MPI_Comm_rank(MPI_COMM_WORLD, &rank));
    wait(&status);
  }
  if (rank == 0) MPI_Send(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  while (rank == 1 && !is_over) {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    MPI_Put(&rank, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_unlock(0, window);
    MPI_Iprobe(0, 0, MPI_COMM_WORLD, &is_over, MPI_STATUS_IGNORE);
  }
  if (rank == 1) MPI_Recv(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Win_free(&window);
  return MPI_Finalize() || status;
}"""


def test_a_child_that_is_forked_while_a_window_is_served_can_ask_for_its_rank(job):
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", job.folder / "model"], input=FORKS, text=True, check=True)
    assert job.start("./model", ranks=2).wait() == 0
