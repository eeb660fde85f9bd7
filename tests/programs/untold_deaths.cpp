// Deaths of which the program may not hear, though it has set an error handler.
#include "scenario.hpp"

namespace {

using namespace scenario;

// Rank 0 hears of the first death by name, and never asks about the second.
void one_of_two_is_told() {
  synchronize();
  die_if(world_rank >= 2 && std::string(std::getenv("TOCSIN_ATTEMPT")) == "0");
  if (std::string(std::getenv("TOCSIN_ATTEMPT")) != "0" || world_rank != 0) return;
  CHECK_EQ(receive_nothing(MPI_COMM_WORLD, 2), MPIX_ERR_PROC_FAILED);
}

// Rank 3 dies. The test then kills rank 2 with their node, of which rank 0 hears by name.
void a_node_is_lost_after_an_untold_death() {
  synchronize();
  if (world_rank == 0) CHECK_EQ(receive_nothing(MPI_COMM_WORLD, 2), MPIX_ERR_PROC_FAILED);
  die_if(world_rank == 3);
  if (world_rank == 2) pause();
}

char** command_line = nullptr;

// The test kills the worker's node.
void a_worker_has_disconnected() {
  MPI_Comm inter = MPI_COMM_NULL;
  MPI_Comm_get_parent(&inter);
  const bool is_worker = inter != MPI_COMM_NULL;
  if (!is_worker) {
    CHECK_OK(MPI_Comm_spawn(command_line[0], command_line + 1, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD,
                            &inter, MPI_ERRCODES_IGNORE));
  }
  CHECK_OK(MPI_Comm_disconnect(&inter));
  if (!is_worker) return;
  std::printf("working node=%s\n", std::getenv("TOCSIN_NODE"));
  std::fflush(stdout);
  pause();
}

}  // namespace

int main(int argc, char** argv) {
  command_line = argv;
  return run_scenario(argc, argv,
                      {SCENARIO(one_of_two_is_told), SCENARIO(a_node_is_lost_after_an_untold_death),
                       SCENARIO(a_worker_has_disconnected)});
}
