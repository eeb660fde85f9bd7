// What a program sees of a death, in ways that Open MPI's binary interface has to convert.
#include <algorithm>
#include <array>

#include "scenario.hpp"

namespace {

using namespace scenario;

void error_classes() {
  int* is_tolerant = nullptr;
  int is_set = 0;
  CHECK_OK(MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_FT, &is_tolerant, &is_set));
  CHECK(is_set != 0 && *is_tolerant != 0);
  synchronize();
  die_if(world_rank == 1);
  CHECK_EQ(receive_nothing(MPI_COMM_WORLD, 1), MPIX_ERR_PROC_FAILED);
  CHECK_OK(MPIX_Comm_revoke(MPI_COMM_WORLD));
  int its_class = 0;
  CHECK_OK(MPI_Error_class(MPI_Barrier(MPI_COMM_WORLD), &its_class));
  CHECK_EQ(its_class, MPIX_ERR_REVOKED);
}

// The array covers the frames of the call that started the request.
[[gnu::noinline]] int wait_over_a_full_stack(MPI_Request& request) {
  std::array<volatile int, 4096> filler;
  for (volatile int& each : filler) each = 7;
  const int error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(std::ranges::all_of(filler, [](int each) { return each == 7; }));
  return error;
}

void duplication_fails() {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_OK(MPI_Comm_idup(MPI_COMM_WORLD, &copy, &request));
  CHECK_OK(wait_over_a_full_stack(request));
  check_works(copy);
  synchronize();

  if (world_rank == 1) await_file("started");
  die_if(world_rank == 1);
  CHECK_OK(MPI_Comm_idup(MPI_COMM_WORLD, &copy, &request));
  signal_file("started");
  CHECK_EQ(wait_over_a_full_stack(request), MPIX_ERR_PROC_FAILED);
  CHECK(copy == MPI_COMM_NULL);

  CHECK_OK(MPIX_Comm_ishrink(MPI_COMM_WORLD, &copy, &request));
  CHECK_OK(wait_over_a_full_stack(request));
  check_works(copy);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(argc, argv, {SCENARIO(error_classes), SCENARIO(duplication_fails)});
}
