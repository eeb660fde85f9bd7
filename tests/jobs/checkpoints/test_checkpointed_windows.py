"""A checkpoint has all that other ranks put into a protected block before their own calls, and a restore undoes no later access."""

import subprocess

from harness import tool

# Rank 1 gives rank 0 the time to enter tocsin_checkpoint.
PROGRAM = r"""
#include <mpi.h>
#include <stdio.h>
#include <tocsin/recovery.h>
#include <unistd.h>
char table[8192];
int main(int count, char** words) {
  MPI_Comm comm;
  MPI_Win window;
  int rank;
  int64_t version;
  MPI_Init(&count, &words);
  tocsin_start(TOCSIN_REPAIR, "saved", &comm);
  MPI_Comm_rank(comm, &rank);
  tocsin_protect(rank, table, sizeof table);
  tocsin_restore(comm, &version);
  if (version == TOCSIN_NO_VERSION) {
    MPI_Win_create(table, sizeof table, 1, MPI_INFO_NULL, comm, &window);
    if (rank == 1) {
      usleep(300000);
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
      MPI_Put("put", 3, MPI_CHAR, 0, 0, 3, MPI_CHAR, window);
      MPI_Win_unlock(0, window);
    }
    tocsin_checkpoint(comm, 1);
    MPI_Win_free(&window);
  }
  if (rank == 0) printf("%ld %s\n", (long)version, table);
  tocsin_recover(&comm, MPI_SUCCESS);
  return MPI_Finalize();
}
"""

# Rank 0 fills its counter last, after a large block.
COUNTER = r"""
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <tocsin/recovery.h>
char field[32 << 20];
int main(int count, char** words) {
  MPI_Comm comm;
  MPI_Win window;
  int rank, one = 1, *counter;
  int64_t version;
  MPI_Init(&count, &words);
  tocsin_start(TOCSIN_REPAIR, "", &comm);
  MPI_Comm_rank(comm, &rank);
  MPI_Win_allocate(sizeof one, 1, MPI_INFO_NULL, comm, &counter, &window);
  *counter = 0;
  if (rank == 0) tocsin_protect(0, memset(field, 1, sizeof field), sizeof field);
  tocsin_protect(1 + rank, counter, sizeof one);
  tocsin_restore(comm, &version);
  tocsin_checkpoint(comm, 1);
  tocsin_wait(comm, TOCSIN_IN_MEMORY);
  for (int round = 0; round < 5; ++round) {
    tocsin_restore(comm, &version);
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    MPI_Accumulate(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, window);
    MPI_Win_unlock(0, window);
    MPI_Barrier(comm);
    if (rank == 0) printf("%d\n", *counter);
  }
  MPI_Win_free(&window);
  tocsin_recover(&comm, MPI_SUCCESS);
  return MPI_Finalize();
}
"""


def test_a_put_into_a_page_of_zeros_is_saved(job):
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", "puts"], input=PROGRAM, text=True, cwd=job.folder, check=True)
    for restored in (-1, 1):
        job.launchers.clear()
        assert job.start("./puts", ranks=2, nodes=2).wait() == 0 and job.stdout == f"{restored} put\n"


def test_a_restore_overwrites_nothing_that_a_quicker_rank_has_added(job):
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", "counts"], input=COUNTER, text=True, cwd=job.folder, check=True)
    assert job.start("./counts", ranks=3).wait() == 0 and job.stdout == "3\n" * 5
