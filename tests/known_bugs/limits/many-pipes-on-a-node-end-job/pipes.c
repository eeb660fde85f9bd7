#include "ctl.h"

/* pipes COUNT: each rank has one pipe with 20,000 unread bytes, and then makes COUNT empty ones. */
int main(int argc, char** argv) {
  begin();
  static char sent[20000], got[20000];
  int queue[2], idle[2];
  memset(sent, rank + 1, sizeof sent);
  CHECK(pipe2(queue, O_NONBLOCK) == 0 && write(queue[1], sent, sizeof sent) == sizeof sent);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 0; i < atoi(argv[1]); i++) CHECK(pipe(idle) == 0);
  stage("1");
  CHECK(read(queue[0], got, sizeof got) == sizeof got && memcmp(sent, got, sizeof got) == 0);
  MPI_Finalize();
}
