#include "launch/requeue.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <ctime>
#include <fstream>

#include "agent/signals.hpp"
#include "base/error.hpp"
#include "base/mapping.hpp"
#include "base/mark_file.hpp"
#include "launch/case_marks.hpp"
#include "launch/checkpoint_folder.hpp"
#include "launch/hosts.hpp"
#include "launch/messages.hpp"
#include "launch/slurm_controller.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/files/recording/disks.hpp"
#include "store/disk/folder.hpp"
#include "store/files.hpp"

namespace tocsin::launch {
namespace {

constexpr int tries_without_progress_max = 3;
constexpr std::time_t last_moment = 30;    // In seconds before the time limit.
constexpr std::time_t give_up_moment = 5;  // The same, for a run that could not be stopped.
constexpr int requeue_tries_max = 3;

// Of those that a resume could take. Zero if there is none.
store::Stamp newest_flush_in(const std::string& path) try {
  const Descriptor folder = store::open_folder(path, store::FolderUse::read).handle;
  store::Stamp newest = 0;
  if (!folder) return newest;
  for (const store::Flush& flush : store::flushes_in(folder.get())) {
    if (store::has_final_record(folder.get(), flush))
      newest = std::max(newest, flush.version.stamp);
  }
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

// A request that has timed out may have been served, so Slurm is asked before the next. To requeue
// a job that has been cancelled would bring it back.
bool requeue(const SlurmJob& job) {
  for (int tries = 0; tries < requeue_tries_max; ++tries) {
    if (tell_slurm("scontrol requeue " + job.name())) return true;
    const SlurmJob now;
    if (!now.is_known()) return false;
    if (now.number("Restarts") > job.number("Restarts")) return true;
    if (!now.is_running()) return false;
  }
  return false;
}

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

bool is_on_one_disk(const std::string& first, const std::string& second) {
  struct stat one {};
  struct stat other {};
  return ::stat(first.c_str(), &one) == 0 && ::stat(second.c_str(), &other) == 0 &&
         one.st_dev == other.st_dev;
}

// A requeued job may get none of the hosts that have the run's folder. The working folder then has
// the only sign that the run has finished. It names the batch job, its try and the folder.
std::string mark_of_finish(const RunOptions& options, long restarts) {
  return name_of_note(fmt::format(".tocsin-finished.{}.{}.", variable("SLURM_JOB_ID"), restarts),
                      options.job.protect->folder);
}

void note_finish(const RunOptions& options, const SlurmJob& job) {
  const std::string working = real_working_folder(options);
  const std::string folder = snapshot::files::resolve_path(options.job.protect->folder);
  if (snapshot::files::Disks::of_this_host().is_local(folder) && !is_on_one_disk(folder, working))
    std::ignore = leave_mark(working, mark_of_finish(options, job.number("Restarts")));
}

// Without the folder, nothing proves that this is the same case, and no output can be given again.
void check_not_finished_elsewhere(const RunOptions& options, const SlurmJob& job) {
  for (long restarts = 0; restarts < job.number("Restarts"); ++restarts) {
    const std::string mark = real_working_folder(options) / mark_of_finish(options, restarts);
    struct stat status {};
    if (::lstat(mark.c_str(), &status) != 0 || status.st_uid != ::geteuid() ||
        has_record_of_run(options.job.protect->folder))
      continue;
    throw Error(fmt::format(
        "the run in {} has finished before this batch job was requeued, and this host has no "
        "record of it, so nothing was run\n  Submit the rest of the script. To run it again, "
        "remove {}.",
        options.job.protect->folder, mark));
  }
}

// A run that can take no checkpoint, such as a serial step, does not stop before the time limit. It
// runs on for as long as it can, and then goes back to its last checkpoint or to its start.
class LastResort {
 public:
  LastResort(const RunOptions& options, const SlurmJob& job)
      : options_(options),
        is_over_(!job.is_known() || job.field("BatchFlag") == "0"),
        end_(job.number("EndTime")) {}

  // Empty if there is no more to do.
  [[nodiscard]] std::optional<timespec> time_to_wait() const {
    if (is_over_) return std::nullopt;
    if (end_ == 0) return timespec{interval_of_questions(std::nullopt) / 1s};
    const std::time_t left = time_left();
    return timespec{std::clamp<std::time_t>(left, 0, interval_of_questions(left * 1s) / 1s)};
  }

  void on_time() {
    const SlurmJob job(1);
    if (job.is_known()) end_ = job.number("EndTime");
    if (end_ == 0 || time_left() > 0) return;
    const std::time_t start = job.number("StartTime");
    const bool has_had_it_all = 20 * (began_ - start) <= end_ - start;
    is_over_ = true;
    if (!job.is_running() || job.is_in_grace_time()) return;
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
  bool is_over_;
  std::time_t end_;  // Zero if there is no limit.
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

// Waits to be killed. A script that traps SIGTERM would otherwise go on to its later lines, and
// work on unfinished results. And Slurm does not requeue a script that exits in its GraceTime.
void hold_script(pid_t shell, bool is_requeued) {
  const bool is_script = variable("SLURM_TASK_PID") == std::to_string(::getpid()) &&
                         variable("SLURM_STEP_ID").empty();  // The script has used `exec`.
  if (is_script && is_requeued) return;
  const sigset_t signals = agent::watched_signals();
  constexpr timespec interval{.tv_nsec = 200'000'000};
  while (::getppid() == shell) {
    const int signal = ::sigtimedwait(&signals, nullptr, &interval);
    if (signal == SIGINT || (signal == SIGTERM && is_script)) return;
  }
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
  const pid_t shell = ::getppid();
  const SlurmJob at_start;
  const std::string folder = options.job.protect->folder;
  check_not_finished_elsewhere(options, at_start);
  if (!options.skips_if_finished && !options.is_step)
    options.skips_if_finished = at_start.number("Restarts") > 0 && is_this_batch_jobs(folder);
  // A site may forbid it by default. Slurm may refuse this change once the job has lost a node.
  if (at_start.field("Requeue") == "0" && at_start.field("BatchFlag") != "0")
    tell_slurm("scontrol update Requeue=1 JobId=" + at_start.name());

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

  const auto [status, was_signalled] = await_child(child, LastResort(options, at_start));
  if (status == EXIT_SUCCESS) note_finish(options, at_start);
  // An older build has left no mark.
  if (status == EXIT_SUCCESS && fault == Fault::unknown) note_batch_job(folder);
  const bool is_due = status == agent::saved_status || fault == Fault::machines ||
                      (fault == Fault::unknown && status == agent::fenced_status);
  if (!is_due && (status == EXIT_SUCCESS || !at_start.is_known())) return status;

  // At a cancel or a preemption Slurm itself decides what follows.
  const SlurmJob job;
  const bool is_requeued =
      (job.is_known() && job.number("Restarts") > at_start.number("Restarts")) ||
      (is_due && !was_signalled && job.is_running() && !job.is_in_grace_time() &&
       requeue_unfinished(options, job));
  if ((is_requeued && !job.is_absent()) || job.is_in_grace_time()) hold_script(shell, is_requeued);
  return status;
}

void stand_in_for_batch_host(const RunOptions& options, const agent::NodeExit& outcome,
                             const std::function<bool()>& wait) {
  using Cause = agent::NodeExit::Cause;
  if (!outcome.job_is_over && outcome.cause != Cause::no_majority) return;
  const bool is_unfinished = outcome.status == agent::saved_status || outcome.cause != Cause::other;
  do {
    const SlurmJob job;
    if (!job.is_known() || !job.is_running() || job.is_in_grace_time()) return;
    const bool is_lost =
        std::ranges::count(parse_hosts(job.field("NodeList")), job.field("BatchHost")) == 0;
    const std::time_t end = job.number("EndTime");
    if (!is_lost && (end == 0 || std::time(nullptr) + last_moment < end)) continue;
    if (outcome.status == EXIT_SUCCESS) note_finish(options, job);
    // After a success, the script's next run skips this step, and goes on with the rest.
    const bool goes_on = is_unfinished ? requeue_unfinished(options, job)
                                       : outcome.status == EXIT_SUCCESS && requeue(job);
    if (!goes_on && is_lost && SlurmJob().is_running()) tell_slurm("scancel " + job.name());
    return;
  } while (wait());
}

}  // namespace tocsin::launch
