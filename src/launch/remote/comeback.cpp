#include "launch/remote/comeback.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "launch/messages.hpp"
#include "launch/remote/preflight.hpp"

namespace tocsin::launch {
namespace {

using Host = ProxySet::Host;

constexpr Duration answer_patience = 6s;  // From the latest answer of any host.
constexpr Duration round_interval = 5s;

// In the order of the list, so that a host keeps its ranks if all are there.
RunOptions on_hosts(RunOptions options, std::vector<std::string> hosts) {
  agent::AgentSettings& job = options.job;
  take_blocks_from(describe_layout(job, options.node_count()), job);
  std::ranges::stable_sort(hosts, {}, [&](const std::string& name) {
    return std::ranges::find(options.hosts, name) - options.hosts.begin();
  });
  options.hosts = std::move(hosts);
  const std::size_t count = options.node_count();
  job.spare_nodes = static_cast<std::uint32_t>(count - std::min(count, job.block_sizes.size()));
  return options;
}

void run_until(ProxySet& proxies, const std::function<bool()>& is_done) {
  while (!proxies.signal() && !is_done()) proxies.run_once();
}

HostTable::Roll call_roll(ProxySet& proxies, HostTable& table) {
  const std::vector<Host>& hosts = proxies.hosts();
  run_until(proxies, [&] {
    const Instant last = std::ranges::max(hosts, {}, &Host::last_heard).last_heard;
    return Clock::now() - last > answer_patience ||
           std::ranges::all_of(hosts,
                               [](const Host& host) { return host.present || host.problem; });
  });
  std::map<std::string, HostTable::Answer> answers;
  for (const Host& host : hosts) {
    if (host.notice) table.on_notice(Clock::now(), host.name, host.notice->boot);
    if (const auto& present = host.present; present && !present->lacks_ports)
      answers[host.name] = {present->has_run, present->first_lock, present->has_seen_end};
  }
  return table.call_roll(answers);
}

// Empty if the run need not wait.
std::string describe_wait(const HostTable::Roll& roll) {
  if (roll.missing_count > 0) {
    return fmt::format("the run waits for {} more of {}", roll.missing_count,
                       list_briefly(roll.absent));
  }
  if (roll.needed.empty()) return "";
  return fmt::format("the run waits for {}, where its last job may still be running",
                     list_briefly(roll.needed));
}

}  // namespace

HostSearch await_enough_hosts(const RunOptions& options, Words words, HostTable& table,
                              const std::vector<JobId>& jobs, bool is_retry) {
  for (std::string last_wait; table.may_go_on(); is_retry = false) {
    const Instant next_round = Clock::now() + round_interval;
    const RunOptions all = on_hosts(options, table.wanted_hosts());
    JobSpec probe = make_job_spec(all);
    probe.is_probe = true;
    probe.earlier_jobs = jobs;
    probe.boots_with_notice = table.boots_with_notice();
    ProxySet proxies(plan_launch_commands(all, words), probe);
    const HostTable::Roll roll = call_roll(proxies, table);
    if (roll.has_lost_run)
      throw Error("no host has the run in its --checkpoint-dir any more, so it cannot go on");
    const std::string wait = describe_wait(roll);
    // Slurm gives no host back to an allocation.
    if (!wait.empty() && options.through_slurm) return {.signal = proxies.signal()};
    if (!wait.empty() && std::exchange(last_wait, wait) != wait) proxies.print_message(wait);
    if (!wait.empty() || is_retry) run_until(proxies, [&] { return Clock::now() >= next_round; });
    if (proxies.signal()) return {.signal = proxies.signal()};
    if (wait.empty()) return {on_hosts(options, roll.present)};
  }
  say("the run does not go on, since the hosts that got SIGTERM have not restarted");
  return {};
}

}  // namespace tocsin::launch
