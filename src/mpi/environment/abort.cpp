#include "mpi/environment/abort.hpp"

#include <unistd.h>

#include <cstdio>

#include "base/error.hpp"
#include "mpi/calls/environment.hpp"
#include "mpi/communicators/handles.hpp"
#include "mpi/environment/process.hpp"

namespace tocsin::mpi {
namespace {

// A shell sees only the low byte, and must not take a failure for success.
int exit_status(int code) { return code != 0 && (code & 0xff) == 0 ? 1 : code & 0xff; }

}  // namespace

std::string own_name() {
  messaging::Communicator* world = find_comm(MPI_COMM_WORLD);
  if (world == nullptr) {
    const board::Attachment* attachment = joined_attachment;
    return fmt::format("process {}{}", ::getpid(),
                       attachment != nullptr ? " on " + attachment->welcome().node_name : "");
  }
  const bool spawned = engine().attachment().welcome().sponsor.has_value();
  return fmt::format("{}rank {}", spawned ? "spawned " : "", world->rank());
}

void abort_job(int code, const std::string& reason, std::optional<ProcessId> victim) {
  const int status = exit_status(code);
  std::fflush(nullptr);
  try {
    // The agent reads the request before it looks at our exit, which then is no news.
    if (joined_attachment == nullptr) throw Error("there is no agent yet");
    joined_attachment.load()->send(board::Abort{status, reason, victim});
  } catch (const Error&) {
    fmt::print(stderr, "tocsin: {}\n", reason);
  }
  ::_exit(status);
}

Result abort(MPI_Comm /*comm*/, int errorcode) {
  abort_job(errorcode, fmt::format("{} called MPI_Abort with code {}.", own_name(), errorcode));
}

}  // namespace tocsin::mpi
