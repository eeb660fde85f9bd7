#include "launch/remote/launch.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <ranges>
#include <thread>

#include "agent/signals.hpp"
#include "agent/status/discovery.hpp"
#include "base/error.hpp"
#include "base/mark_file.hpp"
#include "base/pipe.hpp"
#include "base/wait_registry.hpp"
#include "launch/addresses.hpp"
#include "launch/checkpoint_folder.hpp"
#include "launch/messages.hpp"
#include "launch/remote/comeback.hpp"
#include "launch/remote/late_hosts.hpp"
#include "launch/remote/launcher_input.hpp"
#include "launch/remote/preflight.hpp"
#include "launch/remote/time_limit_watch.hpp"
#include "launch/remote/unheard.hpp"
#include "launch/run.hpp"
#include "launch/steps/delivery.hpp"

namespace tocsin::launch {
namespace {

constexpr std::size_t problems_shown_max = 3;
constexpr std::size_t contact_hosts_max = 16;
// A job of recovery.h that has been told to stop prints little while it writes its last version.
constexpr Duration last_flush_silence_max = 30s;
// A host that saves a protected job answers heartbeats. One that is cut off gives up after so long.
constexpr Duration saving_silence_max = 10s;

struct InputSource {
  agent::InputEnd end;
  LauncherInput copied = copy_input_to_pipe();
  InputLog log;
  bool has_ended = false;
};

// What outlasts one job, if --readmit resumes the run.
struct Launcher {
  HostTable hosts;
  std::optional<Instant> time_limit;
  sigset_t first_mask{};
  std::optional<InputSource> input;  // Set when the first job starts.
  std::vector<JobId> jobs;           // Those that have started.
  bool has_lost_output = false;
};

struct JobEnd {
  Ending ending;
  bool is_resumed = false;  // By --readmit.
  bool has_failed_to_start = false;
};

// The settings that `tocsin status` needs to find the job from the launcher's machine, which may
// not be one of its nodes.
agent::AgentSettings contact_nodes_of(const ProxySet& proxies, const JobSpec& job_spec) {
  agent::AgentSettings job{.job = job_spec.job, .key = job_spec.key};
  const std::vector<ProxySet::Host>& hosts = proxies.hosts();
  std::vector<HostIndex> live;
  for (HostIndex host = 0; host < hosts.size(); ++host) {
    if (hosts[host].ready && !hosts[host].exit) live.push_back(host);
  }
  const std::size_t stride = live.size() / contact_hosts_max + 1;
  for (std::size_t step = 0; step < live.size(); step += stride) {
    const HostIndex host = live[step];
    const ListenAddress first = hosts[host].ready.value().nodes.at(0);
    const std::string& name = first.address.empty() ? hosts[host].name : first.address;
    try {
      agent::NodeAddress node = locate_nodes({name}, 1, first.port).front();
      for (const ListenAddress& each : hosts[host].nodes) {
        node.address.set_port(each.port);
        job.nodes.push_back(node);
      }
    } catch (const Error&) {
      // Only ssh or Slurm knows it by that name.
    }
  }
  return job;
}

// Otherwise they would go on asking for seats until --start-timeout.
void dismiss_hosts_without_seats(ProxySet& proxies) {
  const std::vector<std::uint32_t> nodes_left = proxies.count_nodes();
  for (HostIndex host = 0; host < nodes_left.size(); ++host) {
    if (nodes_left[host] == 0 && proxies.hosts()[host].is_late) proxies.dismiss(host);
  }
}

// The hosts that were in the job to its end, and have not reported that.
std::vector<HostIndex> unreported_hosts(const ProxySet& proxies) {
  const std::vector<std::uint32_t> nodes_left = proxies.count_nodes();
  std::vector<HostIndex> hosts;
  for (HostIndex host = 0; host < nodes_left.size(); ++host) {
    if (nodes_left[host] > 0 && !proxies.hosts()[host].exit) hosts.push_back(host);
  }
  return hosts;
}

// Those, and the hosts that dropped some output, or were lost while some of theirs was held up.
// A job that `is_resumed` prints again all that came after its last checkpoint.
std::vector<HostIndex> hosts_with_gaps(const ProxySet& proxies, bool is_resumed) {
  std::set<HostIndex> hosts;
  if (!is_resumed) std::ranges::copy(unreported_hosts(proxies), std::inserter(hosts, hosts.end()));
  for (const NodeId node : proxies.outcome().value_or(agent::NodeExit{}).unconfirmed) {
    const std::optional<HostIndex> host = proxies.host_of(node);
    if (host && (!proxies.hosts()[*host].exit || proxies.hosts()[*host].was_lost_unheard))
      hosts.insert(*host);
  }
  for (HostIndex host = 0; host < proxies.hosts().size(); ++host) {
    if (proxies.hosts()[host].has_dropped_output) hosts.insert(host);
  }
  return {hosts.begin(), hosts.end()};
}

// One host's word is not enough unless it is final: that host may be cut off from the rest.
bool has_ended(const ProxySet& proxies) {
  if (!proxies.outcome() || !proxies.outcome()->job_is_over) return false;
  const auto saw_end = [&](const ProxySet::Host& host) {
    return host.exit && proxies.reports().ends_job(*host.exit);
  };
  return proxies.outcome()->is_final ||
         std::ranges::count_if(proxies.hosts(), saw_end) >= std::ssize(unreported_hosts(proxies));
}

// Each ssh dies with the launcher, so it gets a moment to pass the word on. The loop must not run
// meanwhile, since a failed write to the terminal would stop the job.
[[noreturn]] void exit_with_farewell(ProxySet& proxies) {
  proxies.send(Farewell{});
  std::this_thread::sleep_for(200ms);
  std::_Exit(128 + SIGHUP);
}

// Once the job has ended or was told to stop, this gives up when no host has sent anything for
// longer than a pause. A host whose last output may only be held up is given the outage timeout,
// since after a cut TCP takes as long again to resend.
void wait_for_job(ProxySet& proxies, LateHosts& late_hosts, const RunOptions& options,
                  InputSource& source, const std::function<void()>& on_host_gone) {
  const agent::AgentSettings& job = options.job;
  const Duration silence_max = job.pause_tolerance + 2s;
  bool has_named_wait = false;
  const bool is_all_kept = keeps_all_input(job);
  PipeReader input(proxies.loop(),
                   Descriptor(::fcntl(source.copied.pipe.get(), F_DUPFD_CLOEXEC, 0)),
                   [&](std::string_view text) { proxies.send_input(text, is_all_kept); });
  const IoWatcher program_signals = agent::watch_program_signals(
      proxies.loop(), [&](int signal, bool) { proxies.send(ProgramSignal{signal}); });
  bool is_ending = false;
  std::optional<Instant> stopped;
  std::optional<Instant> asked_to_save;  // If the job is protected, and has a folder.
  bool is_saving = false;
  std::size_t exit_count = 0;
  while (!proxies.is_gone() || proxies.is_printing()) {
    proxies.run_once();
    if (proxies.outcome() && proxies.outcome()->is_final && !std::exchange(is_ending, true))
      dismiss_hosts_without_seats(proxies);
    if (!is_ending && !stopped && !asked_to_save && !has_ended(proxies)) {
      late_hosts.advance();
      if (late_hosts.is_job_gone() && !proxies.is_printing()) return;
    }
    if (!is_ending && std::exchange(exit_count, proxies.exit_count()) != proxies.exit_count())
      on_host_gone();
    if (proxies.signal()) source.end.on_stop_signal();
    if (input.has_ended() && source.end.is_certain(Clock::now()) &&
        !std::exchange(source.has_ended, true)) {
      if (options.input_comparison.is_cut() || !source.copied.is_whole.get()) {
        source.log.append({.is_cut = true});
        proxies.send(StdinData{.is_cut = true});
      } else {
        proxies.send_input("", is_all_kept);
      }
    }
    input.pause(!proxies.awaits_input());

    // The terminal has closed. The launcher exits, and the job keeps running.
    if (proxies.signal() == SIGHUP) exit_with_farewell(proxies);
    if (proxies.signal() == SIGTERM && has_checkpoint_folder(job)) {
      proxies.forget_signal();
      if (!asked_to_save) asked_to_save = Clock::now();
      proxies.send(Stop{.saves = true});
    }
    if (proxies.signal() && !stopped) {
      stopped = Clock::now();
      is_saving = proxies.signal() != SIGINT && !job.protect;
      proxies.send(Stop{.saves = is_saving});
    }
    const Duration silence =
        Clock::now() - std::max(proxies.last_heard(), stopped.value_or(Instant{}));
    if (silence <= silence_max) continue;
    if (is_saving && !proxies.outcome() && silence <= last_flush_silence_max) continue;
    if (stopped) return;
    if (!has_ended(proxies)) {
      const Instant answered =
          std::ranges::max(proxies.hosts() | std::views::transform(&ProxySet::Host::last_heard));
      if (asked_to_save &&
          Clock::now() - std::max(answered, *asked_to_save) > saving_silence_max + silence_max)
        return;
      continue;
    }
    std::vector<HostIndex> awaited = unreported_hosts(proxies);
    std::erase_if(awaited, [&](HostIndex host) { return !proxies.is_connected(host); });
    // Success takes the vote of every node, so all were alive a moment ago. A job that has failed
    // may have a dead one, and one that is saved has to be requeued before its allocation ends.
    const bool has_succeeded = proxies.outcome().value().status == EXIT_SUCCESS;
    if (awaited.empty() || silence > (has_succeeded ? job.outage_timeout : 3 * silence_max)) return;
    if (silence > WaitRegistry::long_wait && !std::exchange(has_named_wait, true)) {
      proxies.print_message(
          fmt::format("the job has ended, and its last output is still awaited from {}",
                      list_briefly(names_of(proxies, awaited))));
    }
  }
}

// Gives up a spare for each node of those hosts, or returns false.
bool leave_out(const std::vector<HostIndex>& lost, RunOptions& options) {
  const std::size_t lost_nodes = lost.size() * options.local_nodes;
  const std::size_t idle_nodes = options.idle_node_count();
  if (lost.empty() || lost_nodes > idle_nodes) return false;
  std::vector<std::string> names;
  names.reserve(lost.size());
  for (const HostIndex host : lost) names.push_back(options.hosts[host]);
  // A spare takes the lost host's place in the list, so that every other host keeps its ranks.
  for (const HostIndex host : std::set<HostIndex, std::greater<>>(lost.begin(), lost.end())) {
    std::swap(options.hosts[host], options.hosts.back());
    options.hosts.pop_back();
  }
  options.job.spare_nodes = static_cast<std::uint32_t>(idle_nodes - lost_nodes);
  say(fmt::format("the job starts without {}, and so with {} spare nodes", list_briefly(names),
                  options.job.spare_nodes));
  return true;
}

// Slurm's variables still name the hosts that the allocation has lost, perhaps in an earlier job of
// the same script.
std::vector<HostIndex> hosts_lost_from_allocation(const RunOptions& options) {
  if (!options.through_slurm || options.idle_node_count() == 0) return {};
  const std::vector<std::string> left = hosts_left_in_allocation();
  std::vector<HostIndex> lost;
  for (HostIndex host = 0; host < options.hosts.size(); ++host) {
    if (std::ranges::count(left, options.listed(options.hosts[host]).node) == 0)
      lost.push_back(host);
  }
  return lost;
}

bool stops_before_time_limit(const RunOptions& options) {
  return options.through_slurm && has_checkpoint_folder(options.job);
}

std::optional<Instant> end_of_allocation(const RunOptions& options) {
  if (!stops_before_time_limit(options)) return std::nullopt;
  try {
    if (const auto seconds = seconds_left_in_allocation()) return Clock::now() + *seconds * 1s;
  } catch (const Error& error) {
    say(error.what());
  }
  return std::nullopt;
}

agent::InputDigest longest_recorded_input(const ProxySet& proxies) {
  agent::InputDigest longest;
  for (const ProxySet::Host& host : proxies.hosts()) {
    if (host.ready && host.ready->recorded_input.extends(longest))
      longest = host.ready->recorded_input;
  }
  return longest;
}

// Lost output belongs to the run, so a job that is saved passes it on to the one that finishes.
int pass_on_loss_of_output(int status, bool is_lost, ProxySet& proxies, const RunOptions& options) {
  constexpr const char* mark = ".tocsin-lost-output";
  const std::string& folder = options.job.protect->folder;
  if (status == agent::saved_status && is_lost && !leave_mark(folder, mark)) return EXIT_FAILURE;
  if (status != EXIT_SUCCESS || ::access((folder + '/' + mark).c_str(), F_OK) != 0) return status;
  proxies.print_message(
      "the run has finished, but output from before one of its stops may be missing");
  return EXIT_FAILURE;
}

// Leaves `job_spec` as a host that joins later is to get it.
Preflight make_hosts_ready(ProxySet& proxies, RunOptions& options, JobSpec& job_spec) {
  if (std::exchange(job_spec.asks_for_recorded_run, false)) {
    Preflight result = take_blocks_from_hosts(proxies, options);
    if (proxies.signal() || !result.problems.empty()) return result;
    job_spec.layout = layout_of(options);
  }
  return run_preflight(proxies, options, PreflightMode::launch);
}

// Whether the machines have ended the job, and others could go on with it.
bool is_machines_fault(const ProxySet& proxies, const RunOptions& options, HostTable& hosts) {
  using Cause = agent::NodeExit::Cause;
  const agent::NodeExit outcome = proxies.outcome().value_or(agent::NodeExit{});
  // A node that fails alone, among hosts that have gone, may have lost its file server with them.
  const bool is_meant = outcome.is_final || outcome.status == 128 + SIGINT || !options.readmits;
  if (proxies.signal() || agent::has_had_sigterm() ||
      (outcome.job_is_over && outcome.cause == Cause::other && is_meant))
    return false;
  hosts.end_job(outcome.is_final, outcome.job_is_over && outcome.cause == Cause::no_restore);
  return hosts.may_go_on();
}

// Every host is ready.
JobEnd run_to_end(ProxySet& proxies, const RunOptions& options, Words words,
                  const JobSpec& job_spec, Launcher& launcher) {
  if (const auto warning = compare_processors(proxies, options)) proxies.print_message(*warning);

  agent::status::DiscoveryServer discovery(proxies.loop(), contact_nodes_of(proxies, job_spec));
  TimeLimitWatch watch(proxies, launcher.time_limit);
  if (stops_before_time_limit(options)) watch.plan_question();
  const auto renew_contacts = [&] { discovery.set_nodes(contact_nodes_of(proxies, job_spec)); };
  const auto on_joining = [&] {
    renew_contacts();
    return Go{watch.time_left()};
  };
  LateHosts late_hosts(proxies, launcher.hosts, options, words, job_spec, on_joining);
  if (!launcher.input) {
    launcher.input.emplace(InputSource{
        has_checkpoint_folder(options.job) ? agent::InputEnd(STDIN_FILENO) : agent::InputEnd()});
  }
  proxies.start_job(Go{watch.time_left()}, launcher.input->log, job_spec.is_restart());
  launcher.jobs.push_back(job_spec.job);
  wait_for_job(proxies, late_hosts, options, *launcher.input, renew_contacts);
  if (const TimeLeft left = watch.time_left(); left.seconds) launcher.time_limit = left.end();
  late_hosts.take_reports();
  const bool could_go_on = is_machines_fault(proxies, options, launcher.hosts);
  const bool is_resumed = could_go_on && options.readmits && has_checkpoint_folder(options.job);
  agent::NodeExit outcome = proxies.outcome().value_or(agent::NodeExit{EXIT_FAILURE});
  bool& is_output_lost = launcher.has_lost_output;
  if (is_resumed) {
    proxies.print_message(
        "the run is to go on from its --checkpoint-dir, once enough hosts answer");
  }
  if (!outcome.job_is_over && !is_resumed) {
    proxies.print_message(
        "no host that can be reached saw the job end\n  If others are running it still, SIGINT to "
        "`tocsin` on any of them ends it.");
  } else if (const auto silent = hosts_with_gaps(proxies, is_resumed);
             !silent.empty() && !proxies.signal()) {
    const bool is_kept = !options.output_folder.empty();
    proxies.print_message(fmt::format(
        "contact with {} was lost, so output from there may be missing\n  {}",
        list_briefly(names_of(proxies, silent)),
        is_kept ? "All of it is in the --output-dir." : "--output-dir would have kept it."));
    is_output_lost |= !is_kept;
    note_gap_in_output(options);
  }
  if (outcome.status == EXIT_SUCCESS && is_output_lost) outcome.status = EXIT_FAILURE;
  if (has_checkpoint_folder(options.job))
    outcome.status = pass_on_loss_of_output(outcome.status, is_output_lost, proxies, options);
  const int error = proxies.finish_printing().error;
  if (error != 0 && outcome.status == EXIT_SUCCESS && options.output_folder.empty())
    outcome.status = error == EPIPE ? 128 + SIGPIPE : EXIT_FAILURE;
  const std::optional<int> signal = proxies.signal();
  const bool stopped_by_us = signal && (outcome.status == 128 + SIGINT || !outcome.job_is_over);
  return {{stopped_by_us ? 128 + *signal : outcome.status, could_go_on}, is_resumed};
}

JobEnd launch_once(RunOptions options, Words words, Launcher& launcher) {
  agent::InputDigest hosts_input;
  // A host's index is on its command line, so all log in again if one is left out. So they do if
  // only they have a record of the input, since the comparison may take longer than they wait.
  while (true) {
    if (options.input_comparison.is_due(hosts_input)) {
      ::sigprocmask(SIG_SETMASK, &launcher.first_mask, nullptr);
      compare_with_recorded_input(options, hosts_input);
    }
    JobSpec job_spec = make_job_spec(options);
    job_spec.earlier_jobs = launcher.jobs;
    job_spec.boots_with_notice = launcher.hosts.boots_with_notice();
    job_spec.asks_for_recorded_run =
        has_checkpoint_folder(options.job) && describe_recorded_run(options).empty();
    ProxySet proxies(plan_launch_commands(options, words), job_spec);
    auto [problems, unreachable, at_fault] = make_hosts_ready(proxies, options, job_spec);
    if (!proxies.signal() && problems.empty()) {
      if (!job_spec.is_restart()) hosts_input = longest_recorded_input(proxies);
      if (!options.input_comparison.is_due(hosts_input))
        return run_to_end(proxies, options, words, job_spec, launcher);
      proxies.terminate();
      if (!proxies.signal()) continue;
    }

    problems.resize(std::min(problems.size(), problems_shown_max));
    for (const std::string& problem : problems) proxies.print_message(problem);
    const bool was_refused = std::ranges::any_of(proxies.hosts(), &ProxySet::Host::has_refused);
    const bool has_ended = std::ranges::any_of(
        proxies.hosts(), [](const ProxySet::Host& host) { return host.problem == ended_unheard; });
    // A folder that the last job still holds is no fault of the host that has found it so.
    std::erase_if(at_fault, [&hosts = proxies.hosts()](HostIndex host) {
      return hosts[host].problem.value_or("").ends_with("is held by a job that is running");
    });
    if (job_spec.is_restart()) launcher.hosts.on_unfit(names_of(proxies, at_fault));
    proxies.terminate();
    if (problems.empty()) return {{128 + proxies.signal().value()}};
    if (proxies.signal() || has_ended) return {{EXIT_FAILURE}};
    if (was_refused || job_spec.is_restart() || !leave_out(unreachable, options))
      return {.ending = {EXIT_FAILURE, !was_refused}, .has_failed_to_start = true};
  }
}

}  // namespace

Ending launch_job(RunOptions options, Words words) {
  prepare_process();
  const auto outsider = std::ranges::find(options.listed_hosts, "", &ListedHost::node);
  if (std::getenv("SLURM_JOB_ID") != nullptr && outsider != options.listed_hosts.end()) {
    say(outsider->name +
        " is no node of this Slurm job, so all hosts are started by ssh, outside Slurm");
  }
  leave_out(hosts_lost_from_allocation(options), options);
  // Slurm gives no host back to an allocation.
  const Duration notice_length_max = options.through_slurm ? Duration() : options.start_timeout;
  Launcher launcher{.hosts = HostTable({options.readmits, notice_length_max}, options.hosts),
                    .time_limit = end_of_allocation(options)};
  ::sigprocmask(SIG_BLOCK, nullptr, &launcher.first_mask);
  JobEnd end = launch_once(options, words, launcher);
  options.inherited.replayed_until.reset();
  // The folder may be held, or a port taken, by nodes of the last job that have yet to give up.
  Instant give_up;
  while (end.is_resumed || (end.has_failed_to_start && !launcher.jobs.empty())) {
    HostSearch search =
        await_enough_hosts(options, words, launcher.hosts, launcher.jobs, end.has_failed_to_start);
    if (search.signal) return {128 + *search.signal};
    if (end.is_resumed) give_up = Clock::now() + 2 * options.job.outage_timeout;
    // A start without the hosts that failed the last one has yet to be tried.
    if (!search.options || (Clock::now() > give_up && !launcher.hosts.has_unfit())) break;
    end = launch_once(std::move(*search.options), words, launcher);
  }
  return end.ending;
}

void confirm_finish_with_hosts(const RunOptions& options, Words words) {
  prepare_process();
  JobSpec job_spec = make_job_spec(options);
  job_spec.finished_runs = runs_in_checkpoint_folder(options);
  ProxySet proxies(plan_launch_commands(options, words), job_spec);
  const std::vector<ProxySet::Host>& hosts = proxies.hosts();
  const auto is_awaited = [](const ProxySet::Host& host) { return !host.ready && !host.problem; };
  const Instant begin = Clock::now();
  while (!proxies.signal() && std::ranges::any_of(hosts, is_awaited) &&
         Clock::now() - std::max(begin, proxies.last_heard()) <
             options.job.stall_timeout.value_or(options.start_timeout)) {
    proxies.run_once();
  }
  const auto dissenter = std::ranges::find_if(hosts, &ProxySet::Host::has_refused);
  const std::string problem =
      dissenter != hosts.end()
          ? fmt::format("on {}, {}", dissenter->name, dissenter->problem.value_or(""))
      : proxies.signal() ? "a signal came before every host had said whether the job has finished"
                         : "";
  proxies.terminate();
  if (!problem.empty()) throw Error(problem);
}

}  // namespace tocsin::launch
