// Reductions whose arithmetic falls to another thread than the one that asked for it.
#include <xmmintrin.h>

#include <atomic>
#include <cfenv>
#include <thread>

#include "messages.hpp"

namespace {

using namespace scenario;

thread_local int bonus = 0;

void add_with_bonus(void* left, void* right, int* /*count*/, MPI_Datatype* /*type*/) {
  *static_cast<int*>(right) += *static_cast<int*>(left) + bonus;
}

void another_thread_polls() {
  std::atomic<bool> is_over = false;
  std::thread poller([&] {
    for (int flag = 0; !is_over;) MPI_Iprobe(0, 0, MPI_COMM_SELF, &flag, MPI_STATUS_IGNORE);
  });
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(add_with_bonus, 1, &op);
  bonus = 10;
  std::fesetround(FE_UPWARD);
  for (int round = 0; round < 200; ++round) {
    double sum = world_rank == 0 ? 1 : 1e-30;
    CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, world));
    CHECK(sum > 1);
    int total = 1;
    CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, &total, 1, MPI_INT, op, world));
    CHECK_EQ(total, 12);
  }
  is_over = true;
  poller.join();
}

void the_mode_changes_before_the_wait() {
  long double sum = world_rank == 0 ? 1 : 1e-30;
  MPI_Request request = MPI_REQUEST_NULL;
  if (world_rank == 1) await_file("started");
  std::fesetround(FE_UPWARD);
  CHECK_OK(MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_LONG_DOUBLE, MPI_SUM, world, &request));
  std::fesetround(FE_DOWNWARD);
  signal_file("started");
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK(sum > 1 && std::fegetround() == FE_DOWNWARD);
}

// Only rank 1 flushes tiny numbers to zero. Each rank in turn arrives last, on one core.
void each_rank_arrives_last_in_turn() {
  if (world_rank == 1) _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  for (int round = 0; round < 40; ++round) {
    if (round % world_size == world_rank) usleep(2000);
    float sum = 1e-39F;
    CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_FLOAT, MPI_SUM, world));
    if (round >= 20) CHECK(sum > 0);
  }
}

void the_target_has_other_modes() {
  double cells[] = {1, 0};
  const double terms[] = {1e-30, 1e-310};
  MPI_Win window = MPI_WIN_NULL;
  _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  CHECK_OK(MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, world, &window));
  _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_OFF);
  if (world_rank == 0) {
    std::fesetround(FE_UPWARD);
    CHECK_OK(MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window));
    CHECK_OK(MPI_Accumulate(terms, 2, MPI_DOUBLE, 1, 0, 2, MPI_DOUBLE, MPI_SUM, window));
    CHECK_OK(MPI_Win_unlock(1, window));
    signal_file("added");
  }
  await_file("added");
  CHECK_OK(MPI_Win_free(&window));
  if (world_rank == 1) CHECK(cells[0] > 1 && cells[1] > 0);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(another_thread_polls), SCENARIO(each_rank_arrives_last_in_turn),
       SCENARIO(the_mode_changes_before_the_wait), SCENARIO(the_target_has_other_modes)});
}
