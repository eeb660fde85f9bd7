#include "cli/remote/launch.hpp"

#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "agent/status/tickets.hpp"
#include "base/error.hpp"
#include "base/pipe.hpp"
#include "cli/addresses.hpp"
#include "cli/remote/muster.hpp"
#include "cli/run.hpp"

namespace tocsin::cli {
namespace {

constexpr std::size_t troubles_shown_max = 3;
constexpr Duration foreground_check_interval = 200ms;

// Standard input may be a file, which epoll refuses, or a terminal that others share and that must
// stay blocking. So a thread copies it to a pipe, for as long as the process lives.
Descriptor input_as_a_pipe() {
  Pipe pipe = make_pipe();
  std::signal(SIGTTIN, SIG_IGN);  // In the background, a read fails instead of stopping us.
  std::thread([writing = std::move(pipe.writing)] {
    std::array<char, 65536> block;
    while (true) {
      const ssize_t size = ::read(STDIN_FILENO, block.data(), block.size());
      if (size < 0 && (errno == EAGAIN || (errno == EIO && ::isatty(STDIN_FILENO) != 0))) {
        std::this_thread::sleep_for(foreground_check_interval);
      } else if (size <= 0 ||
                 ::write(writing.get(), block.data(), static_cast<std::size_t>(size)) < 0) {
        return;
      }
    }
  }).detach();
  return std::move(pipe.reading);
}

// As much of the job as `tocsin status` needs to find it from here, which may be no node of it.
agent::Settings signpost_to(const Fleet& fleet, const Briefing& briefing) {
  agent::Settings job{.job = briefing.job, .key = briefing.key};
  const std::vector<Fleet::Host>& hosts = fleet.hosts();
  const std::size_t stride = hosts.size() / agent::status::doors_max + 1;
  for (std::size_t host = 0; host < hosts.size(); host += stride) {
    const Endpoint first = hosts[host].ready.value().nodes.at(0);
    const std::string& name = first.address.empty() ? hosts[host].name : first.address;
    try {
      job.nodes.push_back(locate_nodes({name}, 1, first.port).front());
    } catch (const Error&) {
      // Only ssh or Slurm knows it by that name.
    }
  }
  return job;
}

// Once the job is over or told to be, a host that stays silent for `patience` is taken for dead.
void attend(Fleet& fleet, Duration patience) {
  Inlet input(fleet.loop(), input_as_a_pipe(),
              [&](std::string_view text) { fleet.send(Input{std::string(text)}); });
  bool input_ended = false;
  std::optional<Instant> stopped;
  while (!fleet.is_gone() || fleet.is_printing()) {
    fleet.turn();
    if (input.has_ended() && !std::exchange(input_ended, true)) fleet.send(Input{});
    input.pause(!fleet.awaits_input());

    // The terminal is gone, which is no reason for the job to be.
    if (fleet.signal() == SIGHUP) std::_Exit(128 + SIGHUP);
    if (fleet.signal() && !stopped) {
      stopped = Clock::now();
      if (fleet.signal() == SIGTERM) fleet.say("got SIGTERM, and passes SIGINT to every host");
      fleet.send(Stop{});
    }
    const bool ending = stopped || fleet.outcome().value_or(agent::Outcome{}).job_is_over;
    const Instant since = std::max(fleet.last_heard(), stopped.value_or(Instant{}));
    if (ending && Clock::now() - since > patience) return;
  }
}

}  // namespace

int launch_job(const RunOptions& options, Words words) {
  prepare_process();
  const Briefing briefing = draw_up_briefing(options);
  Fleet fleet(plan_routes(options, words), briefing);
  if (!options.warning.empty()) fleet.say(options.warning);

  std::vector<std::string> troubles = muster(fleet, options, Thoroughness::launch);
  if (fleet.signal() || !troubles.empty()) {
    troubles.resize(std::min(troubles.size(), troubles_shown_max));
    for (const std::string& trouble : troubles) fleet.say(trouble);
    fleet.dismiss();
    return troubles.empty() ? 128 + fleet.signal().value() : EXIT_FAILURE;
  }

  const agent::status::TicketOffice office(fleet.loop(), signpost_to(fleet, briefing));
  fleet.send(Go{});
  attend(fleet, options.job.pause_tolerance + 2s);
  const agent::Outcome outcome = fleet.outcome().value_or(agent::Outcome{EXIT_FAILURE});
  if (!outcome.job_is_over) {
    fleet.say(
        "no host that can be reached saw the job end\n  If others are running it still, SIGINT to "
        "`tocsin` on any of them ends it.");
  }
  const std::optional<int> signal = fleet.signal();
  const bool stopped_by_us = signal && (outcome.status == 128 + SIGINT || !outcome.job_is_over);
  return stopped_by_us ? 128 + *signal : outcome.status;
}

}  // namespace tocsin::cli
