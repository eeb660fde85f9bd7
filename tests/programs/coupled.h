/* One part of a coupled model: coupled_ice.c and coupled_ocean.c each build it with their own name.
 *
 *   PROGRAM STOP_FILE [repair | spawn]
 *
 * The ranks take steps together until the file exists, and then each prints what it is. */
#pragma once

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tocsin/recovery.h>
#include <unistd.h>

static void describe(const char* word, const char* name, MPI_Comm comm) {
  int rank, size, found, *appnum;
  char folder[4096];
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &appnum, &found);
  printf("%s rank=%d size=%d name=%s appnum=%d depth=%s folder=%s\n", word, rank, size, name,
         *appnum, getenv("DEPTH") ? getenv("DEPTH") : "none",
         strrchr(getcwd(folder, sizeof folder), '/') + 1);
  fflush(stdout);
}

static int step_until(const char* stop_file, MPI_Comm comm) {
  for (int stops = 0; !stops; usleep(5000)) {
    stops = access(stop_file, F_OK) == 0;
    const int error = MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, comm);
    if (error != MPI_SUCCESS) return error;
  }
  return MPI_SUCCESS;
}

static int run_part(const char* name, int count, char** words) {
  const char* mode = count > 2 ? words[2] : "";
  MPI_Comm comm = MPI_COMM_WORLD, relative;
  MPI_Init(&count, &words);
  if (strcmp(mode, "repair") == 0) {
    tocsin_start(TOCSIN_REPAIR, NULL, &comm);
    do describe("running", name, comm);
    while (tocsin_recover(&comm, step_until(words[1], comm)) == TOCSIN_AGAIN);
  } else if (strcmp(mode, "child") == 0) {
    describe("child", name, comm);
    return MPI_Finalize();
  } else {
    char* arguments[] = {words[1], "child", NULL};
    if (strcmp(mode, "spawn") == 0)
      MPI_Comm_spawn(words[0], arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &relative,
                     MPI_ERRCODES_IGNORE);
    describe("running", name, comm);
    step_until(words[1], comm);
  }
  describe("done", name, comm);
  return MPI_Finalize();
}
