#include "mpi/faults/uniform.hpp"

#include <mpi.h>

#include "messaging/groups/agreement.hpp"
#include "messaging/groups/plain_collectives.hpp"
#include "mpi/errors/outcome.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Status;

Status agree_on_failure(messaging::Communicator& comm, std::int64_t& has_failed) {
  // The ranks of a protected job see no fault, and its agents run no agreement for them.
  if (comm.engine().agent_client().startup_info().is_protected)
    return maximum_among_all(comm, has_failed);
  // A member that has seen a revoke may never make this call, so a revoke ends the waiting.
  if (comm.revoked()) return Status::revocation();

  const auto conclude = [&](const Decision& decision, const Descriptor&) {
    has_failed = decision.flags == 0 ? 1 : 0;
    return has_failed == 0 || decision.dead.empty() ? Status{}
                                                    : Status::death_of(decision.dead.front());
  };
  const messaging::Agreement agreement(comm, AgreementSeries::library,
                                       {.flags = has_failed != 0 ? 0U : 1U}, conclude);
  comm.engine().wait_until([&] { return agreement.done() || comm.revoked(); });
  return agreement.done() ? agreement.status() : Status::revocation();
}

}  // namespace

Result make_uniform(messaging::Communicator& comm, Result local) {
  std::int64_t has_failed = local.failed() ? 1 : 0;
  const Status status = agree_on_failure(comm, has_failed);
  if (!status.ok()) return outcome(comm, status);
  if (has_failed == 0 || local.failed()) return local;
  return Failure{.code = MPI_ERR_OTHER, .detail = "the operation failed at another rank"};
}

}  // namespace tocsin::mpi
