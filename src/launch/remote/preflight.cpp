#include "launch/remote/preflight.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "agent/job/wording.hpp"
#include "agent/protect/journal_verdict.hpp"
#include "launch/checks/protection.hpp"

namespace tocsin::launch {
namespace {

using Host = ProxySet::Host;

constexpr Duration first_reminder = 10s;
// How many other hosts each host tries to connect to. Two is enough to tell which end is at fault:
// an unreachable host is then in more failed connections than any host that tried it.
constexpr std::uint32_t hosts_to_try_at_launch = 2;
constexpr std::uint32_t hosts_to_try_for_doctor = 64;
constexpr std::size_t names_max = 4;

std::vector<HostIndex> select(const ProxySet& proxies, const auto& selects) {
  std::vector<HostIndex> hosts;
  for (HostIndex host = 0; host < proxies.hosts().size(); ++host) {
    if (selects(proxies.hosts()[host])) hosts.push_back(host);
  }
  return hosts;
}

// Returns the hosts that had not answered when the time ran out.
std::vector<HostIndex> await(ProxySet& proxies, const auto& has_answered, const RunOptions& options,
                             PreflightMode mode) {
  const std::vector<Host>& hosts = proxies.hosts();
  const auto is_awaited = [&](const Host& host) { return !host.problem && !has_answered(host); };
  const auto spare_hosts =
      static_cast<std::ptrdiff_t>(options.idle_node_count() / options.local_nodes);
  const Instant begin = Clock::now();
  Instant reminder = begin + first_reminder;
  while (!proxies.signal() && std::ranges::any_of(hosts, is_awaited)) {
    const Instant now = Clock::now();
    bool is_late = now - begin >= options.start_timeout;
    if (mode == PreflightMode::launch) {
      const std::ptrdiff_t lost = std::ranges::count_if(hosts, &Host::is_unreachable);
      if (lost > spare_hosts || std::ranges::any_of(hosts, &Host::has_refused)) break;
      is_late |= lost + std::ranges::count_if(hosts, is_awaited) <= spare_hosts &&
                 options.job.stall_timeout &&
                 now - proxies.last_heard() >= *options.job.stall_timeout;
    }
    if (is_late) return select(proxies, is_awaited);
    if (now >= reminder) {
      proxies.print_message("still waiting for " +
                            list_briefly(names_of(proxies, select(proxies, is_awaited))));
      reminder = now + (now - begin);
    }
    proxies.run_once();
  }
  return {};
}

Preflight sum_up(const ProxySet& proxies, const std::vector<HostIndex>& late) {
  std::map<std::string, std::vector<std::string>> hosts_by_problem;
  for (const Host& host : proxies.hosts()) {
    if (host.problem) hosts_by_problem[*host.problem].push_back(host.name);
  }
  std::vector<std::string> problems;
  problems.reserve(hosts_by_problem.size());
  for (const auto& [problem, names] : hosts_by_problem) {
    problems.push_back(fmt::format("on {}, {}", list_briefly(names), problem));
  }
  if (!late.empty()) {
    problems.push_back(fmt::format(
        "gave up waiting for {}\n  See whether a login there hangs, as it does when a file system "
        "is stuck, or raise --start-timeout.",
        list_briefly(names_of(proxies, late))));
  }
  std::vector<HostIndex> unreachable = select(proxies, std::mem_fn(&Host::is_unreachable));
  unreachable.insert(unreachable.end(), late.begin(), late.end());
  std::vector<HostIndex> at_fault = select(proxies, std::mem_fn(&Host::has_refused));
  at_fault.insert(at_fault.end(), unreachable.begin(), unreachable.end());
  return {problems, unreachable, at_fault};
}

// Either end of a failed path may be at fault. Blames the host that is in the most failed paths,
// and repeats until every path is explained.
void explain_blocked_ports(const ProxySet& proxies, std::uint32_t nodes_per_host,
                           Preflight& result) {
  struct Path {
    std::size_t from, to;
    BlockedPort blocked_port;
  };
  const std::vector<Host>& hosts = proxies.hosts();
  std::vector<Path> paths;
  for (std::size_t from = 0; from < hosts.size(); ++from) {
    for (const BlockedPort& blocked_port : hosts[from].checked.value_or(Checked{}).blocked_ports) {
      paths.push_back({from, index_of(blocked_port.node) / nodes_per_host, blocked_port});
    }
  }
  while (!paths.empty()) {
    std::vector<std::size_t> blame_counts(hosts.size());
    for (const Path& path : paths) {
      blame_counts[path.from] += 1;
      blame_counts[path.to] += 2;  // Firewalls mostly stop what comes in.
    }
    const auto suspect =
        static_cast<std::size_t>(std::ranges::max_element(blame_counts) - blame_counts.begin());
    const auto involves = [suspect](const Path& path) {
      return path.from == suspect || path.to == suspect;
    };
    std::vector<std::string> others;
    BlockedPort sum{.node = node_at(suspect * nodes_per_host)};
    for (const Path& path : paths) {
      if (!involves(path)) continue;
      const std::string& other = hosts[path.from == suspect ? path.to : path.from].name;
      if (std::ranges::count(others, other) == 0) others.push_back(other);
      if (path.to == suspect) sum.node = path.blocked_port.node;
      sum.udp |= path.blocked_port.udp;
      sum.tcp |= path.blocked_port.tcp;
    }
    std::erase_if(paths, involves);
    const char* const one_protocol = sum.udp ? "UDP" : "TCP";
    result.at_fault.push_back(static_cast<HostIndex>(suspect));
    result.problems.push_back(fmt::format(
        "{} port {} is blocked between {} and {}\n  Open it in the firewall, or choose another "
        "--port, or another network with --interface.",
        sum.udp && sum.tcp ? "UDP and TCP" : one_protocol,
        hosts[suspect].ready.value().nodes.at(index_of(sum.node) % nodes_per_host).port,
        hosts[suspect].name, list_briefly(others)));
  }
}

// A spare may take the place of such a host, as of one that cannot be reached.
Preflight check_shared_folder(const ProxySet& proxies) {
  const std::vector<HostIndex> lacking =
      select(proxies, [](const Host& host) { return !host.ready.value().is_in_shared_folder; });
  const auto is_shared = [](const Host& host) { return host.ready.value().has_shared_journal; };
  if (lacking.empty() || std::ranges::none_of(proxies.hosts(), is_shared)) return {};
  return {{fmt::format("on {}, {}", list_briefly(names_of(proxies, lacking)),
                       agent::unshared_folder_refusal)},
          lacking,
          lacking};
}

}  // namespace

Preflight take_blocks_from_hosts(ProxySet& proxies, RunOptions& options) {
  const auto has_told = [](const Host& host) { return host.recorded_run.has_value(); };
  Preflight result = sum_up(proxies, await(proxies, has_told, options, PreflightMode::launch));
  if (proxies.signal() || !result.problems.empty()) return result;
  RecordedRun first;
  for (const Host& host : proxies.hosts()) {
    if (first.description.empty()) first = host.recorded_run.value();
  }
  take_blocks_from(first.description, options.job);
  proxies.send(first);
  return result;
}

Preflight run_preflight(ProxySet& proxies, const RunOptions& options, PreflightMode mode) {
  const bool launching = mode == PreflightMode::launch;
  const auto is_ready = [](const Host& host) { return host.ready.has_value(); };
  const std::vector<HostIndex> late = await(proxies, is_ready, options, mode);
  Preflight result = sum_up(proxies, late);
  if (proxies.signal() || !late.empty() || (launching && !result.problems.empty())) return result;
  if (launching) result = check_shared_folder(proxies);
  if (launching && !result.problems.empty()) return result;

  AddressTable table{.hosts_to_try = launching ? hosts_to_try_at_launch : hosts_to_try_for_doctor};
  for (const Host& host : proxies.hosts()) {
    const Ready ready = host.ready.value_or(Ready{std::vector<ListenAddress>(options.local_nodes)});
    table.nodes.insert(table.nodes.end(), ready.nodes.begin(), ready.nodes.end());
  }
  proxies.send(table);
  const auto has_checked = [](const Host& host) { return host.checked.has_value(); };
  result = sum_up(proxies, await(proxies, has_checked, options, mode));
  explain_blocked_ports(proxies, options.local_nodes, result);
  return result;
}

std::optional<std::string> compare_processors(const ProxySet& proxies, const RunOptions& options) {
  std::vector<HostProcessor> hosts;
  for (const Host& host : proxies.hosts()) {
    if (host.ready) hosts.push_back({host.name, host.ready->processor});
  }
  return options.job.protect ? compare_processors(hosts) : std::nullopt;
}

std::vector<std::string> names_of(const ProxySet& proxies, const std::vector<HostIndex>& hosts) {
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const HostIndex host : hosts) names.push_back(proxies.hosts()[host].name);
  return names;
}

std::string list_briefly(const std::vector<std::string>& names) {
  return agent::list_with_rest(std::span(names).first(std::min(names.size(), names_max)),
                               names.size());
}

}  // namespace tocsin::launch
