#include "agent/children/leftovers.hpp"

#include <sys/stat.h>

#include <algorithm>

#include "agent/children/process_table.hpp"

namespace tocsin::agent {
namespace {

constexpr Duration grace = 500ms;
constexpr Duration sweep_interval = 20ms;
constexpr Duration filter_interval = 250ms;

}  // namespace

Leftovers::Leftovers(const AgentContext& context, Handler on_filters_killed)
    : context_(context),
      on_filters_killed_(std::move(on_filters_killed)),
      timer_(context.loop, [this] { sweep(); }) {}

void Leftovers::on_finalizing() { ended_pipes_ = ended_inputs_below(::getpid()); }

void Leftovers::begin_sweeping(int input) {
  if (!has_children()) return stop_sweeping();
  if (timer_.running()) return;
  timer_.start(is_abandoned_ ? sweep_interval : grace);
  idle_for_ = {};
  if (is_abandoned_) return;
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

bool Leftovers::is_filter(pid_t pid) const {
  return std::ranges::any_of(pipes_read_by(pid), [&](ino_t pipe) {
    return std::ranges::count(given_pipes_, pipe) + std::ranges::count(ended_pipes_, pipe) == 0;
  });
}

// Some file systems keep a process in the kernel, whatever signal it gets.
void Leftovers::await_killed() {
  groups_.clear();
  wait_.reset();
  if (!exit_wait_)
    exit_wait_ = context_.waits.add(WaitKind::program, "a process that it has killed to exit");
  const Duration interval = stuck_for_ < 1s ? sweep_interval : filter_interval;
  stuck_for_ += interval;
  timer_.start(interval);
}

void Leftovers::sweep() {
  if (!has_children()) return stop_sweeping();
  std::vector<pid_t> filters;
  kill_children([&](pid_t pid) {
    if (is_abandoned_ || !is_filter(pid)) return false;
    filters.push_back(pid);
    return true;
  });
  if (filters.empty()) return await_killed();
  exit_wait_.reset();
  stuck_for_ = {};
  timer_.start(filter_interval);
  const std::string name = name_of_process(filters.front());
  if (!wait_)
    wait_ = context_.waits.add(WaitKind::program, name + ", which a rank left reading a pipe");
  idle_for_ = is_any_descendant_busy() ? Duration::zero() : idle_for_ + filter_interval;
  if (idle_for_ < context_.settings.outage_timeout) return;
  abandon();
  on_filters_killed_(name);
}

}  // namespace tocsin::agent
