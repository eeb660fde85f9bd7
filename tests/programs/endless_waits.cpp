// Calls that must return, though what they would wait for never comes.
#include <array>
#include <thread>

#include "messages.hpp"

namespace {

using namespace scenario;

// As if the callback needed a lock that another thread holds around an MPI call.
template <typename... Arguments>
int await_other_thread(Arguments... /*arguments*/) {
  std::thread([] { check_works(MPI_COMM_SELF); }).join();
  return MPI_SUCCESS;
}

void add(void* left, void* right, int* count, MPI_Datatype* /*type*/) {
  await_other_thread();
  for (int index = 0; index < *count; ++index)
    static_cast<int*>(right)[index] += static_cast<int*>(left)[index];
}

void callbacks_await_a_thread() {
  int key = 0;
  MPI_Comm comm = duplicate();
  MPI_Comm_create_keyval(await_other_thread, await_other_thread, &key, nullptr);
  CHECK_OK(MPI_Comm_set_attr(comm, key, nullptr));
  duplicate(comm);
  CHECK_OK(MPI_Comm_free(&comm));

  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Grequest_start(await_other_thread, await_other_thread, await_other_thread, nullptr, &request);
  CHECK_OK(MPI_Cancel(&request));
  CHECK_OK(MPI_Grequest_complete(request));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));

  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(add, 1, &op);
  for (int round = 0; round < 20; ++round) {
    std::vector sums(round % 2 == 0 ? 1 : 5000, 1);
    const int count = static_cast<int>(sums.size());
    CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, sums.data(), count, MPI_INT, op, world));
    CHECK_OK(MPI_Iallreduce(MPI_IN_PLACE, sums.data(), count, MPI_INT, op, world, &request));
    for (int is_done = 0; is_done == 0;) CHECK_OK(MPI_Test(&request, &is_done, MPI_STATUS_IGNORE));
    CHECK(sums == std::vector(count, world_size * world_size));
  }
}

std::string port_of_rank_0() {
  std::array<char, MPI_MAX_PORT_NAME> port{};
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  if (world_rank == 0) CHECK_OK(MPI_Open_port(MPI_INFO_NULL, port.data()));
  CHECK_OK(MPI_Bcast(port.data(), port.size(), MPI_CHAR, 0, world));
  synchronize();
  return port.data();
}

int meet(auto call, const std::string& port, MPI_Comm comm) {
  MPI_Comm link = MPI_COMM_NULL;
  return call(port.c_str(), MPI_INFO_NULL, 0, comm, &link);
}

void the_only_client_dies() {
  const std::string port = port_of_rank_0();
  die_if(world_rank == 1);
  for (int round = 0; round < 2; ++round)
    CHECK_EQ(meet(MPI_Comm_accept, port, MPI_COMM_SELF), MPIX_ERR_PROC_FAILED);
}

void the_server_finalizes() {
  const std::string port = port_of_rank_0();
  if (world_rank > 0) CHECK_EQ(meet(MPI_Comm_connect, port, MPI_COMM_SELF), MPI_ERR_PORT);
}

// Rank 3 never joins the clients' root.
void the_servers_revoke() {
  const std::string port = port_of_rank_0();
  const MPI_Comm side = split(world, world_rank / 2);
  synchronize();
  if (world_rank == 1) usleep(300'000);  // Nothing shows when the two roots have met.
  if (world_rank == 3) await_file("released");
  if (world_rank % 2 == 1) return CHECK_OK(MPIX_Comm_revoke(side));
  CHECK(meet(world_rank == 0 ? MPI_Comm_accept : MPI_Comm_connect, port, side) != MPI_SUCCESS);
  if (world_rank == 0) signal_file("released");
}

// Rank 2 has throttled rank 0, and gives up the creation before rank 0 tells it the outcome.
void a_creation_fails_behind_a_backlog() {
  std::vector<char> record(32 << 10);
  const int size = static_cast<int>(record.size());
  constexpr int count = 3000;
  std::vector<MPI_Request> sends(world_rank == 0 ? count : 0);
  for (MPI_Request& send : sends) MPI_Isend(record.data(), size, MPI_BYTE, 2, 0, world, &send);
  if (world_rank == 0) CHECK_OK(MPI_Ssend(nullptr, 0, MPI_BYTE, 2, 1, world));
  if (world_rank == 2) expect_message(0, 1, 0, 0);
  check_works(duplicate());
  synchronize();

  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request creation = MPI_REQUEST_NULL;
  MPI_Comm_idup(world, &copy, &creation);
  if (world_rank == 3) usleep(300'000);  // For the table to go down the tree.
  die_if(world_rank == 3);
  CHECK_EQ(MPI_Wait(&creation, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
  for (int index = 0; world_rank == 2 && index < count; ++index)
    CHECK_OK(MPI_Recv(record.data(), size, MPI_BYTE, 0, 0, world, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_Waitall(static_cast<int>(sends.size()), sends.data(), MPI_STATUSES_IGNORE));
}

// The odd ranks are late for the collective that sets up each node's shared memory.
void ranks_are_late_for_shared_memory() {
  for (int step = 1; step <= 40; ++step) {
    if (step == 17) std::puts("at 17");
    if (step == 17 && world_rank % 2 == 1) await_file("go");
    check_works(world);
  }
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(callbacks_await_a_thread), SCENARIO(the_only_client_dies),
       SCENARIO(the_server_finalizes), SCENARIO(the_servers_revoke),
       SCENARIO(a_creation_fails_behind_a_backlog), SCENARIO(ranks_are_late_for_shared_memory)});
}
