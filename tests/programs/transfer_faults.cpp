// Deaths and revokes that strike transfers, among three ranks. Rank 2 is the one that dies.
#include <array>
#include <csignal>

#include "transfer_checks.hpp"

namespace {

using namespace checks;

constexpr int victim = 2;

// Too long for any queue on the way. Once it is sealed, reading or writing it is a crash.
class Guarded {
 public:
  static constexpr int length = 64 * mebibyte;

  Guarded()
      : bytes_(static_cast<std::uint8_t*>(
            mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {}

  void send(int to, MPI_Comm comm = world) {
    fill({bytes_, 64}, 1);
    MPI_Isend(bytes_, length, MPI_BYTE, to, 0, comm, &request_);
  }
  void receive(int from, MPI_Comm comm = world) {
    MPI_Irecv(bytes_, length, MPI_BYTE, from, 0, comm, &request_);
  }

  // With `await_first_bytes` at the other end, leaves the transfer begun and far from over. The two
  // take turns, because with both in MPI at once it could run to its end.
  void send_first_bytes() {
    for (int turn = 0; !announced("begun"); ++turn) {
      take_turn();
      announce("sent" + std::to_string(turn));
      await("received" + std::to_string(turn));
    }
  }
  void await_first_bytes() {
    for (int turn = 0; !announced("begun"); ++turn) {
      await("sent" + std::to_string(turn));
      take_turn();
      if (holds({bytes_, 64}, 1)) announce("begun");
      announce("received" + std::to_string(turn));
    }
  }

  void expect_failure(int error_class) {
    expect(class_of(MPI_Wait(&request_, MPI_STATUS_IGNORE)) == error_class);
    expect(request_ == MPI_REQUEST_NULL);
    mprotect(bytes_, length, PROT_NONE);
  }

 private:
  void take_turn() {
    int done = 0;
    MPI_Test(&request_, &done, MPI_STATUS_IGNORE);
    expect(!done);
  }

  std::uint8_t* bytes_;
  MPI_Request request_ = MPI_REQUEST_NULL;
};

void survivors_still_talk() {
  for (const int length : {8, 4 * mebibyte}) {
    if (rank == 0) send_message(1, 7, length, 3);
    if (rank < victim) expect_message(1 - rank, 7, length, 3);
    if (rank == 1) send_message(0, 7, length, 3);
  }
}

void sender_dies_midway() {
  Guarded buffer;
  if (rank == victim) {
    buffer.send(0);
    buffer.send_first_bytes();
    raise(SIGKILL);
  } else if (rank == 0) {
    buffer.receive(MPI_ANY_SOURCE);  // It has been matched, so it fails rather than stays pending.
    buffer.await_first_bytes();
    buffer.expect_failure(MPIX_ERR_PROC_FAILED);
  }
  survivors_still_talk();
}

void receiver_dies_midway() {
  Guarded buffer;
  if (rank == victim) {
    buffer.receive(0);
    buffer.await_first_bytes();
    raise(SIGKILL);
  } else if (rank == 0) {
    buffer.send(victim);
    buffer.send_first_bytes();
    buffer.expect_failure(MPIX_ERR_PROC_FAILED);
  }
  survivors_still_talk();
}

// The revoker's call returns while the other end stays out of MPI, and the link remains usable.
template <int revoker>
void revoke_midway() {
  MPI_Comm comm;
  MPI_Comm_dup(world, &comm);
  if (rank == victim) return;
  Guarded buffer;
  if (rank == 0) {
    buffer.send(1, comm);
    buffer.send_first_bytes();
  } else {
    buffer.receive(0, comm);
    buffer.await_first_bytes();
  }
  if (rank == revoker) {
    MPIX_Comm_revoke(comm);
    buffer.expect_failure(MPIX_ERR_REVOKED);
    announce("sealed");
    await("both sealed");
  } else {
    await("sealed");
    buffer.expect_failure(MPIX_ERR_REVOKED);
    announce("both sealed");
  }
  survivors_still_talk();
}

void wildcard_waits_for_acknowledgement() {
  if (rank == victim) raise(SIGKILL);
  if (rank == 1) {
    expect_message(0, 1, 0, 0);
    return send_message(0, 0, 1, 4);
  }
  std::uint8_t byte = 0;
  MPI_Request request;
  MPI_Status status;
  MPI_Irecv(&byte, 1, MPI_BYTE, MPI_ANY_SOURCE, 0, world, &request);
  expect(class_of(MPI_Wait(&request, &status)) == MPIX_ERR_PROC_FAILED_PENDING);
  expect(class_of(MPI_Waitall(1, &request, &status)) == MPI_ERR_IN_STATUS);
  expect(class_of(status.MPI_ERROR) == MPIX_ERR_PROC_FAILED_PENDING);
  expect(class_of(MPI_Probe(MPI_ANY_SOURCE, 5, world, &status)) == MPIX_ERR_PROC_FAILED);
  expect(class_of(MPI_Recv(nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, 5, world, &status)) ==
         MPIX_ERR_PROC_FAILED);

  MPIX_Comm_failure_ack(world);
  send_message(1, 1, 0, 0);
  expect(MPI_Wait(&request, &status) == MPI_SUCCESS);
  expect(status.MPI_SOURCE == 1 && holds({&byte, 1}, 4));
}

void waitall_returns_with_others_pending() {
  if (rank == victim) raise(SIGKILL);
  if (rank == 1) {
    expect_message(0, 1, 0, 0);
    return send_message(0, 0, 0, 0);
  }
  std::array<MPI_Request, 3> requests{};
  std::array<MPI_Status, 3> statuses{};
  MPI_Irecv(nullptr, 0, MPI_BYTE, 1, 0, world, &requests[0]);
  MPI_Irecv(nullptr, 0, MPI_BYTE, victim, 0, world, &requests[1]);
  MPI_Issend(nullptr, 0, MPI_BYTE, victim, 0, world, &requests[2]);
  expect(class_of(MPI_Waitall(3, requests.data(), statuses.data())) == MPI_ERR_IN_STATUS);
  expect(statuses[0].MPI_ERROR == MPI_ERR_PENDING && requests[0] != MPI_REQUEST_NULL);
  expect(class_of(statuses[1].MPI_ERROR) == MPIX_ERR_PROC_FAILED);
  expect(class_of(statuses[2].MPI_ERROR) == MPIX_ERR_PROC_FAILED);
  send_message(1, 1, 0, 0);
  expect(MPI_Waitall(3, requests.data(), statuses.data()) == MPI_SUCCESS);
}

// The victim's only contact with rank 0 is made, used and lost while rank 0 is computing.
void last_messages_count_until_the_death_is_told() {
  if (rank == victim) {
    send_message(0, 1, 100, 1);
    send_message(0, 2, 100, 2);
    raise(SIGKILL);
  }
  const auto hear_from_victim = [](int tag) {
    return class_of(MPI_Recv(nullptr, 0, MPI_BYTE, victim, tag, world, MPI_STATUS_IGNORE));
  };
  if (rank == 1) {
    expect(hear_from_victim(0) == MPIX_ERR_PROC_FAILED);
    return announce("dead");
  }
  await("dead");
  expect_message(victim, 1, 100, 1);
  expect(hear_from_victim(3) == MPIX_ERR_PROC_FAILED);
  expect(hear_from_victim(2) == MPIX_ERR_PROC_FAILED);
}

}  // namespace

int main(int argc, char** argv) {
  return run(argc, argv,
             {{"sender_dies_midway", sender_dies_midway},
              {"receiver_dies_midway", receiver_dies_midway},
              {"sender_revokes_midway", revoke_midway<0>},
              {"receiver_revokes_midway", revoke_midway<1>},
              {"wildcard_waits_for_acknowledgement", wildcard_waits_for_acknowledgement},
              {"waitall_returns_with_others_pending", waitall_returns_with_others_pending},
              {"last_messages_count_until_the_death_is_told",
               last_messages_count_until_the_death_is_told}});
}
