// Processes that exit outside MPI_Init and MPI_Finalize. The argument says how.
#include "scenario.hpp"

namespace {

using namespace scenario;

MPI_Session session = MPI_SESSION_NULL;

void end_session() { MPI_Session_finalize(&session); }

int rank_in_new_session() {
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, "all", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &comm);
  return rank_in(comm);
}

MPI_Comm spawn(const char* way, int count) {
  char* arguments[] = {const_cast<char*>(way), nullptr};
  MPI_Comm children = MPI_COMM_NULL;
  CHECK_OK(MPI_Comm_spawn(program_invocation_name, arguments, count, MPI_INFO_NULL, 0,
                          MPI_COMM_WORLD, &children, MPI_ERRCODES_IGNORE));
  return children;
}

void spawn_twice() {
  MPI_Comm parent = MPI_COMM_NULL;
  MPI_Comm_get_parent(&parent);
  if (parent != MPI_COMM_NULL) return static_cast<void>(std::puts("spawned"));
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  await_deaths(spawn("bad_input", 20), 20);
  spawn("spawn_twice", 1);
}

}  // namespace

int main(int argc, char** argv) {
  const std::string way = argv[1];
  if (way == "bad_input") {
    sleep(1);  // Until all of them have been started.
    return 1;
  }
  if (way == "in_handler") {
    std::atexit(end_session);
    rank_in_new_session();
    return 0;
  }
  if (way != "spawn_twice") {
    const int rank = rank_in_new_session();
    end_session();
    if (rank == 1) return 3;
    if (way == "between_sessions") rank_in_new_session();
  }
  MPI_Init(&argc, &argv);
  way == "spawn_twice" ? spawn_twice() : check_works(MPI_COMM_WORLD);
  return MPI_Finalize();
}
