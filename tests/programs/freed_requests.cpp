// The calls that complete freed requests and buffered sends, or report that a fault has dropped
// one.
#include <algorithm>
#include <array>

#include "messages.hpp"

namespace {

using namespace scenario;

constexpr int length = 4 * mebibyte;

struct Session {
  MPI_Session handle = MPI_SESSION_NULL;
  MPI_Comm comm = MPI_COMM_NULL;
};

// Its communicator is several derivations away from the session.
Session begin_session() {
  Session session;
  MPI_Group group = MPI_GROUP_NULL;
  CHECK_OK(MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session.handle));
  CHECK_OK(MPI_Group_from_session_pset(session.handle, "mpi://world", &group));
  CHECK_OK(MPI_Comm_create_from_group(group, "a", MPI_INFO_NULL, MPI_ERRORS_RETURN, &session.comm));
  CHECK_OK(MPI_Comm_group(duplicate(session.comm), &group));
  CHECK_OK(MPI_Group_union(MPI_GROUP_EMPTY, group, &group));
  CHECK_OK(MPI_Comm_create_from_group(group, "b", MPI_INFO_NULL, MPI_ERRORS_RETURN, &session.comm));
  return session;
}

// Rank 0 sends `data` to rank 1.
void start_and_free(std::vector<std::uint8_t>& data, MPI_Comm comm, int source = 0) {
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_OK(world_rank == 0 ? MPI_Isend(data.data(), length, MPI_BYTE, 1, 0, comm, &request)
                           : MPI_Irecv(data.data(), length, MPI_BYTE, source, 0, comm, &request));
  CHECK_OK(MPI_Request_free(&request));
}

void check_completed_by(MPI_Comm comm, auto call) {
  auto data = message(length, world_rank);
  start_and_free(data, comm);
  CHECK_OK(call());
  CHECK(holds(data, 0));
  std::ranges::fill(data, 0);
}

void disconnect() {
  MPI_Comm comm = duplicate();
  check_completed_by(comm, [&] { return MPI_Comm_disconnect(&comm); });
}

// Rank 1 listens for one word more than it is sent.
void disconnect_cancels_only_the_unmatched() {
  for (int round = 0; round < 50; ++round) {
    MPI_Comm comm = duplicate();
    std::vector<int> words(world_rank == 1 ? world_size + 1 : 0);
    for (int& word : words) {
      MPI_Request request = MPI_REQUEST_NULL;
      CHECK_OK(MPI_Irecv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, &request));
      CHECK_OK(MPI_Request_free(&request));
    }
    const int one = 1;
    CHECK_OK(MPI_Send(&one, 1, MPI_INT, 1, 0, comm));
    CHECK_OK(MPI_Comm_disconnect(&comm));
    if (world_rank == 1) CHECK(std::ranges::count(words, one) == world_size);
  }
}

void session_finalize() {
  Session session = begin_session();
  check_completed_by(session.comm, [&] { return MPI_Session_finalize(&session.handle); });
}

void finalize() {
  check_completed_by(world, MPI_Finalize);
  std::printf("passed rank=%d\n", world_rank);
  std::exit(0);
}

// Neither half of rank 0's exchange has a match, and only the send of rank 1's.
void disconnect_gives_up_both_halves_of_an_exchange() {
  MPI_Comm comm = duplicate();
  const auto sent = message(length, world_rank);
  std::array<std::vector<std::uint8_t>, 2> received{sent, sent};
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_OK(MPI_Isendrecv(sent.data(), length, MPI_BYTE, next_rank(), world_rank, received[0].data(),
                         length, MPI_BYTE, next_rank(), 2, comm, &request));
  CHECK_OK(MPI_Request_free(&request));
  if (world_rank == 0) {
    CHECK_OK(MPI_Irecv(received[1].data(), length, MPI_BYTE, 1, 1, comm, &request));
    CHECK_OK(MPI_Request_free(&request));
  }
  CHECK_OK(MPI_Comm_disconnect(&comm));
  CHECK(holds(received[0], world_rank) && holds(received[1], 1));
}

