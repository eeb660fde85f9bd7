#include "mpi/calls/faults.hpp"

#include <utility>

#include "messaging/groups/agreement.hpp"
#include "mpi/errors/outcome.hpp"
#include "mpi/requests/handles.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Communicator;

// The application is about to learn of these deaths, so no later message from them is delivered.
std::span<const ProcessId> fenced(Communicator& comm, std::span<const ProcessId> dead) {
  for (const ProcessId process : dead) comm.engine().drop_messages_from(process);
  comm.engine().losses().note_seen(dead);
  return dead;
}

MPI_Group group_of(const Communicator& comm, std::span<const ProcessId> processes) {
  return add_group(messaging::make_group({processes.begin(), processes.end()}),
                   metadata(comm).session);
}

std::unique_ptr<messaging::Request> start_shrink(Communicator& comm, MPI_Comm& newcomm) {
  const MPI_Comm handle = newcomm = reserve_comm(comm);
  return messaging::shrink(comm,
                           [variable = &newcomm, handle](const messaging::CommunicatorRef& shrunk) {
                             bind_returned_comm(handle, variable, shrunk);
                           });
}

}  // namespace

void comm_revoke(Communicator& comm) {
  comm.engine().check_for_faults();
  comm.revoke();
}

void comm_is_revoked(Communicator& comm, int& flag) {
  comm.engine().check_for_faults();
  flag = comm.revoked();
}

Result comm_agree(Communicator& comm, int& flag) {
  return outcome(comm, comm.engine().wait(*messaging::agree(comm, flag)));
}

void comm_iagree(Communicator& comm, int& flag, MPI_Request& request) {
  request = add_request(messaging::agree(comm, flag), comm);
}

Result comm_shrink(Communicator& comm, MPI_Comm& newcomm) {
  return outcome(comm, comm.engine().wait(*start_shrink(comm, newcomm)));
}

void comm_ishrink(Communicator& comm, MPI_Comm& newcomm, MPI_Request& request) {
  request = add_request(start_shrink(comm, newcomm), comm);
}

void comm_get_failed(Communicator& comm, MPI_Group& failedgrp) {
  comm.engine().check_for_faults();
  failedgrp = group_of(comm, fenced(comm, comm.failed()));
}

void comm_ack_failed(Communicator& comm, int num_to_ack, int& num_acked) {
  comm.engine().check_for_faults();
  comm.acknowledge(num_to_ack);
  num_acked = static_cast<int>(fenced(comm, comm.failed().first(comm.acknowledged())).size());
}

void comm_failure_ack(Communicator& comm) {
  int acknowledged = 0;
  comm_ack_failed(comm, static_cast<int>(comm.members().size()), acknowledged);
}

void comm_failure_get_acked(Communicator& comm, MPI_Group& failedgrp) {
  failedgrp = group_of(comm, comm.failed().first(comm.acknowledged()));
}

void win_revoke(Window& win) { comm_revoke(*win.comm); }

void win_is_revoked(Window& win, int& flag) { comm_is_revoked(*win.comm, flag); }

void win_get_failed(Window& win, MPI_Group& failedgrp) { comm_get_failed(*win.comm, failedgrp); }

}  // namespace tocsin::mpi
