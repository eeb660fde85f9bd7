#include "agent/job/program_signals.hpp"

#include <algorithm>
#include <ranges>

#include "agent/children/process_table.hpp"
#include "agent/signals.hpp"

namespace tocsin::agent {
namespace {

// A scheduler is taken to signal all the processes of a job within this time.
constexpr Duration spread_max = 1s;
constexpr Duration interval = 50ms;
constexpr Duration grace = 30s;  // Slurm's default for KillWait.

}  // namespace

SignalRelay::SignalRelay(EventLoop& loop, std::function<const LocalProcesses*()> running_processes)
    : running_processes_(std::move(running_processes)),
      timer_(loop, [this] { deliver_due(); }),
      signals_(watch_program_signals(loop, std::bind_front(&SignalRelay::on_signal, this),
                                     /*is_for_every_kind=*/true)) {}

void SignalRelay::on_signal(int signal, bool is_sent_to_all) {
  State& state = states_[signal];
  const Instant now = Clock::now();
  if (is_sent_to_all) {
    state = {.sent_to_all = now};
  } else if (!state.relayed && (!state.sent_to_all || now - *state.sent_to_all > spread_max)) {
    state.relayed = now;
    timer_.start(interval);
  }
}

// A wrapper that has started the program is spared, since a shell would die of the signal.
void SignalRelay::deliver_due() {
  const LocalProcesses* processes = running_processes_();
  for (auto& [signal, state] : states_) {
    if (!state.relayed) continue;
    if (processes == nullptr || Clock::now() - *state.relayed < spread_max) {
      timer_.start(interval);
      continue;
    }
    state.relayed.reset();
    for (const Process& process : processes->processes() | std::views::values) {
      if (process.pid() != 0 && !process.has_ended()) ::kill(process.pid(), signal);
    }
  }
}

SigtermGrace::SigtermGrace(const AgentContext& context, const LocalProcesses& processes,
                           std::function<void()> on_begun)
    : context_(context),
      processes_(processes),
      on_begun_(std::move(on_begun)),
      timer_(context.loop, [this] { tick(); }) {}

void SigtermGrace::begin() {
  if (began_ || context_.settings.protect || processes_.is_terminated()) return;
  began_ = Clock::now();
  for (const Process& process : processes_.processes() | std::views::values) {
    if (process.pid() != 0 && !process.has_ended() && handles(process.pid(), SIGTERM))
      handlers_.insert(process.id());
  }
  if (handlers_.empty()) return;
  timer_.start(interval);
  on_begun_();
}

// A scheduler kills the job when its own grace is over.
Duration SigtermGrace::longest() const {
  return spread_max + (has_had_schedulers_sigterm() || has_had_slurms_sigterm()
                           ? std::max(grace, context_.settings.outage_timeout)
                           : grace);
}

void SigtermGrace::tick() {
  const Duration elapsed = Clock::now() - *began_;
  const bool is_due = elapsed >= spread_max && !std::exchange(has_delivered_, true) &&
                      !has_had_schedulers_sigterm();
  if (has_had_sigint() || elapsed >= longest()) return;
  for (const Process& process : processes_.processes() | std::views::values) {
    if (!handlers_.contains(process.id()) || process.is_gone()) continue;
    if (is_due && !process.has_ended()) ::kill(process.pid(), SIGTERM);
    timer_.start(interval);
  }
}

}  // namespace tocsin::agent