void finalize_with_a_session() {
  Session session = begin_session();
  check_completed_by(world, MPI_Finalize);
  CHECK_OK(MPI_Session_finalize(&session.handle));
  std::printf("passed rank=%d\n", world_rank);
  std::exit(0);
}

void another_sessions_request_stays_pending() {
  Session first = begin_session();
  Session second = begin_session();
  auto data = message(length, world_rank);
  if (world_rank == 1) start_and_free(data, second.comm);
  CHECK_OK(MPI_Session_finalize(&first.handle));
  CHECK_OK(MPI_Barrier(world));
  if (world_rank == 0) start_and_free(data, second.comm);
  CHECK_OK(MPI_Session_finalize(&second.handle));
  CHECK(holds(data, 0));
}

// Rank 1 listens for one word more than it is sent, and rank 0 sends one that nobody receives.
std::vector<int> leave_unmatched(MPI_Comm comm, int sender_count = world_size) {
  static const int one = 1;
  std::vector<int> words(world_rank == 1 ? sender_count + 1 : 0);
  MPI_Request request = MPI_REQUEST_NULL;
  for (int& word : words) {
    CHECK_OK(MPI_Irecv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, &request));
    CHECK_OK(MPI_Request_free(&request));
  }
  if (world_rank == 0) {
    CHECK_OK(MPI_Issend(&one, 1, MPI_INT, 2, 0, comm, &request));
    CHECK_OK(MPI_Request_free(&request));
  }
  CHECK_OK(MPI_Send(&one, 1, MPI_INT, 1, 0, comm));
  return words;
}

// The ranks that have nothing to wait for go on to create the next session's communicator.
void sessions_cancel_only_the_unmatched() {
  for (int round = 0; round < 20; ++round) {
    Session session = begin_session();
    const std::vector<int> words = leave_unmatched(session.comm);
    if (round % 2 == 1) CHECK_OK(MPI_Comm_free(&session.comm));
    CHECK_OK(MPI_Session_finalize(&session.handle));
    if (world_rank == 1) CHECK(std::ranges::count(words, 1) == world_size);
  }
}

// Rank 1 asks about a communicator that rank 0 has long forgotten, and that one is creating
// another.
void a_session_ends_after_many_frees() {
  Session session = begin_session();
  std::vector<MPI_Comm> comms{session.comm};
  while (comms.size() < 300) comms.push_back(duplicate(session.comm));
  MPI_Request request = MPI_REQUEST_NULL;
  if (world_rank == 1) {
    CHECK_OK(MPI_Irecv(nullptr, 0, MPI_INT, 0, 0, comms[0], &request));
    CHECK_OK(MPI_Request_free(&request));
    CHECK_OK(MPI_Irecv(nullptr, 0, MPI_INT, 0, 0, comms[1], &request));
    CHECK_OK(MPI_Request_free(&request));
  }
  for (MPI_Comm& comm : comms) CHECK_OK(MPI_Comm_free(&comm));
  MPI_Comm next = MPI_COMM_NULL;
  if (world_rank == 0) {
    CHECK_OK(MPI_Comm_idup(world, &next, &request));
    CHECK_OK(MPI_Send(nullptr, 0, MPI_INT, 1, 0, world));
  } else {
    CHECK_OK(MPI_Recv(nullptr, 0, MPI_INT, 0, 0, world, MPI_STATUS_IGNORE));
  }
  CHECK_OK(MPI_Session_finalize(&session.handle));
  if (world_rank == 1) CHECK_OK(MPI_Comm_idup(world, &next, &request));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
}

void finalize_cancels_only_the_unmatched() {
  MPI_Session session = MPI_SESSION_NULL;
  if (world_rank < 3) CHECK_OK(MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session));
  const std::vector<int> words = leave_unmatched(world);
  CHECK_OK(MPI_Finalize());
  if (world_rank == 1) CHECK(std::ranges::count(words, 1) == world_size);
  if (world_rank < 3) CHECK_OK(MPI_Session_finalize(&session));
  std::printf("passed rank=%d\n", world_rank);
  std::exit(0);
}

