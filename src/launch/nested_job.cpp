#include "launch/nested_job.hpp"

#include <cstdlib>

#include "base/error.hpp"
#include "base/protect_variable.hpp"
#include "board/channel.hpp"
#include "board/channel_broker.hpp"
#include "board/messages.hpp"

namespace tocsin::launch {

void check_not_in_protected_job() {
  const char* locator = std::getenv(board::channel_variable);
  if (locator == nullptr || std::getenv(protect_variable) == nullptr) return;
  Descriptor socket;
  try {
    socket = board::claim_channel(locator);
  } catch (const Error&) {
    return;  // The rank has called MPI_Init, or the variables are copies, as through sbatch.
  }
  const std::string reason =
      "a rank ran mpiexec itself, and --protect cannot save a job inside a job.\n"
      "  Run that script without mpiexec, and protect each of its steps, the serial ones too:\n"
      "    mpiexec --step saved/prepare -n 1 ./prepare\n"
      "    mpiexec --step saved/solve ./model";
  board::Channel(std::move(socket))
      .send(wire::encode(board::AgentRequest(board::Abort{.reason = reason})));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace tocsin::launch
