#include "launch/requeue.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <ctime>
#include <fstream>
#include <regex>
#include <thread>

#include "agent/signals.hpp"
#include "base/error.hpp"
#include "base/mapping.hpp"
#include "base/mark_file.hpp"
#include "launch/hosts.hpp"
#include "launch/messages.hpp"
#include "store/disk/folder.hpp"
#include "store/files.hpp"

namespace tocsin::launch {
namespace {

constexpr int tries_without_progress_max = 3;
constexpr std::time_t last_moment = 30;    // In seconds before the time limit.
constexpr std::time_t give_up_moment = 5;  // The same, for a run that could not be stopped.
constexpr std::time_t question_interval_max = 300;
constexpr int scontrol_tries_max = 60;  // The controller may be restarting.

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

// What `scontrol show job` says of the job that this process is in. A job inherits the variables
// for an array and a restart from the job that submitted it, so those count only if Slurm
// says nothing.
class SlurmJob {
 public:
  explicit SlurmJob(int tries_max = scontrol_tries_max) {
    for (int tries = 1; !ask() && tries < tries_max; ++tries) std::this_thread::sleep_for(5s);
    is_known_ = !line_.empty();
    if (is_known_) return;
    line_ =
        fmt::format("JobId={} ArrayJobId={} ArrayTaskId={} UserId= JobState=RUNNING Restarts={}",
                    variable("SLURM_JOB_ID"), variable("SLURM_ARRAY_JOB_ID"),
                    variable("SLURM_ARRAY_TASK_ID"), variable("SLURM_RESTART_COUNT"));
  }

  [[nodiscard]] bool is_known() const { return is_known_; }

  // The job's name comes before most fields, and its comment and command after them.
  [[nodiscard]] std::string field(const std::string& name) const {
    const std::string fields = line_.substr(std::min(line_.find(" UserId="), line_.size()));
    std::smatch found;
    return std::regex_search(fields, found, std::regex(" " + name + "=(\\S*)")) ? found.str(1) : "";
  }
  [[nodiscard]] long number(const std::string& name) const {
    return std::strtol(field(name).c_str(), nullptr, 10);
  }
  // The id of one task of an array may be that of all.
  [[nodiscard]] std::string name() const {
    std::smatch found;
    std::regex_search(line_, found,
                      std::regex(R"(^JobId=(\d+)(?: ArrayJobId=(\d+) ArrayTaskId=(\d+))?)"));
    return found[2].matched ? found.str(2) + "_" + found.str(3) : found.str(1);
  }
  // To requeue a job that has been cancelled would bring it back.
  [[nodiscard]] bool is_running() const { return field("JobState") == "RUNNING"; }

 private:
  // False if another try may do better.
  bool ask() {
    // NOLINTNEXTLINE(cert-env33-c): the command is fixed.
    std::FILE* output = ::popen(
        R"(all=$(SLURM_TIME_FORMAT=%s scontrol --oneliner show job "$SLURM_JOB_ID") || exit; )"
        R"(printf '%s\n' "$all" | grep -m1 "^JobId=$SLURM_JOB_ID "; true)",
        "re");
    if (output == nullptr) return false;
    for (int letter = 0; (letter = std::fgetc(output)) != EOF;) line_ += static_cast<char>(letter);
    const int status = ::pclose(output);
    return !line_.empty() || status == 0 || WEXITSTATUS(status) == 127;
  }

