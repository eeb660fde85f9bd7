// Windows of shared memory.
#include <sched.h>
#include <sys/time.h>

#include "scenario.hpp"

namespace {

using namespace scenario;

// Rank r has r integers, so the first has none. Returns the start of them all.
int* allocate(MPI_Comm comm, MPI_Win& win) {
  int* own = nullptr;
  const int rank = rank_in(comm);
  CHECK_OK(
      MPI_Win_allocate_shared(rank * sizeof(int), sizeof(int), MPI_INFO_NULL, comm, &own, &win));
  CHECK_OK(MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN));
  int* all = nullptr;
  MPI_Aint size = 0;
  int unit = 0;
  CHECK_OK(MPI_Win_shared_query(win, MPI_PROC_NULL, &size, &unit, &all));
  CHECK_EQ(own - all, rank * (rank - 1) / 2);
  return all;
}

void loads_and_stores() {
  MPI_Win win = MPI_WIN_NULL;
  int* all = nullptr;
  CHECK_EQ(MPI_Win_allocate_shared(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &all, &win),
           MPI_ERR_RMA_SHARED);
  MPI_Comm node = MPI_COMM_NULL;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  all = allocate(node, win);

  for (int round = 0; round < 200; ++round) {
    CHECK_OK(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win));
    const int before = all[0];
    sched_yield();
    all[0] = before + 1;
    CHECK_OK(MPI_Win_unlock(1, win));
  }
  CHECK_OK(MPI_Win_fence(0, win));
  CHECK_EQ(all[0], 200 * size_of(node));

  MPI_Group everyone = MPI_GROUP_NULL;
  CHECK_OK(MPI_Win_get_group(win, &everyone));
  CHECK_OK(MPI_Win_post(everyone, 0, win));
  CHECK_OK(MPI_Win_start(everyone, 0, win));
  all[1 + rank_in(node)] = 7;
  CHECK_OK(MPI_Win_complete(win));
  for (int done = 0; done == 0;) CHECK_OK(MPI_Win_test(win, &done));
  for (int rank = 0; rank < size_of(node); ++rank) CHECK_EQ(all[1 + rank], 7);
  CHECK_OK(MPI_Win_free(&win));
}

void attributes_and_names() {
  MPI_Win win = MPI_WIN_NULL;
  allocate(MPI_COMM_SELF, win);
  const auto count_deletion = [](MPI_Win, int, void* counter, void*) {
    ++*static_cast<int*>(counter);
    return MPI_SUCCESS;
  };
  int key = MPI_KEYVAL_INVALID;
  int deletions = 0;
  CHECK_OK(MPI_Win_create_keyval(MPI_WIN_DUP_FN, count_deletion, &key, nullptr));
  CHECK_EQ(MPI_Comm_set_attr(MPI_COMM_WORLD, key, &deletions), MPI_ERR_KEYVAL);

  int* value = nullptr;
  int found = 0;
  CHECK_OK(MPI_Win_set_attr(win, key, &deletions));
  CHECK_OK(MPI_Win_get_attr(win, key, &value, &found));
  CHECK_EQ(found != 0 && value == &deletions, true);
  CHECK_OK(MPI_Win_delete_attr(win, key));
  CHECK_OK(MPI_Win_get_attr(win, key, &value, &found));
  CHECK_EQ(found, 0);

  char name[MPI_MAX_OBJECT_NAME];
  int length = 0;
  CHECK_OK(MPI_Win_set_name(win, "depths "));
  CHECK_OK(MPI_Win_get_name(win, name, &length));
  CHECK_EQ(length, 6);

  CHECK_OK(MPI_Win_set_attr(win, key, &deletions));
  CHECK_OK(MPI_Win_free_keyval(&key));
  CHECK_OK(MPI_Win_free(&win));
  CHECK_EQ(deletions, 2);
}

void holder_dies() {
  MPI_Win win = MPI_WIN_NULL;
  allocate(MPI_COMM_WORLD, win);
  if (world_rank == 0) CHECK_OK(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win));
  synchronize();
  if (world_rank == 0) usleep(20'000);
  die_if(world_rank == 0);
  CHECK_EQ(MPI_Win_lock_all(0, win), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(MPI_Win_free(&win), MPIX_ERR_PROC_FAILED);
  CHECK_EQ(win, MPI_WIN_NULL);
}

void setter_of_a_flag_dies() {
  MPI_Win win = MPI_WIN_NULL;
  allocate(MPI_COMM_WORLD, win);
  CHECK_OK(MPI_Win_lock_all(MPI_MODE_NOCHECK, win));
  synchronize();
  die_if(world_rank == 0);
  await_deaths(MPI_COMM_WORLD, 1);
  CHECK_EQ(MPI_Win_sync(win), MPIX_ERR_PROC_FAILED);
}

enum LockKind { exclusive, shared, all };

int lock(long kind, MPI_Win win) {
  if (kind == all) return MPI_Win_lock_all(0, win);
  return MPI_Win_lock(kind == shared ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, 1, 0, win);
}

void locks_exclude_what_they_should() {
  MPI_Win win = MPI_WIN_NULL;
  volatile int* words = allocate(MPI_COMM_WORLD, win);
  for (int round = 0; round < 300; ++round) {
    const int kind = (round + world_rank) % 3;
    CHECK_OK(lock(kind, win));
    if (kind == exclusive) words[0] = words[0] + 1;
    sched_yield();
    if (kind == exclusive) words[1] = words[1] + 1;
    CHECK_EQ(words[0], words[1]);
    CHECK_OK(kind == all ? MPI_Win_unlock_all(win) : MPI_Win_unlock(1, win));
  }
  CHECK_OK(MPI_Win_fence(0, win));
  CHECK_EQ(words[0], 100 * world_size);

  CHECK_OK(lock(world_rank % 2 == 0 ? shared : all, win));
  CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
  CHECK_EQ(lock(exclusive, win), MPI_ERR_RMA_SYNC);
  CHECK_OK(world_rank % 2 == 0 ? MPI_Win_unlock(1, win) : MPI_Win_unlock_all(win));
  CHECK_OK(MPI_Win_free(&win));
}

// Arguments: the kind of lock that rank 0 holds, and the kind that the others want. The test stops
// the agent and kills rank 0, so the death goes unreported until all have tried for the lock.
void holder_dies_unreported() {
  MPI_Win win = MPI_WIN_NULL;
  allocate(MPI_COMM_WORLD, win);
  if (world_rank == 0) CHECK_OK(lock(numbers.at(0), win));
  synchronize();
  std::printf("ready\n");
  await_file("killed");

  // This process uses CPU time only while it is trying for the lock.
  static const std::string tried = "tried." + std::to_string(world_rank);
  std::signal(SIGPROF, [](int) { close(creat(tried.c_str(), 0600)); });
  const itimerval soon{.it_value = {.tv_usec = 30'000}};
  setitimer(ITIMER_PROF, &soon, nullptr);
  const int code = lock(numbers.at(1), win);
  signal_file(tried);
  CHECK_EQ(code, MPIX_ERR_PROC_FAILED);
  CHECK_EQ(lock(shared, win), MPIX_ERR_PROC_FAILED);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(argc, argv,
                      {SCENARIO(loads_and_stores), SCENARIO(attributes_and_names),
                       SCENARIO(holder_dies), SCENARIO(setter_of_a_flag_dies),
                       SCENARIO(locks_exclude_what_they_should), SCENARIO(holder_dies_unreported)});
}
