// `counter`: ranks draw tasks from a counter in a window. `session`: they work on after their
// session. A second argument makes the same programs use a barrier, and MPI_Init.
#include <mpi.h>
#include <string.h>
#include <unistd.h>

int main(int count, char** words) {
  const int is_control = count > 2;
  if (strcmp(words[1], "session") == 0) {
    MPI_Session session;
    is_control ? MPI_Init(NULL, NULL)
               : MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
    is_control ? MPI_Finalize() : MPI_Session_finalize(&session);
    return sleep(6);
  }
  int *counter, one = 1, task;
  MPI_Win window;
  MPI_Init(NULL, NULL);
  MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &counter, &window);
  for (int round = 0; round < 300; ++round) {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    MPI_Fetch_and_op(&one, &task, MPI_INT, 0, 0, MPI_SUM, window);
    MPI_Win_unlock(0, window);
    if (is_control) MPI_Barrier(MPI_COMM_WORLD);
    usleep(20000);
  }
  MPI_Win_free(&window);
  return MPI_Finalize();
}
