/* After MPI_Finalize, ends in the way that its argument names. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void die(void) { raise(SIGKILL); }

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Finalize();
  if (strcmp(argv[1], "kill") == 0) die();
  if (strcmp(argv[1], "kill_at_exit") == 0) atexit(die);
  if (strcmp(argv[1], "_exit") == 0) _exit(0);
  if (strcmp(argv[1], "pause") == 0) pause();
  if (strcmp(argv[1], "exec") == 0) execlp("true", "true", (char*)NULL);
  if (strcmp(argv[1], "exec_later") == 0) {
    printf("finalized %d\n", getpid());
    fflush(stdout);
    while (unlink("go") != 0) usleep(10000);
    execl("/bin/sh", "sh", "-c", argv[2], (char*)NULL);
  }
  if (strcmp(argv[1], "exec_script") == 0) execlp("sh", "sh", "-c", argv[2], (char*)NULL);
  return strcmp(argv[1], "error") == 0;
}
