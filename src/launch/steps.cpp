#include "launch/steps.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>

#include "agent/children/process_table.hpp"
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
// The callers of the mpiexec that has last passed the step, and of the one that has finished it.
constexpr const char* passers_note = ".tocsin-step-passed-under";
constexpr const char* finishers_note = ".tocsin-step-finished-under";

using Callers = std::set<std::string>;

// This process and the scripts above it. An interactive shell, which ignores SIGTSTP, is none.
Callers own_callers() {
  Callers callers;
  pid_t pid = ::getpid();
  do {
    callers.insert(fmt::format("{}@{}", pid, agent::start_tick_of(pid)));
    pid = agent::parent_of(pid);
  } while (pid > 1 && ::getsid(pid) == ::getsid(0) && !agent::ignores(pid, SIGTSTP));
  return callers;
}

Callers read_callers(const fs::path& note) {
  std::ifstream file(note);
  return {std::istream_iterator<std::string>(file), {}};
}

void note_callers(const fs::path& note) {
  std::ofstream(note) << fmt::to_string(fmt::join(own_callers(), " "));
}

// Whether `note` names a process that is among `these`, and not among `those`.
bool names_any(const fs::path& note, const Callers& these, const Callers& those) {
  return std::ranges::any_of(read_callers(note), [&](const std::string& caller) {
    return these.contains(caller) && !those.contains(caller);
  });
}

std::set<fs::path> predecessors_of(const fs::path& folder) {
  std::set<fs::path> names;
  for (const fs::path note : read_notes(folder, after_prefix))
    names.insert(note.begin(), note.end());
  names.erase("");
  return names;
}

bool add_predecessors(const fs::path& folder, const std::set<fs::path>& names) {
  std::string text;
  for (const fs::path& name : names) text += name.string() + '/';
  return leave_note(folder, after_prefix, text);
}

// A step has been put in before this one if this run of the script has passed it, and it has
// finished since the last run that came here, but not within that. It took this step and the
// later ones for its own predecessors, since they had finished first.
void adopt_inserted_steps(const fs::path& folder) {
  const Callers now = own_callers();
  const Callers last = read_callers(folder / passers_note);
  if (last.empty()) return;
  std::error_code ignored;
  const fs::file_time_type last_passed = fs::last_write_time(folder / passers_note, ignored);
  std::set<fs::path> inserted;
  for (const fs::path& other : fs::directory_iterator(folder.parent_path(), ignored)) {
    if (fs::last_write_time(other / finishers_note, ignored) >= last_passed &&
        names_any(other / passers_note, now, last) && !names_any(other / finishers_note, last, now))
      inserted.insert(other.filename());
  }
  if (inserted.empty()) return;
  if (!add_predecessors(folder, inserted)) throw_system_error("write to " + folder.string());
  for (const fs::path& name : inserted) {
    const fs::path other = folder.parent_path() / name;
    std::set<fs::path> earlier = predecessors_of(other);
    std::erase_if(earlier, [&](const fs::path& each) {
      return each == folder.filename() ||
             (!inserted.contains(each) &&
              predecessors_of(folder.parent_path() / each).contains(folder.filename()));
    });
    for (const std::string& note : read_notes(other, after_prefix))
      fs::remove(other / name_of_note(after_prefix, note), ignored);
    std::ignore = add_predecessors(other, earlier);
  }
}

void pass_step(const fs::path& folder) {
  note_callers(folder / passers_note);
  const char* job = std::getenv("SLURM_JOB_ID");
  const std::string mark = fmt::format("{}passed.{}", step_prefix, job != nullptr ? job : "");
  std::error_code ignored;
  if (fs::exists(folder / mark, ignored)) return;
  std::set<fs::path> names;
  for (const fs::path& other : fs::directory_iterator(folder.parent_path(), ignored)) {
    // If this folder was removed, the job may have passed the later steps on an earlier round.
    if (fs::exists(other / mark, ignored) && !predecessors_of(other).contains(folder.filename()))
      names.insert(other.filename());
  }
  // After a failure, the next job that skips the step tries again.
  std::ignore = add_predecessors(folder, names) && leave_mark(folder, mark);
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

void note_success_of_step(const RunOptions& options) {
  const fs::path folder = options.job.protect->folder;
  if (!fs::exists(folder / passers_note)) note_callers(folder / finishers_note);
  pass_step(folder);
}

void skip_finished_step(const RunOptions& options) {
  const fs::path folder = options.job.protect->folder;
  adopt_inserted_steps(folder);
  pass_step(folder);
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
