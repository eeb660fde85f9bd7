#include "launch/steps.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "base/error.hpp"
#include "base/mark_file.hpp"
#include "base/protect_variable.hpp"
#include "board/channel.hpp"
#include "board/channel_broker.hpp"
#include "board/messages.hpp"
#include "launch/messages.hpp"
#include "launch/requeue.hpp"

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

void skip_finished_step(const RunOptions& options) {
  const std::filesystem::path folder = options.job.protect->folder;
  const char* job = std::getenv("SLURM_JOB_ID");
  // After a requeue, the steps that this job has run may be later ones.
  const std::string mark = fmt::format(".tocsin-skipped.{}", job != nullptr ? job : "");
  if (job != nullptr && !is_this_batch_jobs(folder) && !std::filesystem::exists(folder / mark)) {
    std::error_code ignored;
    for (const auto& other : std::filesystem::directory_iterator(folder.parent_path(), ignored)) {
      if (!is_this_batch_jobs(other.path())) continue;
      throw Error(fmt::format(
          "the step in {} had finished before this job ran {}, so its results may be stale\n"
          "  To run it again, remove its folder. To keep them, add `--if-finished skip`.",
          folder.string(), other.path().filename().string()));
    }
    std::ignore = leave_mark(folder, mark);
  }
  fmt::print(stderr, "{}", as_message("the step in " + folder.string() + " has already finished"));
}

}  // namespace tocsin::launch
