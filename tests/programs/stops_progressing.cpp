// Jobs that stop making progress once the file `hang` exists, or that only seem to.
#include <mpi.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <string_view>
#include <thread>

namespace {

bool exists(const char* path) { return ::access(path, F_OK) == 0; }

void receive_from(int source) {
  MPI_Recv(nullptr, 0, MPI_INT, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

void announce(const char* word) {
  std::puts(word);
  std::fflush(stdout);
}

// Polls for a message that nobody sends. A process that is restored in here can only abort.
void poll_in_vain() {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
  announce("polling");
  for (int done = 0; exists("hang"); ::usleep(100)) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  MPI_Abort(MPI_COMM_WORLD, 42);
}

}  // namespace

// Usage: hangs deadlock|outside|aborts|listens|polls|polls-alone|lags
int main(int argc, char** argv) {
  int rank = 0;
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const std::string_view mode = argv[1];
  if (mode == "listens") {  // One thread sleeps in MPI, and the other computes without it.
    std::thread listener(receive_from, rank);
    while (!exists("stop")) continue;
    MPI_Send(nullptr, 0, MPI_INT, rank, 0, MPI_COMM_WORLD);
    listener.join();
  }
  for (int stops = 0; stops == 0; ::usleep(1000)) {
    if (rank == 1 && exists("hang")) {
      announce("stuck");
      if (mode == "aborts") MPI_Abort(MPI_COMM_WORLD, 3);
      if (mode == "deadlock") receive_from(0);
      if (mode.starts_with("polls")) {
        std::ofstream("complaint") << "no message\n";
        poll_in_vain();
      }
      while (exists("hang")) ::usleep(1000);
    }
    if (rank == 1 && mode == "lags") ::sleep(1);
    stops = exists("stop") ? 1 : 0;
    MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX,
                  mode == "polls-alone" ? MPI_COMM_SELF : MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
