#include "mpi/environment/abort.hpp"

#include <unistd.h>

#include <cstdio>

#include "base/detached_thread.hpp"
#include "base/error.hpp"
#include "mpi/calls/environment.hpp"
#include "mpi/communicators/handles.hpp"
#include "mpi/environment/fortran_units.hpp"
#include "mpi/environment/process.hpp"

namespace tocsin::mpi {
namespace {

// A shell sees only the low byte, and must not take a failure for success.
int exit_status(int code) { return code != 0 && (code & 0xff) == 0 ? 1 : code & 0xff; }

// Flushes gfortran's own buffers, then tells the agent that all output has been written. The flush
// deadlocks if MPI_Abort was called from within an I/O statement, so another thread does it.
void finish_output(board::AgentClient& agent_client) {
  if (!has_fortran_units()) return agent_client.send(board::Finalizing{});
  start_detached_thread([&agent_client] {
    flush_fortran_units();
    try {
      agent_client.send(board::Finalizing{});
    } catch (const Error&) {
      // The agent is gone, and the calling thread is about to exit.
    }
  });
}

[[noreturn]] void send_abort_and_exit(const board::Abort& request) {
  std::fflush(nullptr);
  try {
    board::AgentClient* const agent_client = attached_agent_client;
    if (agent_client == nullptr) throw Error("there is no agent yet");
    // The agent reads this request before it handles our exit, so it does not report a crash.
    agent_client->send(request);
    if (request.has_grace) {
      // Exiting now would reset connections whose last messages a slower rank has yet to read.
      finish_output(*agent_client);
      agent_client->await_hangup();
    }
  } catch (const std::exception&) {
    fmt::print(stderr, "tocsin: {}\n", request.reason);
  }
  ::_exit(request.status);
}

}  // namespace

std::string own_name() {
  messaging::Communicator* world = find_comm(MPI_COMM_WORLD);
  if (world == nullptr) {
    const board::AgentClient* agent_client = attached_agent_client;
    return fmt::format(
        "process {}{}", ::getpid(),
        agent_client != nullptr ? " on " + agent_client->startup_info().node_name : "");
  }
  const bool spawned = engine().agent_client().startup_info().parent.has_value();
  return fmt::format("{}rank {}", spawned ? "spawned " : "", world->rank());
}

void abort_job(int code, const std::string& reason, std::optional<ProcessId> victim) {
  send_abort_and_exit({exit_status(code), reason, victim});
}

void exit_for_recovery(const std::string& error) {
  // A replacement is alone in its MPI_COMM_WORLD.
  const char* rank = std::getenv("TOCSIN_RANK");
  const std::string name =
      rank != nullptr && *rank != '\0' ? fmt::format("rank {}", rank) : own_name();
  fmt::print(stderr, "tocsin: {} cannot recover, and exits so that the others can: {}\n", name,
             error);
  std::_Exit(EXIT_FAILURE);
}

void abort(MPI_Comm /*comm*/, int errorcode) {
  send_abort_and_exit(
      {.status = exit_status(errorcode),
       .reason = fmt::format("{} called MPI_Abort with code {}.", own_name(), errorcode),
       .has_grace = true});
}

}  // namespace tocsin::mpi
