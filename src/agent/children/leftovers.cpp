#include "agent/children/leftovers.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <sstream>

#include "board/channel_broker.hpp"

namespace tocsin::agent {
namespace {

constexpr Duration grace = 500ms;
constexpr Duration sweep_interval = 20ms;
constexpr Duration waiting_interval = 250ms;
// In one interval. A copy to another machine is seldom caught running.
constexpr std::uint64_t busy_written_min = 64 << 10;

// As in `-p 412`, `-p412`, `--pid=412` or /proc/412/status. In `scratch.412` the number names other
// work than the replacement's.
std::string without_pid(std::string word, const std::string& pid) {
  for (const std::string start : {"", "-p", "--pid="}) {
    if (word == start + pid) return start + "$$";
  }
  const std::string folder = "/proc/" + pid + "/";
  for (std::size_t at = 0; (at = word.find(folder)) != word.npos;)
    word.replace(at, folder.size(), "/proc/$$/");
  return word;
}

}  // namespace

Leftovers::Task Leftovers::task_of(pid_t pid, std::span<const pid_t> watched) {
  std::string command;
  std::istringstream words(arguments_of(pid));
  for (std::string word; std::getline(words, word, '\0'); command += word + '\0') {
    for (const pid_t each : watched) word = without_pid(std::move(word), std::to_string(each));
  }
  return {variable_of(pid, "TOCSIN_RANK"), command};
}

Leftovers::Leftovers(const AgentContext& context, Handler on_work_killed)
    : context_(context),
      on_work_killed_(std::move(on_work_killed)),
      timer_(context.loop, [this] { sweep(); }) {}

void Leftovers::add_group(KillGuard group) {
  if (group.has_target()) groups_.push_back(std::move(group));
}

bool Leftovers::has_groups() {
  std::erase_if(groups_, [](const KillGuard& group) { return !group.has_target(); });
  return !groups_.empty();
}

void Leftovers::note_init(pid_t group, Instant time) {
  last_init_ = std::max(last_init_, time);
  if (group != 0) inits_[group] = time;
  std::erase_if(inits_, [](const auto& entry) { return ::kill(-entry.first, 0) < 0; });
}

void Leftovers::on_finalizing() {
  ended_pipes_ = ended_inputs_below(::getpid());
  if (deaths_.empty()) return;
  for (const auto& [child, offspring] : offspring_of_children()) {
    for (const pid_t pid : offspring.pids) {
      const std::string locator = variable_of(pid, board::channel_variable);
      if (locator.empty() || deaths_.contains(locator)) continue;
      if (const Task task = task_of(pid); !task.first.empty())
        live_tasks_.insert({task, task_of(pid, offspring.pids)});
    }
  }
}

void Leftovers::begin_sweeping(int input) {
  if (!has_children_besides_keepers()) return stop_sweeping();
  if (timer_.running()) return;
  timer_.start(is_abandoned_ ? sweep_interval : grace);
  waited_for_ = {};
  activities_.clear();
  if (is_abandoned_) return;
  killed_.clear();
  for (const auto& [child, offspring] : offspring_of_children())
    std::ranges::copy_if(offspring.pids, std::inserter(killed_, killed_.end()), is_killed_or_gone);
  given_pipes_ = pipes_read_by(::getpid());
  struct stat status {};
  if (::fstat(input, &status) == 0) given_pipes_.push_back(status.st_ino);
}

void Leftovers::stop_sweeping() {
  timer_.stop();
  wait_.reset();
  exit_wait_.reset();
  stuck_for_ = {};
}

void Leftovers::abandon() {
  is_abandoned_ = true;
  groups_.clear();
}

// A dead script could not end its monitor. Only the same command under the same rank's replacement
// shows that nothing is lost with it: a script may begin some work just once.
bool Leftovers::is_stray(pid_t pid) const {
  if (live_tasks_.empty()) return false;
  const auto dead = deaths_.find(variable_of(pid, board::channel_variable));
  return dead != deaths_.end() && start_time_of(pid) <= dead->second.init &&
         (live_tasks_.contains(task_of(pid)) ||
          live_tasks_.contains(task_of(pid, dead->second.pids)));
}

Leftovers::Kind Leftovers::kind_of(pid_t pid) const {
  const auto is_jobs_own = [&](ino_t pipe) {
    return std::ranges::count(given_pipes_, pipe) + std::ranges::count(ended_pipes_, pipe) == 0;
  };
  if (std::ranges::any_of(pipes_read_by(pid), is_jobs_own)) return Kind::filter;
  if (command_of(pid) == "sleep") return Kind::sleeper;
  if (is_stray(pid)) return Kind::stray;
  const bool is_daemon = ::getsid(pid) != ::getsid(0);
  const auto own = inits_.find(::getpgid(pid));
  const Instant init = own != inits_.end() ? own->second : last_init_;
  return is_daemon || start_time_of(pid) <= init ? Kind::companion : Kind::step;
}

bool Leftovers::has_written_much(const Offspring& offspring, Activity& activity) {
  std::uint64_t written = 0;
  for (const pid_t pid : offspring.pids) written += bytes_written_by(pid);
  return written >= std::exchange(activity.written, written) + busy_written_min;
}

bool Leftovers::spares(pid_t pid, const Offspring& offspring) {
  const Kind kind = kind_of(pid);
  if (kind == Kind::sleeper || kind == Kind::stray) return false;
  Activity& activity = activities_[pid];
  // The first test keeps the others from waiting for a process that is stuck in execve.
  const bool is_busy = offspring.is_busy || has_written_much(offspring, activity);
  // A monitor runs now and then too, but is seldom caught at it twice in a row.
  const bool was_busy = std::exchange(activity.was_busy, is_busy);
  const bool is_working = is_busy && (was_busy || kind == Kind::filter);
  activity.idle_for = is_working ? Duration::zero() : activity.idle_for + waiting_interval;

  const std::string name = name_of_process(pid);
  if ((kind == Kind::companion ? waited_for_ : activity.idle_for) >=
      context_.settings.outage_timeout) {
    abandon();
    on_work_killed_(name);
    return false;
  }
  if (!wait_) wait_ = context_.waits.add(WaitKind::program, name + ", which a rank left running");
  return true;
}

// Some file systems keep a process in the kernel, whatever signal it gets.
void Leftovers::await_killed() {
  groups_.clear();
  wait_.reset();
  if (!exit_wait_)
    exit_wait_ = context_.waits.add(WaitKind::program, "a process that it has killed to exit");
  const Duration interval = stuck_for_ < 1s ? sweep_interval : waiting_interval;
  stuck_for_ += interval;
  timer_.start(interval);
}

void Leftovers::sweep() {
  if (!has_children_besides_keepers()) return stop_sweeping();
  if (is_abandoned_) {
    kill_children(is_keeper);
    return await_killed();
  }
  bool is_waiting = false;
  for (const auto& [pid, offspring] : offspring_of_children()) {
    if (spares(pid, offspring)) {
      is_waiting = true;
      continue;
    }
    for (const pid_t doomed : offspring.pids) ::kill(doomed, SIGKILL);
    killed_.insert(offspring.pids.begin(), offspring.pids.end());
  }
  if (!is_waiting) return await_killed();
  exit_wait_.reset();
  stuck_for_ = {};
  waited_for_ += waiting_interval;
  timer_.start(waiting_interval);
}

}  // namespace tocsin::agent