  std::string line_;
  bool is_known_ = false;
};

// `std::system` would ignore a SIGINT that comes meanwhile.
bool run_command(const std::string& command) {
  FILE* input = ::popen(command.c_str(), "we");  // NOLINT(cert-env33-c): it holds only a job's id.
  return input != nullptr && ::pclose(input) == 0;
}

void say(const std::string& text) { fmt::print(stderr, "{}", as_message(text)); }

// Zero if there is none.
store::Stamp newest_flush_in(const std::string& path) try {
  const Descriptor folder = store::open_folder(path, store::FolderUse::read).handle;
  store::Stamp newest = 0;
  if (!folder) return newest;
  for (const store::Flush& flush : store::flushes_in(folder.get()))
    newest = std::max(newest, flush.version.stamp);
  return newest;
} catch (const Error&) {
  return 0;
}

// How many tries of this batch job have ended with the same newest checkpoint, after the one that
// wrote it. Each leaves a mark, so it does no harm if several hosts count.
long count_tries_without_progress(const std::string& path, const SlurmJob& job) try {
  const Descriptor folder = store::open_folder(path, store::FolderUse::read).handle;
  if (!folder) return job.number("Restarts");
  constexpr std::string_view kind = ".tocsin-requeue.";
  const std::string prefix = fmt::format("{}{}.{}.", kind, job.name(), newest_flush_in(path));
  if (!leave_mark(path, prefix + job.field("Restarts"))) return job.number("Restarts");
  long count = -1;
  for (const std::string& name : store::names_in(folder.get())) {
    if (name.starts_with(prefix)) {
      ++count;
    } else if (name.starts_with(kind)) {
      std::ignore = remove_mark(path, name);
    }
  }
  return count;
} catch (const Error&) {
  return job.number("Restarts");
}

bool requeue(const SlurmJob& job) { return run_command("scontrol requeue " + job.name()); }

bool requeue_unfinished(const RunOptions& options, const SlurmJob& job) {
  if (count_tries_without_progress(options.job.protect->folder, job) < tries_without_progress_max) {
    say("the batch job is being requeued, to go on with the run");
    return requeue(job);
  }
  say(fmt::format("the batch job is not requeued, since {} tries in a row have saved nothing new",
                  tries_without_progress_max));
  return false;
}

// The id stays the same when a job is requeued.
std::string mark_of_batch_job() { return batch_job_prefix + variable("SLURM_JOB_ID"); }

// A run that can take no checkpoint, such as a serial step, does not stop before the time limit. It
// runs on for as long as it can, and then goes back to its last checkpoint or to its start.
class LastResort {
 public:
  LastResort(const RunOptions& options, const SlurmJob& job)
      : options_(options), end_(job.field("BatchFlag") == "0" ? 0 : job.number("EndTime")) {}

  // Empty if there is no more to do.
  [[nodiscard]] std::optional<timespec> time_to_wait() const {
    if (end_ == 0) return std::nullopt;
    return timespec{std::clamp<std::time_t>(time_left(), 0, question_interval_max)};
  }

  void on_time() {
    const SlurmJob job(1);
    if (job.is_known()) end_ = job.number("EndTime");
    if (end_ == 0 || time_left() > 0) return;
    const std::time_t start = job.number("StartTime");
    const bool has_had_it_all = 20 * (began_ - start) <= end_ - start;
    end_ = 0;
    if (!job.is_running()) return;
    if (has_had_it_all && newest_flush_in(options_.job.protect->folder) == 0)
      return say(
          "the batch job is not requeued, since the run has had all of its time, and has saved "
          "nothing");
    say("the time limit is near, and the run has not been able to stop");
    requeue_unfinished(options_, job);
  }

 private:
  [[nodiscard]] std::time_t time_left() const { return end_ - give_up_moment - std::time(nullptr); }

  const RunOptions& options_;
  std::time_t end_;
  std::time_t began_ = std::time(nullptr);
};

// Passes signals on. Returns the exit status, and whether Slurm has sent any.
std::pair<int, bool> await_child(pid_t child, LastResort last_resort) {
  sigset_t signals = agent::watched_signals();
  for (const int signal : {SIGUSR1, SIGUSR2}) ::sigaddset(&signals, signal);
  bool was_signalled = false;
  int status = 0;
  while (::waitpid(child, &status, WNOHANG) == 0) {
    siginfo_t info{};
    const std::optional<timespec> patience =
        was_signalled ? std::nullopt : last_resort.time_to_wait();
    const int signal = ::sigtimedwait(&signals, &info, patience ? &*patience : nullptr);
    if (signal < 0 && errno == EAGAIN) last_resort.on_time();
    if (signal <= 0 || signal == SIGCHLD) continue;
    ::kill(child, signal);
    if (signal == SIGUSR1 || signal == SIGUSR2) continue;
    std::string sender;
    std::ifstream(fmt::format("/proc/{}/comm", info.si_pid)) >> sender;
    // A site may hide root's processes.
    was_signalled |= sender.empty() || sender.starts_with("slurmstepd");
  }
  return {WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status), was_signalled};
}

}  // namespace

