// What a program sees of a death, in ways that Open MPI's binary interface has to convert.
#include <sys/mman.h>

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

// The program has copied both handles, and has other uses for the memory that they were put in.
void handles_have_moved() {
  synchronize();
  if (world_rank == 1) await_file("started");
  die_if(world_rank == 1);
  constexpr std::size_t size = 4096;
  void* page = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  MPI_Comm reused = MPI_COMM_NULL;
  std::array<MPI_Request, 2> requests{};
  CHECK_OK(MPI_Comm_idup(MPI_COMM_WORLD, &reused, &requests.front()));
  CHECK_OK(MPI_Comm_idup(MPI_COMM_WORLD, static_cast<MPI_Comm*>(page), &requests.back()));
  reused = MPI_COMM_SELF;
  CHECK_EQ(mprotect(page, size, PROT_NONE), 0);
  signal_file("started");
  for (MPI_Request& each : requests) CHECK(MPI_Wait(&each, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  CHECK(reused == MPI_COMM_SELF);
}

struct Duplication {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
};

// A duplication gets the handle of a request that MPI_Waitall has ended, before that call returns.
// A callback stands in for another thread.
void request_handle_is_reused() {
  synchronize();
  if (world_rank == 1) await_file("started");
  die_if(world_rank == 1);
  static std::array<Duplication, 2> duplications;
  const auto on_free = [](void* /*state*/) {
    for (Duplication& each : duplications)
      CHECK_OK(MPI_Comm_idup(MPI_COMM_WORLD, &each.copy, &each.request));
    return 0;
  };
  std::array<MPI_Request, 2> requests{};
  CHECK_OK(MPI_Ibarrier(MPI_COMM_SELF, &requests.front()));
  CHECK_OK(MPI_Grequest_start([](void*, MPI_Status*) { return 0; }, on_free,
                              [](void*, int) { return 0; }, nullptr, &requests.back()));
  CHECK_OK(MPI_Grequest_complete(requests.back()));
  CHECK_OK(MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE));
  signal_file("started");
  for (Duplication& each : duplications) {
    CHECK(MPI_Wait(&each.request, MPI_STATUS_IGNORE) != MPI_SUCCESS);
    CHECK(each.copy == MPI_COMM_NULL);
  }
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(argc, argv,
                      {SCENARIO(error_classes), SCENARIO(duplication_fails),
                       SCENARIO(handles_have_moved), SCENARIO(request_handle_is_reused)});
}
