// Each rank keeps three removed files open: one in the working folder, one in a folder that it
// makes at once, and one in a folder that it makes when a file named `more` exists in SIGNALS. When
// `stop` exists there, it checks what the files hold, closes them, and removes its folders.
//
// Usage: removed_scratch SIGNALS
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static int rank;

static void require(int holds, const char* what) {
  if (holds) return;
  perror(what);
  MPI_Abort(MPI_COMM_WORLD, 9);
}

static void wait_for(const char* folder, const char* name) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", folder, name);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("waiting for %s\n", name);
  fflush(stdout);
  for (int is_there = 0; !is_there; usleep(100000)) {
    is_there = access(path, F_OK) == 0;
    MPI_Bcast(&is_there, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
}

static int open_removed(const char* folder) {
  char path[64];
  snprintf(path, sizeof path, "%s/scratch.%d", folder, rank);
  const int file = open(path, O_RDWR | O_CREAT | O_EXCL, 0600);
  require(file >= 0 && unlink(path) == 0 && write(file, &rank, sizeof rank) == sizeof rank, path);
  return file;
}

// An NFS client removes a closed file's hidden name in the background.
static void remove_folder(const char* folder) {
  while (rmdir(folder) != 0) {
    require(errno == ENOTEMPTY, folder);
    usleep(100000);
  }
}

int main(int count, char** arguments) {
  char early[32];
  char late[32];
  int files[3];
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  snprintf(early, sizeof early, "early.%d", rank);
  snprintf(late, sizeof late, "late.%d", rank);

  files[0] = open_removed(".");
  require(mkdir(early, 0700) == 0, early);
  files[1] = open_removed(early);
  wait_for(arguments[1], "more");
  require(mkdir(late, 0700) == 0, late);
  files[2] = open_removed(late);
  wait_for(arguments[1], "stop");

  for (int index = 0; index < 3; ++index) {
    int found = -1;
    require(pread(files[index], &found, sizeof found, 0) == sizeof found && found == rank, "read");
    require(close(files[index]) == 0, "close");
  }
  remove_folder(early);
  remove_folder(late);
  MPI_Finalize();
  return 0;
}
