#include "agent/waits/hang_watch.hpp"

#include <fmt/format.h>

#include "agent/children/process_table.hpp"
#include "agent/job/wording.hpp"
#include "agent/waits/progress_monitor.hpp"

namespace tocsin::agent {
namespace {

constexpr int checks_per_timeout = 10;
constexpr int hangs_max = 3;               // From one checkpoint.
constexpr std::uint8_t hang_status = 124;  // As of timeout(1).

}  // namespace

HangWatch::HangWatch(const AgentContext& context, LocalProcesses& processes,
                     FailureAttribution& attribution, std::uint16_t attempt, std::uint16_t restarts,
                     std::span<const NodeId> hosts)
    : context_(context),
      processes_(processes),
      attribution_(attribution),
      attempt_(attempt),
      restarts_(restarts),
      hosts_(hosts.begin(), hosts.end()) {
  if (context.settings.hang_timeout)
    timer_.start(*context.settings.hang_timeout / checks_per_timeout);
}

void HangWatch::check() {
  timer_.start(*context_.settings.hang_timeout / checks_per_timeout);
  if (is_parked_) return;
  const OperationCounts before = std::exchange(counts_, count_operations(processes_));
  for (const Process& process : processes_.processes() | std::views::values) {
    if (counts_.contains(process.id()) && process.slot().is_outside_mpi)
      counts_.erase(process.id());
  }
  // A rank may take long to reach MPI_Init, and nothing is asked of it once MPI_Finalize returns.
  const bool is_exempt =
      processes_.is_released() || is_runtime_waiting(context_, processes_) ||
      std::ranges::any_of(processes_.processes() | std::views::values, &Process::is_starting);
  // A stopped rank has --stall-timeout instead.
  const auto is_stopped = [this](const Process& process) {
    return stop_signature(process.pid(), context_.watcher).has_value();
  };
  const bool is_idle =
      !is_exempt && counts_ == before &&
      std::ranges::none_of(processes_.processes() | std::views::values, is_stopped);
  idle_checks_ = is_idle ? std::min(idle_checks_ + 1, checks_per_timeout) : 0;

  State state = State::running;
  if (idle_checks_ == checks_per_timeout) state = counts_.empty() ? State::empty : State::stuck;
  const NodeId collector = context_.first_live_node();
  if (const std::pair report(collector, state); std::exchange(reported_, report) != report)
    context_.node.send(collector, wire::encode(AgentMessage{HangReport{attempt_, state}}));
  act_if_all_stand_still();  // The only node that had not reported may have been evicted.
}

void HangWatch::on_report(NodeId from, const HangReport& report) {
  if (report.attempt != attempt_ || !context_.settings.hang_timeout) return;
  states_[from] = report.state;
  act_if_all_stand_still();
}

void HangWatch::act_if_all_stand_still() {
  bool is_any_stuck = false;
  for (const NodeId host : hosts_) {
    if (context_.node.is_evicted(host)) continue;
    const State state = states_[host];
    if (state == State::running) return;
    is_any_stuck |= state == State::stuck;
  }
  if (!is_any_stuck || std::exchange(has_acted_, true)) return;

  const AgentSettings& settings = context_.settings;
  std::string text = fmt::format("no rank has begun an MPI operation for {}, the --hang-timeout",
                                 in_words(*settings.hang_timeout));
  if (has_checkpoint_folder(settings))
    text += "\nIf the last checkpoint hangs too, `tocsin rewind` goes back to an older one.";
  const bool may_go_on = hangs_ != nullptr
                             ? ++*hangs_ < hangs_max || attribution_.falls_back({hang_status, text})
                             : restarts_ < settings.max_restarts;
  may_go_on ? attribution_.interrupt({hang_status, text}) : attribution_.stop({hang_status, text});
}

}  // namespace tocsin::agent
