#include "launch/remote/comeback.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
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

// Returns the hosts that have answered, and could start.
std::vector<std::string> call_roll(ProxySet& proxies, Comeback& comeback) {
  const std::vector<Host>& hosts = proxies.hosts();
  run_until(proxies, [&] {
    const Instant last = std::ranges::max(hosts, {}, &Host::last_heard).last_heard;
    return Clock::now() - last > answer_patience ||
           std::ranges::all_of(hosts,
                               [](const Host& host) { return host.present || host.problem; });
  });
  std::vector<std::string> present;
  std::set<std::string> locks;
  for (const Host& host : hosts) {
    if (!host.present || host.present->lacks_ports) continue;
    present.push_back(host.name);
    locks.insert(host.present->first_lock);
  }
  // A lock is named after its node, so only a shared folder shows the same one to two hosts.
  if (present.size() > 1 && locks.size() == 1 && !locks.contains("")) comeback.unaccounted.clear();
  return present;
}

}  // namespace

HostSearch await_enough_hosts(const RunOptions& options, Words words, Comeback& comeback,
                              bool is_retry) {
  const RunOptions all = on_hosts(options, comeback.hosts);
  JobSpec probe = make_job_spec(all);
  probe.is_probe = true;
  for (std::string last_wait;; is_retry = false) {
    const Instant next_round = Clock::now() + round_interval;
    ProxySet proxies(plan_launch_commands(all, words), probe);
    const std::vector<std::string> present = call_roll(proxies, comeback);
    HostSearch search{.absent = all.hosts};
    std::erase_if(search.absent,
                  [&](const auto& name) { return std::ranges::count(present, name); });
    std::vector<std::string> needed = search.absent;
    std::erase_if(needed, [&](const auto& name) { return !comeback.unaccounted.contains(name); });

    // Those hosts would begin the run again, over its own results.
    const bool lacks_run = std::ranges::none_of(
        proxies.hosts(), [](const Host& host) { return host.present && host.present->has_run; });
    if (lacks_run && search.absent.empty())
      throw Error("no host has the run in its --checkpoint-dir any more, so it cannot go on");
    const std::size_t count_min = std::max(comeback.count_min, lacks_run ? present.size() + 1 : 0);

    const std::string wait =
        present.size() < count_min
            ? fmt::format("the run waits for {} more of {}", count_min - present.size(),
                          list_briefly(search.absent))
        : needed.empty()
            ? ""
            : fmt::format("the run waits for {}, where its last job may still be running",
                          list_briefly(needed));
    // Slurm gives no host back to an allocation.
    if (!wait.empty() && options.through_slurm) return {.signal = proxies.signal()};
    if (!wait.empty() && std::exchange(last_wait, wait) != wait) proxies.print_message(wait);
    if (!wait.empty() || is_retry) run_until(proxies, [&] { return Clock::now() >= next_round; });
    if (proxies.signal()) return {.signal = proxies.signal()};
    if (!wait.empty()) continue;
    search.options = on_hosts(options, present);
    return search;
  }
}

}  // namespace tocsin::launch
