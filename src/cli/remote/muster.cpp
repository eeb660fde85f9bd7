#include "cli/remote/muster.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

namespace tocsin::cli {
namespace {

using Host = Fleet::Host;

constexpr Duration first_reminder = 10s;
// With two, a host that cannot be reached has more failures against it than any of its neighbours.
constexpr std::uint32_t hosts_to_try_at_launch = 2;
constexpr std::uint32_t hosts_to_try_for_doctor = 64;
constexpr std::size_t names_max = 4;

std::vector<std::string> names_of(const Fleet& fleet, const auto& selects) {
  std::vector<std::string> names;
  for (const Host& host : fleet.hosts()) {
    if (selects(host)) names.push_back(host.name);
  }
  return names;
}

// Returns the hosts that had not answered when the time ran out.
std::vector<std::string> await(Fleet& fleet, const auto& has_answered, Duration timeout,
                               Thoroughness thoroughness) {
  const auto is_awaited = [&](const Host& host) { return !host.trouble && !has_answered(host); };
  const auto has_failed = [](const Host& host) { return host.trouble.has_value(); };
  const Instant begin = Clock::now();
  Instant reminder = begin + first_reminder;
  while (!fleet.signal() && std::ranges::any_of(fleet.hosts(), is_awaited)) {
    if (thoroughness == Thoroughness::launch && std::ranges::any_of(fleet.hosts(), has_failed))
      break;
    const Instant now = Clock::now();
    if (now - begin >= timeout) return names_of(fleet, is_awaited);
    if (now >= reminder) {
      fleet.say("still waiting for " + list_briefly(names_of(fleet, is_awaited)));
      reminder = now + (now - begin);
    }
    fleet.turn();
  }
  return {};
}

std::vector<std::string> troubles_of(const Fleet& fleet, const std::vector<std::string>& late) {
  std::map<std::string, std::vector<std::string>> hosts_by_trouble;
  for (const Host& host : fleet.hosts()) {
    if (host.trouble) hosts_by_trouble[*host.trouble].push_back(host.name);
  }
  std::vector<std::string> troubles;
  troubles.reserve(hosts_by_trouble.size());
  for (const auto& [trouble, names] : hosts_by_trouble) {
    troubles.push_back(fmt::format("on {}, {}", list_briefly(names), trouble));
  }
  if (!late.empty()) {
    troubles.push_back(fmt::format(
        "gave up waiting for {}\n  See whether a login there hangs, as it does when a file system "
        "is stuck, or raise --start-timeout.",
        list_briefly(late)));
  }
  return troubles;
}

// A failed path has two ends. The host that is in the most is named, until all are accounted for.
std::vector<std::string> explain_blockages(const Fleet& fleet, std::uint32_t nodes_per_host) {
  struct Path {
    std::size_t from, to;
    Blockage blockage;
  };
  const std::vector<Host>& hosts = fleet.hosts();
  std::vector<Path> paths;
  for (std::size_t from = 0; from < hosts.size(); ++from) {
    for (const Blockage& blockage : hosts[from].checked.value_or(Checked{}).blockages) {
      paths.push_back({from, index_of(blockage.node) / nodes_per_host, blockage});
    }
  }
  std::vector<std::string> troubles;
  while (!paths.empty()) {
    std::vector<std::size_t> guilt(hosts.size());
    for (const Path& path : paths) {
      guilt[path.from] += 1;
      guilt[path.to] += 2;  // Firewalls mostly stop what comes in.
    }
    const auto suspect = static_cast<std::size_t>(std::ranges::max_element(guilt) - guilt.begin());
    const auto involves = [suspect](const Path& path) {
      return path.from == suspect || path.to == suspect;
    };
    std::vector<std::string> others;
    Blockage sum{.node = node_at(suspect * nodes_per_host)};
    for (const Path& path : paths) {
      if (!involves(path)) continue;
      const std::string& other = hosts[path.from == suspect ? path.to : path.from].name;
      if (std::ranges::count(others, other) == 0) others.push_back(other);
      if (path.to == suspect) sum.node = path.blockage.node;
      sum.udp |= path.blockage.udp;
      sum.tcp |= path.blockage.tcp;
    }
    std::erase_if(paths, involves);
    const char* const one_protocol = sum.udp ? "UDP" : "TCP";
    troubles.push_back(fmt::format(
        "{} port {} is blocked between {} and {}\n  Open it in the firewall, or choose another "
        "--port, or another network with --interface.",
        sum.udp && sum.tcp ? "UDP and TCP" : one_protocol,
        hosts[suspect].ready.value().nodes.at(index_of(sum.node) % nodes_per_host).port,
        hosts[suspect].name, list_briefly(others)));
  }
  return troubles;
}

}  // namespace

std::vector<std::string> muster(Fleet& fleet, const RunOptions& options,
                                Thoroughness thoroughness) {
  const bool launching = thoroughness == Thoroughness::launch;
  std::vector<std::string> late = await(
      fleet, [](const Host& host) { return host.ready.has_value(); }, options.start_timeout,
      thoroughness);
  std::vector<std::string> troubles = troubles_of(fleet, late);
  if (fleet.signal() || !late.empty() || (launching && !troubles.empty())) return troubles;

  Directory directory{.hosts_to_try = launching ? hosts_to_try_at_launch : hosts_to_try_for_doctor};
  for (const Host& host : fleet.hosts()) {
    const Ready ready = host.ready.value_or(Ready{std::vector<Endpoint>(options.local_nodes)});
    directory.nodes.insert(directory.nodes.end(), ready.nodes.begin(), ready.nodes.end());
  }
  fleet.send(directory);
  late = await(
      fleet, [](const Host& host) { return host.checked.has_value(); }, options.start_timeout,
      thoroughness);
  troubles = troubles_of(fleet, late);
  for (std::string& trouble : explain_blockages(fleet, options.local_nodes)) {
    troubles.push_back(std::move(trouble));
  }
  return troubles;
}

std::string list_briefly(const std::vector<std::string>& names) {
  const std::span named = std::span(names).first(std::min(names.size(), names_max));
  std::string text = fmt::format("{}", fmt::join(named, ", "));
  if (named.size() < names.size()) text += fmt::format(" and {} more", names.size() - named.size());
  return text;
}

}  // namespace tocsin::cli
