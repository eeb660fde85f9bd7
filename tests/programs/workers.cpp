// A program that spawns workers all through its run, and waits for the file that each writes after
// MPI_Finalize. It uses no fault tolerance, so that it can run under --protect.
//
// Usage: workers ROUNDS WAY, where the way is one of
//   plain    Each pair of workers sends a result, and disconnects.
//   merged   They merge with their parents first, and all free that communicator.
//   kept     The parents keep that communicator, and receive on it only after disconnecting.
//   failing  As plain, but the workers exit with 3.
//   helped   As plain, but the first workers leave a helper running until `stop` exists.
// After the last round, rank 0 waits for a file named `stop`.
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>

namespace {

constexpr int worker_count = 2;

void await_file(const std::string& name) {
  while (::access(name.c_str(), F_OK) != 0) ::usleep(1000);
}

std::string result_file(int round, int worker) {
  return "result." + std::to_string(round) + "." + std::to_string(worker);
}

int work(MPI_Comm parents, int rank, const std::string& way) {
  int round = 0;
  MPI_Bcast(&round, 1, MPI_INT, 0, parents);
  if (way == "merged" || way == "kept") {
    MPI_Comm all = MPI_COMM_NULL;
    MPI_Intercomm_merge(parents, 1, &all);
    MPI_Send(&round, 1, MPI_INT, 0, 0, all);
    MPI_Comm_free(&all);
  } else {
    MPI_Send(&round, 1, MPI_INT, 0, 0, parents);
  }
  MPI_Comm_disconnect(&parents);
  MPI_Finalize();
  ::close(::creat(result_file(round, rank).c_str(), 0600));
  const char* const helper = "until [ -e stop ]; do sleep 0.1; done &";
  if (way == "helped" && round == 0) return std::system(helper);
  return way == "failing" ? 3 : 0;
}

void employ(char** arguments, int rank, int round, const std::string& way) {
  MPI_Comm workers = MPI_COMM_NULL;
  MPI_Comm_spawn(arguments[0], arguments + 1, worker_count, MPI_INFO_NULL, 0, MPI_COMM_WORLD,
                 &workers, MPI_ERRCODES_IGNORE);
  MPI_Bcast(&round, 1, MPI_INT, rank == 0 ? MPI_ROOT : MPI_PROC_NULL, workers);
  MPI_Comm results = workers;
  if (way == "merged" || way == "kept") MPI_Intercomm_merge(workers, 0, &results);
  if (way == "kept") {
    MPI_Comm_disconnect(&workers);
    ::usleep(300'000);  // Workers that were to leave would have done so by now.
  }
  for (int count = 0; rank == 0 && count < worker_count; ++count) {
    int result = -1;
    MPI_Recv(&result, 1, MPI_INT, MPI_ANY_SOURCE, 0, results, MPI_STATUS_IGNORE);
    if (result != round) MPI_Abort(MPI_COMM_WORLD, 99);
  }
  if (way == "kept") return;
  if (way == "merged") MPI_Comm_free(&results);
  MPI_Comm_disconnect(&workers);
  for (int worker = 0; worker < worker_count; ++worker) await_file(result_file(round, worker));
}

}  // namespace

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  int rank = 0;
  MPI_Comm parents = MPI_COMM_NULL;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_get_parent(&parents);
  if (parents != MPI_COMM_NULL) return work(parents, rank, arguments[2]);

  for (int round = 0; round < std::atoi(arguments[1]); ++round) {
    employ(arguments, rank, round, arguments[2]);
    if (rank == 0) std::printf("round number=%d\n", round);
  }
  if (rank == 0) await_file("stop");
  return MPI_Finalize();
}