void disconnect_cancels_after_a_death() {
  MPI_Comm comm = duplicate();
  synchronize();
  die_if(world_rank == 3);
  for (int acknowledged = 0; acknowledged == 0;)
    CHECK_OK(MPIX_Comm_ack_failed(comm, 1, &acknowledged));
  const std::vector<int> words = leave_unmatched(comm, world_size - 1);
  CHECK_OK(MPI_Comm_disconnect(&comm));
  if (world_rank == 1) CHECK(std::ranges::count(words, 1) == world_size - 1);
}

int send_buffered(MPI_Comm comm, int size = length) {
  return MPI_Bsend(message(size, 0).data(), size, MPI_BYTE, 1, 0, comm);
}

void each_session_has_its_own_buffer() {
  Session small = begin_session();
  Session large = begin_session();
  static std::vector<char> room(3 * length + 2 * MPI_BSEND_OVERHEAD);
  CHECK_OK(MPI_Session_attach_buffer(small.handle, room.data(), length + MPI_BSEND_OVERHEAD));
  CHECK_OK(MPI_Session_attach_buffer(large.handle, &room[length + MPI_BSEND_OVERHEAD],
                                     2 * length + MPI_BSEND_OVERHEAD));
  if (world_rank == 0) CHECK_OK(send_buffered(small.comm));
  if (world_rank == 0) CHECK_OK(send_buffered(large.comm, 2 * length));
  CHECK_OK(MPI_Barrier(world));
  if (world_rank == 1) expect_message(0, 0, length, 0, small.comm);
  if (world_rank == 1) expect_message(0, 0, 2 * length, 0, large.comm);
  CHECK_OK(MPI_Session_finalize(&small.handle));
  CHECK_OK(MPI_Session_finalize(&large.handle));
}

void a_flush_reports_a_revoke_once() {
  CHECK_OK(MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0));
  for (const bool is_own : {true, false}) {
    const MPI_Comm comm = duplicate();
    if (is_own) CHECK_OK(MPI_Comm_attach_buffer(comm, MPI_BUFFER_AUTOMATIC, 0));
    if (world_rank == 0) CHECK_OK(send_buffered(comm));
    CHECK_OK(MPI_Barrier(world));
    if (world_rank == 1) CHECK_OK(MPIX_Comm_revoke(comm));
    for (const int expected : {world_rank == 0 ? MPIX_ERR_REVOKED : MPI_SUCCESS, MPI_SUCCESS})
      CHECK_EQ(is_own ? MPI_Comm_flush_buffer(comm) : MPI_Buffer_flush(), expected);
  }
}

void disconnect_reports_a_death() {
  MPI_Comm named = duplicate();
  MPI_Comm wildcard = duplicate();
  MPI_Comm idle = duplicate();
  synchronize();
  die_if(world_rank == 0);
  auto data = message(length, 0);
  start_and_free(data, named);
  CHECK_EQ(MPI_Comm_disconnect(&named), MPIX_ERR_PROC_FAILED);
  start_and_free(data, wildcard, MPI_ANY_SOURCE);
  CHECK_EQ(MPI_Comm_disconnect(&wildcard), MPIX_ERR_PROC_FAILED);
  CHECK(named == MPI_COMM_NULL && wildcard == MPI_COMM_NULL);
  CHECK_OK(MPI_Comm_disconnect(&idle));
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(disconnect), SCENARIO(finalize),
       SCENARIO(disconnect_gives_up_both_halves_of_an_exchange), SCENARIO(session_finalize),
       SCENARIO(finalize_with_a_session), SCENARIO(another_sessions_request_stays_pending),
       SCENARIO(each_session_has_its_own_buffer), SCENARIO(a_flush_reports_a_revoke_once),
       SCENARIO(disconnect_reports_a_death), SCENARIO(disconnect_cancels_only_the_unmatched),
       SCENARIO(sessions_cancel_only_the_unmatched), SCENARIO(finalize_cancels_only_the_unmatched),
       SCENARIO(disconnect_cancels_after_a_death), SCENARIO(a_session_ends_after_many_frees)});
}
