/* ring STEPS HALO_BYTES STATE_BYTES CHECKPOINT_EVERY STEP_MS [PATTERN chain|ring|all] [FOLDER]: a
 * checked halo exchange in the documented recovery loop. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tocsin/recovery.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  long steps = atol(argv[1]), halo = atol(argv[2]) / 8, n = atol(argv[3]) / 8,
       every = atol(argv[4]), ms = atol(argv[5]);
  const char* pat = argc > 6 ? argv[6] : "chain";
  MPI_Comm comm;
  int rank, size, error;
  int64_t step;
  tocsin_start(TOCSIN_REPAIR, argc > 7 ? argv[7] : NULL, &comm);
  MPI_Comm_size(comm, &size);
  long k = pat[0] == 'a' ? size : 1;
  long *state = malloc(n * 8), *out = malloc(halo * 8 * k), *in = malloc(halo * 8 * k);
  do {
    MPI_Comm_rank(comm, &rank);
    tocsin_protect((int64_t)size << 32 | rank, state, n * 8);
    double t = MPI_Wtime();
    error = tocsin_restore(comm, &step);
    if (rank == 0)
      printf("restore error=%d step=%ld %.2fs\n", error, (long)step, MPI_Wtime() - t),
          fflush(stdout);
    if (step == TOCSIN_NO_VERSION) {
      step = 0;
      for (long i = 0; i < n; i++) state[i] = i + rank;
      state[0] = 0;
    }
    if (!error) {
      if (state[0] != step) printf("WRONG step\n");
      for (long i = 1; i < n; i++)
        if (state[i] != i + rank) {
          printf("WRONG state\n");
          break;
        }
    }
    while (!error && step < steps) {
      for (long i = 0; i < halo * k; i++) out[i] = step * 1000003 + rank * 7919 + i % halo;
      if (pat[0] == 'a') {
        error = MPI_Alltoall(out, halo, MPI_LONG, in, halo, MPI_LONG, comm);
        for (long i = 0; !error && i < halo * k; i++)
          if (in[i] != step * 1000003 + i / halo * 7919 + i % halo) {
            printf("WRONG data\n");
            break;
          }
      } else
        for (int d = -1; d < 2 && !error; d += 2) {
          int to = rank + d, from = rank - d;
          if (pat[0] == 'r') to = (to + size) % size, from = (from + size) % size;
          if (to < 0 || to >= size) to = MPI_PROC_NULL;
          if (from < 0 || from >= size) from = MPI_PROC_NULL;
          error = MPI_Sendrecv(out, halo, MPI_LONG, to, 0, in, halo, MPI_LONG, from, 0, comm,
                               MPI_STATUS_IGNORE);
          for (long i = 0; !error && from != MPI_PROC_NULL && i < halo; i++)
            if (in[i] != step * 1000003 + from * 7919 + i) {
              printf("WRONG data\n");
              break;
            }
        }
      if (ms) usleep(ms * 1000);
      if (!error) state[0] = ++step;
      if (!error && step % every == 0) {
        t = MPI_Wtime();
        error = tocsin_checkpoint(comm, step);
        if (rank == 0 && getenv("SAY"))
          printf("checkpoint %ld error=%d %.2fs\n", (long)step, error, MPI_Wtime() - t),
              fflush(stdout);
      }
    }
    if (rank == 0 && !error) printf("work finished\n"), fflush(stdout);
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  if (rank == 0) printf("done error=%d %s\n", error, error ? tocsin_error_text() : "");
  MPI_Finalize();
  return error != MPI_SUCCESS;
}