bool is_this_batch_jobs(const std::string& folder) {
  return ::access((folder + '/' + mark_of_batch_job()).c_str(), F_OK) == 0;
}

void note_batch_job(const std::string& folder) {
  if (!variable("SLURM_JOB_ID").empty()) std::ignore = leave_mark(folder, mark_of_batch_job());
}

int run_and_requeue(RunOptions& options, const std::function<Ending()>& run) {
  if (!options.requeues || variable("SLURM_JOB_ID").empty()) return run().status;
  std::signal(SIGCHLD, SIG_DFL);
  const SlurmJob at_start;
  const std::string folder = options.job.protect->folder;
  if (!options.skips_if_finished && !options.is_step)
    options.skips_if_finished = at_start.number("Restarts") > 0 && is_this_batch_jobs(folder);
  // A site may forbid it by default. Slurm may refuse this change once the job has lost a node.
  if (at_start.field("Requeue") == "0" && at_start.field("BatchFlag") != "0")
    run_command("scontrol update Requeue=1 JobId=" + at_start.name());

  // An older build sets nothing here, and its status has to do.
  enum class Fault : std::uint8_t { unknown, programs, machines };
  const Mapping shared = Mapping::shared_with_children(sizeof(Fault));
  if (!shared) throw_system_error("map memory");
  Fault& fault = *new (shared.bytes().data()) Fault{};
  sigset_t first_mask;
  ::sigprocmask(SIG_BLOCK, nullptr, &first_mask);
  agent::block_signals();
  const pid_t child = checked(::fork(), "start the job");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::sigprocmask(SIG_SETMASK, &first_mask, nullptr);
    const Ending ending = run();
    fault = ending.is_machines_fault ? Fault::machines : Fault::programs;
    return ending.status;
  }

  // At a cancel or a preemption Slurm signals everything, and itself decides what follows.
  const auto [status, was_signalled] = await_child(child, LastResort(options, at_start));
  // An older build has left no mark.
  if (status == EXIT_SUCCESS && fault == Fault::unknown) note_batch_job(folder);
  const bool is_due = status == agent::saved_status || fault == Fault::machines ||
                      (fault == Fault::unknown && status == agent::fenced_status);
  if (was_signalled || !is_due) return status;
  if (const SlurmJob job; job.is_running() && requeue_unfinished(options, job) && job.is_known()) {
    // The rest of the script must not run on unfinished results before Slurm ends it.
    sigset_t signals = agent::watched_signals();
    ::sigdelset(&signals, SIGCHLD);
    constexpr timespec patience{.tv_sec = 60};
    ::sigtimedwait(&signals, nullptr, &patience);
    std::this_thread::sleep_for(2s);  // The shell's own signal may come later.
  }
  return status;
}

void stand_in_for_batch_host(const RunOptions& options, const agent::NodeExit& outcome,
                             const std::function<bool()>& wait) {
  using Cause = agent::NodeExit::Cause;
  if (!outcome.job_is_over && outcome.cause != Cause::no_majority) return;
  const bool is_unfinished = outcome.status == agent::saved_status || outcome.cause != Cause::other;
  do {
    const SlurmJob job;
    if (!job.is_known() || !job.is_running()) return;
    const bool is_lost =
        std::ranges::count(parse_hosts(job.field("NodeList")), job.field("BatchHost")) == 0;
    const std::time_t end = job.number("EndTime");
    if (!is_lost && (end == 0 || std::time(nullptr) + last_moment < end)) continue;
    // After a success, the script's next run skips this step, and goes on with the rest.
    const bool goes_on = is_unfinished ? requeue_unfinished(options, job)
                                       : outcome.status == EXIT_SUCCESS && requeue(job);
    if (!goes_on && is_lost && SlurmJob().is_running()) run_command("scancel " + job.name());
    return;
  } while (wait());
}

}  // namespace tocsin::launch
