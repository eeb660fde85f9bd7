#include "launch/remote/launch.hpp"

#include <csignal>
#include <thread>

#include "agent/status/discovery.hpp"
#include "base/error.hpp"
#include "base/pipe.hpp"
#include "launch/addresses.hpp"
#include "launch/remote/preflight.hpp"
#include "launch/run.hpp"

namespace tocsin::launch {
namespace {

constexpr std::size_t problems_shown_max = 3;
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

// The settings that `tocsin status` needs to find the job from the launcher's machine, which may
// not be one of its nodes.
agent::AgentSettings contact_nodes_of(const ProxySet& proxies, const JobSpec& job_spec) {
  agent::AgentSettings job{.job = job_spec.job, .key = job_spec.key};
  const std::vector<ProxySet::Host>& hosts = proxies.hosts();
  const std::size_t stride = hosts.size() / agent::status::contact_nodes_max + 1;
  for (std::size_t host = 0; host < hosts.size(); host += stride) {
    const ListenAddress first = hosts[host].ready.value().nodes.at(0);
    const std::string& name = first.address.empty() ? hosts[host].name : first.address;
    try {
      job.nodes.push_back(locate_nodes({name}, 1, first.port).front());
    } catch (const Error&) {
      // Only ssh or Slurm knows it by that name.
    }
  }
  return job;
}

// Once the job has ended or was told to stop, this gives up when no host has sent anything for
// longer than a pause.
void wait_for_job(ProxySet& proxies, const agent::AgentSettings& job) {
  const Duration silence_max = job.pause_tolerance + 2s;
  const bool is_protected = job.protect.has_value();
  PipeReader input(proxies.loop(), input_as_a_pipe(),
                   [&](std::string_view text) { proxies.send_input(text, is_protected); });
  bool input_ended = false;
  std::optional<Instant> stopped;
  while (!proxies.is_gone() || proxies.is_printing()) {
    proxies.run_once();
    if (input.has_ended() && !std::exchange(input_ended, true))
      proxies.send_input("", is_protected);
    input.pause(!proxies.awaits_input());

    // The terminal has closed. The launcher exits, and the job keeps running.
    if (proxies.signal() == SIGHUP) std::_Exit(128 + SIGHUP);
    if (proxies.signal() == SIGTERM && has_checkpoint_folder(job)) {
      proxies.forget_signal();
      proxies.send(Stop{.saves = true});
    }
    if (proxies.signal() && !stopped) {
      stopped = Clock::now();
      if (proxies.signal() == SIGTERM)
        proxies.print_message("got SIGTERM, and is sending SIGINT to every host");
      proxies.send(Stop{});
    }
    const bool is_ending = stopped || proxies.outcome().value_or(agent::NodeExit{}).job_is_over;
    const Instant since = std::max(proxies.last_heard(), stopped.value_or(Instant{}));
    if (is_ending && Clock::now() - since > silence_max) return;
  }
}

}  // namespace

int launch_job(const RunOptions& options, Words words) {
  prepare_process();
  const JobSpec job_spec = make_job_spec(options);
  ProxySet proxies(plan_launch_commands(options, words), job_spec);
  if (!options.warning.empty()) proxies.print_message(options.warning);

  std::vector<std::string> problems = run_preflight(proxies, options, PreflightMode::launch);
  if (proxies.signal() || !problems.empty()) {
    problems.resize(std::min(problems.size(), problems_shown_max));
    for (const std::string& problem : problems) proxies.print_message(problem);
    proxies.terminate();
    return problems.empty() ? 128 + proxies.signal().value() : EXIT_FAILURE;
  }

  if (const auto warning = compare_processors(proxies, options)) proxies.print_message(*warning);

  const agent::status::DiscoveryServer discovery(proxies.loop(),
                                                 contact_nodes_of(proxies, job_spec));
  proxies.send(Go{});
  wait_for_job(proxies, options.job);
  const agent::NodeExit outcome = proxies.outcome().value_or(agent::NodeExit{EXIT_FAILURE});
  if (!outcome.job_is_over) {
    proxies.print_message(
        "no host that can be reached saw the job end\n  If others are running it still, SIGINT to "
        "`tocsin` on any of them ends it.");
  }
  const std::optional<int> signal = proxies.signal();
  const bool stopped_by_us = signal && (outcome.status == 128 + SIGINT || !outcome.job_is_over);
  return stopped_by_us ? 128 + *signal : outcome.status;
}

}  // namespace tocsin::launch
