// Programs that fail again and again. The first argument names one.
#include <mpi.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <tocsin/recovery.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <string>

namespace {

void crash() {
  std::signal(SIGBUS, SIG_DFL);  // A sanitizer would catch the signal.
  std::raise(SIGBUS);
}

bool is_first_time(const std::string& what) { return ::mkdir(what.c_str(), 0700) == 0; }

// Runs `work` until it has succeeded everywhere.
template <typename Work>
int with_repair(Work work) {
  MPI_Comm comm = MPI_COMM_NULL;
  int error = tocsin_start(TOCSIN_REPAIR, nullptr, &comm);
  do {
    int rank = 0;
    MPI_Comm_rank(comm, &rank);
    error = work(comm, rank);
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  return error;
}

int restore(MPI_Comm comm, int rank, int& step) {
  std::int64_t version = 0;
  step = 0;
  tocsin_protect(rank, &step, sizeof step);
  return tocsin_restore(comm, &version);
}

int save(MPI_Comm comm) {
  const int error = tocsin_checkpoint(comm, 0);
  return error != 0 ? error : tocsin_wait(comm, TOCSIN_IN_MEMORY);
}

// Rank 1 crashes once in every five steps, 60 times, and every checkpoint has the label 0.
int progresses_under_one_label(MPI_Comm comm, int rank) {
  static int step = 0;
  int error = restore(comm, rank, step);
  while (error == 0 && step < 300) {
    if (++step % 5 == 0 && rank == 1 && is_first_time("crashed." + std::to_string(step))) crash();
    error = save(comm);
  }
  return error;
}

int saves_and_crashes_in_place(MPI_Comm comm, int rank) {
  static int step = 0;
  int error = restore(comm, rank, step);
  if (error == 0) error = save(comm);
  if (error == 0 && rank == 1) crash();
  return error != 0 ? error : MPI_Barrier(comm);
}

int crashes_before_its_restore(MPI_Comm comm, int rank) {
  if (rank == 1) crash();
  return MPI_Barrier(comm);
}

// Rank 1 first needs another descriptor in the call that `where` names.
int leaks_descriptors(MPI_Comm comm, int rank, const std::string& where) {
  static int step = 0;
  const auto leak_in = [&](const char* call) {
    if (rank != 1 || where != call || !is_first_time("leaked")) return;
    const rlimit none{3, 3};
    ::setrlimit(RLIMIT_NOFILE, &none);
  };
  leak_in("barrier");
  int error = MPI_Barrier(comm);
  if (error == 0) error = restore(comm, rank, step);
  leak_in("checkpoint");
  return error != 0 ? error : save(comm);
}

int spawns_a_child_that_crashes(char** arguments) {
  MPI_Comm other = MPI_COMM_NULL;
  MPI_Comm_get_parent(&other);
  if (other != MPI_COMM_NULL) crash();
  MPI_Comm_spawn(arguments[0], arguments + 1, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other,
                 MPI_ERRCODES_IGNORE);
  return MPI_Barrier(other);
}

int run(char** arguments) {
  const std::string name = arguments[1];
  if (name == "progresses_under_one_label") return with_repair(progresses_under_one_label);
  if (name == "saves_and_crashes_in_place") return with_repair(saves_and_crashes_in_place);
  if (name == "crashes_before_its_restore") return with_repair(crashes_before_its_restore);
  if (name == "spawns_a_child_that_crashes") return spawns_a_child_that_crashes(arguments);
  return with_repair(
      [&](MPI_Comm comm, int rank) { return leaks_descriptors(comm, rank, arguments[2]); });
}

}  // namespace

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  const int error = run(arguments);
  MPI_Finalize();
  return error == 0 ? 0 : 1;
}
