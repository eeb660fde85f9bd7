// What MPI forbids or leaves open, but other libraries allow and real programs do.
#include <array>

#include "messages.hpp"

namespace {

using namespace scenario;

void null_ignores_a_status() {
  int received = -1;
  CHECK_OK(MPI_Sendrecv(&world_rank, 1, MPI_INT, next_rank(), 0, &received, 1, MPI_INT,
                        previous_rank(), 0, world, nullptr));
  CHECK_EQ(received, previous_rank());
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Ibarrier(world, &request);
  CHECK_OK(MPI_Waitall(1, &request, nullptr));
}

void one_buffer_is_input_and_result() {
  for (const int count : {1, 100'000}) {
    std::vector values(count, 1);
    CHECK_OK(MPI_Allreduce(values.data(), values.data(), count, MPI_INT, MPI_SUM, world));
    CHECK(values == std::vector(count, world_size));
    CHECK_OK(MPI_Scan(values.data(), values.data(), count, MPI_INT, MPI_SUM, world));
    CHECK(values == std::vector(count, world_size * (world_rank + 1)));
  }
}

void an_empty_message_has_no_datatype() {
  const MPI_Datatype none = MPI_DATATYPE_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_OK(MPI_Irecv(nullptr, 0, none, previous_rank(), 0, world, &request));
  CHECK_OK(MPI_Ssend(nullptr, 0, none, next_rank(), 0, world));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK(MPI_Send(&world_rank, 1, none, next_rank(), 0, world) != MPI_SUCCESS);
}

void bytes_are_numbers() {
  auto byte = static_cast<std::uint8_t>(125 + world_rank);
  CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, &byte, 1, MPI_BYTE, MPI_MAX, world));
  CHECK_EQ(byte, 124 + world_size);
}

void an_inactive_request_is_cancelled() {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Recv_init(nullptr, 0, MPI_INT, 0, 0, world, &request);
  CHECK_OK(MPI_Cancel(&request));
  CHECK_OK(MPI_Request_free(&request));
}

void one_test_settles_a_cancelled_send_to_oneself() {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  int flag = 0;
  MPI_Issend(nullptr, 0, MPI_INT, world_rank, 0, world, &request);
  MPI_Probe(world_rank, 0, world, &status);
  CHECK_OK(MPI_Cancel(&request));
  CHECK_OK(MPI_Test(&request, &flag, &status));
  CHECK(flag != 0);
  MPI_Test_cancelled(&status, &flag);
  CHECK(flag != 0);
}

void a_grid_is_read_in_part() {
  const std::array lengths{world_size, 1};
  const std::array periods{0, 0};
  std::array read{-1, -1, -1, -1};
  MPI_Comm grid = MPI_COMM_NULL;
  MPI_Cart_create(world, 2, lengths.data(), periods.data(), 0, &grid);
  CHECK_OK(MPI_Cart_get(grid, 1, &read[0], &read[1], &read[2]));
  CHECK((read == std::array{world_size, 0, world_rank, -1}));
}

void a_duplicate_gets_its_handler_before_it_is_made() {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_idup(world, &copy, &request);
  CHECK_OK(MPI_Comm_set_errhandler(copy, MPI_ERRORS_ABORT));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  MPI_Comm_get_errhandler(copy, &handler);
  CHECK_EQ(handler, MPI_ERRORS_ABORT);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(null_ignores_a_status), SCENARIO(one_buffer_is_input_and_result),
       SCENARIO(an_empty_message_has_no_datatype), SCENARIO(bytes_are_numbers),
       SCENARIO(an_inactive_request_is_cancelled),
       SCENARIO(one_test_settles_a_cancelled_send_to_oneself), SCENARIO(a_grid_is_read_in_part),
       SCENARIO(a_duplicate_gets_its_handler_before_it_is_made)});
}
