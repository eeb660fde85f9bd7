#include "launch/steps.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/error.hpp"
#include "base/mark_file.hpp"
#include "base/protect_variable.hpp"
#include "board/channel.hpp"
#include "board/channel_broker.hpp"
#include "board/messages.hpp"
#include "launch/messages.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* started_mark = ".tocsin-step-started";
constexpr std::string_view after_prefix = ".tocsin-step-after.";  // A slash follows each name.

std::set<fs::path> predecessors_of(const fs::path& folder) {
  std::set<fs::path> names;
  for (const fs::path note : read_notes(folder, after_prefix))
    names.insert(note.begin(), note.end());
  names.erase("");
  return names;
}

}  // namespace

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

void note_start_of_step(const std::string& folder) {
  if (!leave_mark(folder, started_mark) ||
      ::utimensat(AT_FDCWD, (folder + '/' + started_mark).c_str(), nullptr, 0) < 0)
    throw_system_error("mark the start of the step");
}

void pass_step(const RunOptions& options) {
  const fs::path folder = options.job.protect->folder;
  const char* job = std::getenv("SLURM_JOB_ID");
  const std::string mark = fmt::format("{}passed.{}", step_prefix, job != nullptr ? job : "");
  std::error_code ignored;
  if (fs::exists(folder / mark, ignored)) return;
  std::string names;
  for (const auto& other : fs::directory_iterator(folder.parent_path(), ignored)) {
    // If this folder was removed, the job may have passed the later steps on an earlier round.
    if (fs::exists(other.path() / mark, ignored) &&
        !predecessors_of(other).contains(folder.filename()))
      names += other.path().filename().string() + '/';
  }
  // After a failure, the next job that skips the step tries again.
  std::ignore = leave_note(folder, after_prefix, names) && leave_mark(folder, mark);
}

void skip_finished_step(const RunOptions& options) {
  const fs::path folder = options.job.protect->folder;
  pass_step(options);
  std::error_code ignored;
  const fs::file_time_type finish = fs::last_write_time(folder / agent::finished_mark, ignored);
  for (const fs::path& name : predecessors_of(folder)) {
    if (options.skips_if_finished ||
        fs::last_write_time(folder.parent_path() / name / started_mark, ignored) <= finish)
      continue;
    throw Error(
        fmt::format("the step in {} had finished before {} last ran, so its results may be stale\n"
                    "  To run it again, remove its folder. To keep them, add `--if-finished skip`.",
                    folder.string(), name.string()));
  }
  fmt::print(stderr, "{}", as_message("the step in " + folder.string() + " has already finished"));
}

}  // namespace tocsin::launch
