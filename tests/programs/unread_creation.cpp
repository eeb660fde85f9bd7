// Rank 1 creates a group and blocks in it while its agent is stopped, and then rank 0 revokes that
// group. The agent resumes and gets the notice before it has read that any group is being created.
#include <dlfcn.h>
#include <sys/syscall.h>

#include "scenario.hpp"

namespace {

using namespace scenario;

bool disables_timeout = false;

void revoke_overtakes_the_agent() {
  // The agent needs three passes of its event loop to read these frees, and one for the notice.
  std::vector<MPI_Comm> ballast(150);
  for (MPI_Comm& each : ballast) each = duplicate(MPI_COMM_SELF);
  check_works(duplicate());  // The ranks need their agents to make a link.
  synchronize();
  std::printf("ready\n");
  await_file("stopped");

  for (MPI_Comm& each : ballast) CHECK_OK(MPI_Comm_free(&each));
  const MPI_Comm comm = duplicate();
  if (world_rank == 0) {
    await_file("asleep");
    CHECK_OK(MPIX_Comm_revoke(comm));
    await_file("heard");
  } else {
    disables_timeout = true;
    CHECK_EQ(receive_nothing(comm, 0), MPIX_ERR_REVOKED);
    disables_timeout = false;
    signal_file("heard");
  }
}

}  // namespace

// Replaces the C library's syscall(), through which a rank sleeps. It wakes periodically to poll,
// which would turn a lost wake-up into a mere delay.
extern "C" [[gnu::visibility("default")]] long long_sleep(long number, long first, long second,
                                                          long third, long fourth, long fifth,
                                                          long sixth) asm("syscall");
long long_sleep(long number, long first, long second, long third, long fourth, long fifth,
                long sixth) {
  const auto real = reinterpret_cast<long (*)(long, ...)>(dlsym(RTLD_NEXT, "syscall"));
  if (number == SYS_epoll_wait && disables_timeout && static_cast<int>(fourth) > 0) {
    signal_file("asleep");
    fourth = -1;
  }
  return real(number, first, second, third, fourth, fifth, sixth);
}

int main(int argc, char** argv) {
  return run_scenario(argc, argv, {SCENARIO(revoke_overtakes_the_agent)});
}
