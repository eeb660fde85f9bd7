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
  last_busy_ = Clock::now();
  if (is_abandoned_) return;
  given_pipes_ = pipes_read_by(::getpid());
  struct stat status {};
  if (::fstat(input, &status) == 0) given_pipes_.push_back(status.st_ino);
}

void Leftovers::stop_sweeping() {
  timer_.stop();
  wait_.reset();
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

void Leftovers::sweep() {
  if (!has_children()) return stop_sweeping();
  timer_.start(sweep_interval);
  std::vector<pid_t> filters;
  kill_children([&](pid_t pid) {
    if (is_abandoned_ || !is_filter(pid)) return false;
    filters.push_back(pid);
    return true;
  });
  if (filters.empty()) return groups_.clear();
  timer_.start(filter_interval);
  const std::string name = name_of_process(filters.front());
  if (!wait_)
    wait_ = context_.waits.add(WaitKind::program, name + ", which a rank left reading a pipe");
  if (is_any_descendant_busy()) last_busy_ = Clock::now();
  if (Clock::now() - last_busy_ < context_.settings.outage_timeout) return;
  abandon();
  on_filters_killed_(name);
}

}  // namespace tocsin::agent
