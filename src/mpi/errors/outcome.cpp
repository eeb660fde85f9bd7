#include "mpi/errors/outcome.hpp"

#include <mpi.h>

namespace tocsin::mpi {

Failure failure_of(messaging::Communicator& comm, const messaging::Status& status,
                   std::optional<int> peer, std::optional<int> tag) {
  Failure failure{.comm = comm.share()};
  if (peer >= 0) failure.peer = peer;
  if (tag >= 0) failure.tag = tag;

  // Only a failed transfer with a named peer is about one process. Any other such error stands for
  // all the deaths in the communicator.
  const bool is_revoke = status.failure == messaging::FailureKind::revoked;
  const bool is_death = status.failure == messaging::FailureKind::process_failed;
  if (is_revoke || (is_death && !failure.peer)) comm.engine().tell_of_deaths(comm.failed());

  switch (status.failure) {
    case messaging::FailureKind::none:
      break;
    case messaging::FailureKind::process_failed:
      failure.code = MPIX_ERR_PROC_FAILED;
      failure.victim = status.failed;
      comm.engine().drop_messages_from(status.failed);
      comm.engine().tell_of_deaths({&status.failed, 1});
      break;
    case messaging::FailureKind::revoked:
      failure.code = MPIX_ERR_REVOKED;
      failure.victim = comm.cause_of_revoke();
      if (failure.victim) comm.engine().tell_of_deaths({&*failure.victim, 1});
      break;
    case messaging::FailureKind::truncated:
      failure.code = MPI_ERR_TRUNCATE;
      break;
    case messaging::FailureKind::mismatched:
      failure.code = MPI_ERR_COUNT;
      failure.detail =
          "the ranks gave counts, datatypes or roots that do not match, or an earlier "
          "collective call was refused at only some of them";
      break;
    case messaging::FailureKind::member_has_left:
      failure.code = MPI_ERR_OTHER;
      failure.detail = "a member of the group has called exit or MPI_Finalize";
      break;
    case messaging::FailureKind::out_of_context_ids:
      failure.code = MPI_ERR_OTHER;
      failure.detail = "too many communicators are in use; free some";
      break;
    case messaging::FailureKind::no_such_port:
      failure.code = MPI_ERR_PORT;
      failure.detail = "the root's port_name is not an open port of this job";
      break;
  }
  return failure;
}

}  // namespace tocsin::mpi
