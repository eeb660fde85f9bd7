#include "agent/status/stack_collector.hpp"

#include <system_error>
#include <thread>

#include "snapshot/tracer/stack_sampling.hpp"
#include "snapshot/tracer/watcher.hpp"

namespace tocsin::agent::status {
namespace {

// A file server that holds the tracer up may be the very reason why the user asks.
constexpr Duration tracer_patience = 2s;
constexpr Duration poll_interval = 10ms;
constexpr std::size_t handlers_max = 16;

}  // namespace

void StackCollector::collect(std::vector<int> pids, Handler done) {
  if (handlers_.size() == handlers_max) handlers_.erase(handlers_.begin());
  handlers_.push_back(std::move(done));
  if (handlers_.size() > 1) return;
  pids_ = std::move(pids);
  if (context_.watcher == nullptr) return start_thread({});
  tracer_timeout_.start(tracer_patience);
  context_.watcher->request(
      snapshot::files::SampleStacks{pids_},
      tracer_request_.emplace().guard(
          [this](const snapshot::files::Answer& answer) { start_thread(answer.stacks); }));
}

void StackCollector::start_thread(std::optional<std::vector<StackSample>> samples) {
  tracer_request_.reset();
  tracer_timeout_.stop();
  const auto take =
      context_.watcher != nullptr ? snapshot::sample_without_stop : snapshot::sample_untraced;
  std::packaged_task<Stacks()> task([take, pids = pids_, given = std::move(samples)] {
    const std::vector<StackSample> taken = given ? *given : take(pids);
    Stacks stacks;
    for (auto sample = taken.begin(); Stack & stack : unwind(taken))
      stacks[(sample++)->pid] = std::move(stack);
    return stacks;
  });
  try {
    result_ = task.get_future();
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {  // The user is at `ulimit -u`.
    result_ = {};
  }
  check_thread();
}

void StackCollector::check_thread() {
  if (result_.valid() && result_.wait_for(0s) != std::future_status::ready)
    return poll_.start(poll_interval);
  const Stacks stacks = result_.valid() ? result_.get() : Stacks{};
  for (const Handler& done : std::exchange(handlers_, {})) done(stacks);
}

}  // namespace tocsin::agent::status
