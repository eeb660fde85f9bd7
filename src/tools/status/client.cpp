#include "tools/status/client.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <future>
#include <map>
#include <thread>

#include "agent/job/wording.hpp"
#include "agent/status/discovery.hpp"
#include "launch/addresses.hpp"

namespace tocsin::tools::status {
namespace {

using agent::status::DiscoveryInfo;
using agent::status::fetch_discovery_info;

constexpr Duration first_discovery_timeout = 50ms;
constexpr Duration exit_poll_timeout = 2s;
constexpr Duration exit_poll_interval = 20ms;
constexpr int hang_up_rounds_max = 5;

std::string explain(Reachability reachability) {
  switch (reachability) {
    case Reachability::rejected:
      return "the job did not accept the key\n"
             "  Give the --key-file that it was started with, and use its own version of Tocsin.";
    case Reachability::frozen:
      return "no agent answered, though a machine took the connection\n"
             "  The job is frozen or still starting. Try again, or with a longer --timeout.";
    case Reachability::refused:
      return "no job is running on that port\n  It has ended, or has another --port.";
    default:
      return "no node answered\n  Check the hosts, and that a firewall lets the job's port "
             "through.";
  }
}

std::vector<agent::SocketAddress> decode_addresses(const std::vector<NodeEndpoint>& nodes) {
  std::vector<agent::SocketAddress> addresses(nodes.size());
  std::ranges::transform(nodes, addresses.begin(), &NodeEndpoint::address);
  return addresses;
}

struct DiscoveredJob {
  std::optional<StatusClient> client;  // Empty if it did not answer.
  std::string folder;
  Bytes key;
};

// Some of the nodes on this machine may be frozen, so each gets a short timeout at first.
std::optional<DiscoveryInfo> any_discovered(const std::set<std::string>& sockets,
                                            Duration timeout) {
  const Instant deadline = Clock::now() + timeout;
  for (const std::string& name : sockets) {
    if (auto info = fetch_discovery_info(name, first_discovery_timeout)) return info;
    if (Clock::now() > deadline) break;
  }
  return fetch_discovery_info(*sockets.rbegin(), timeout);
}

DiscoveredJob reach_job(const std::set<std::string>& sockets, Duration timeout) {
  std::optional<DiscoveryInfo> info = any_discovered(sockets, timeout);
  if (!info) return {};
  try {
    return {StatusClient(info->key, decode_addresses(info->contact_nodes), timeout), info->folder,
            info->key};
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

StatusClient::StatusClient(Bytes key, const std::vector<agent::SocketAddress>& contact_nodes,
                           Duration timeout)
    : key_(std::move(key)), timeout_(timeout) {
  const Reachability reachability = ask_for_job_info(contact_nodes);
  if (reachability != Reachability::answered) throw Error(explain(reachability));
}

Reachability StatusClient::ask_for_job_info(
    const std::vector<agent::SocketAddress>& contact_nodes) {
  std::vector<Response> responses =
      poll_nodes(contact_nodes, key_, {.wants_job_info = true}, timeout_);
  const auto best = std::ranges::max_element(responses, {}, &Response::reachability);
  if (best == responses.end()) return Reachability::silent;
  if (!best->reply) return best->reachability;
  StatusReply& reply = *best->reply;
  const std::size_t node = index_of(reply.snapshot.node);
  if (!reply.job_info || node >= reply.job_info->nodes.size()) return Reachability::rejected;
  if (first_ && first_->snapshot.job != reply.snapshot.job) return Reachability::rejected;

  if (addresses_.empty()) {
    addresses_ = decode_addresses(reply.job_info->nodes);
    // A machine may know itself by a loopback address.
    addresses_[node] = contact_nodes[best - responses.begin()];
  }
  for (std::size_t joined = addresses_.size(); joined < reply.job_info->nodes.size(); ++joined)
    addresses_.push_back(reply.job_info->nodes[joined].address());
  addresses_.resize(reply.job_info->nodes.size());  // This node may lag behind the last one asked.
  first_ = std::move(reply);
  return Reachability::answered;
}

std::vector<std::size_t> StatusClient::nodes_not_evicted() const {
  std::vector<std::size_t> nodes;
  for (std::size_t node = 0; node < addresses_.size(); ++node) {
    if (!first_->snapshot.lists_as_evicted(node)) nodes.push_back(node);
  }
  return nodes;
}

std::vector<agent::SocketAddress> StatusClient::addresses_of(
    const std::vector<std::size_t>& nodes) const {
  std::vector<agent::SocketAddress> addresses(nodes.size());
  std::ranges::transform(nodes, addresses.begin(), [&](auto node) { return addresses_[node]; });
  return addresses;
}

bool StatusClient::listens_on(std::uint16_t port) const {
  return std::ranges::count(addresses_, port, &agent::SocketAddress::port) > 0;
}

// An agent that is tidying up answers no more, but its kernel still takes the connection.
void StatusClient::await_exit(Duration limit) const {
  const Instant deadline = Clock::now() + limit;
  std::vector<agent::SocketAddress> left = addresses_of(nodes_not_evicted());
  // An agent hangs up as it exits. If that goes on, the port has a new owner.
  for (int hang_ups = 0;
       !left.empty() && hang_ups < hang_up_rounds_max && Clock::now() < deadline;) {
    const std::vector<Response> responses = poll_nodes(left, key_, {}, exit_poll_timeout);
    std::vector<agent::SocketAddress> open;
    bool is_any_ours = false;
    for (std::size_t index = 0; index < left.size(); ++index) {
      const auto& [reachability, reply] = responses[index];
      if (reachability > Reachability::refused) open.push_back(left[index]);
      is_any_ours |= reply ? reply->snapshot.job == first_->snapshot.job
                           : reachability == Reachability::frozen;
    }
    left = std::move(open);
    if (!is_any_ours) ++hang_ups;
    if (!left.empty()) std::this_thread::sleep_for(exit_poll_interval);
  }
}

JobPoll StatusClient::poll(const Query& query) const {
  const std::vector<std::size_t> nodes = nodes_not_evicted();
  std::vector<Response> responses = poll_nodes(addresses_of(nodes), key_, query, timeout_);
  JobPoll poll{*first_->job_info, first_->snapshot, std::vector<Response>(addresses_.size())};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const std::optional<StatusReply>& reply = responses[index].reply;
    const bool wrong_job = reply && (reply->snapshot.job != poll.first.job ||
                                     index_of(reply->snapshot.node) != nodes[index]);
    poll.responses[nodes[index]] =
        wrong_job ? Response{Reachability::rejected} : std::move(responses[index]);
  }
  return poll;
}

std::optional<agent::status::CommandResult> StatusClient::order(
    const agent::status::Command& command) const {
  const std::array address{addresses_[index_of(first_->snapshot.node)]};
  const Response response = poll_nodes(address, key_, {.command = command}, timeout_).front();
  return response.reply ? std::optional(response.reply->result) : std::nullopt;
}

std::string StatusClient::job_id() const { return in_hex(first_->snapshot.job); }

std::string StatusClient::summary() const {
  return fmt::format("{:.8}  {}  ({} ranks, up {})", job_id(),
                     fmt::join(first_->job_info->command, " "), first_->job_info->rank_count,
                     agent::in_words(std::chrono::seconds(first_->snapshot.seconds_running)));
}

StatusClient find_job_here(const JobFilter& wanted, Duration timeout) {
  std::error_code ignored;
  const std::string here = std::filesystem::current_path(ignored);
  const auto may_be_from_here = [&](const std::string& socket) {
    return agent::status::may_have_begun_in(socket, here);
  };
  std::vector<std::pair<std::future<DiscoveredJob>, bool>> searches;
  for (const auto& [job, sockets] : agent::status::find_discovery_sockets(wanted.id)) {
    // The name of a socket ends with the id of its allocation.
    if (wanted.is_id_slurms && !sockets.begin()->ends_with("_slurm" + wanted.id)) continue;
    searches.emplace_back(std::async(std::launch::async, reach_job, sockets, timeout),
                          std::ranges::any_of(sockets, may_be_from_here));
  }
  std::map<std::string, DiscoveredJob> jobs;
  bool any_unresponsive = false;
  bool any_unresponsive_here = false;
  for (auto& [search, may_have_begun_here] : searches) {
    DiscoveredJob found = search.get();
    any_unresponsive |= !found.client;
    any_unresponsive_here |= !found.client && may_have_begun_here;
    if (!found.client) continue;
    const std::string id = found.client->job_id();
    if (wanted.port && !found.client->listens_on(*wanted.port)) continue;
    if (wanted.key && wanted.key != found.key) continue;
    jobs.try_emplace(id, std::move(found));
  }
  // A job that is pausing may be the one that was meant.
  const bool may_mean_other = any_unresponsive && wanted.id.empty() && !wanted.port && !wanted.key;
  if (jobs.size() == 1 && !may_mean_other) return *jobs.begin()->second.client;
  if (jobs.empty()) {
    throw NoJobHere(
        fmt::format("no job of yours{} {} on this machine\n"
                    "  Ask on another of its nodes, or give --hosts and --key-file.",
                    wanted.id.empty() ? "" : " with the id " + wanted.id,
                    any_unresponsive ? "answers" : "is running"));
  }

  const auto began_here = [&](const auto& entry) { return entry.second.folder == here; };
  if (std::ranges::count_if(jobs, began_here) == 1 && !any_unresponsive_here) {
    return *std::ranges::find_if(jobs, began_here)->second.client;
  }
  std::string list;
  for (const auto& [id, found] : jobs) {
    list += fmt::format("\n  {}  in {}", found.client->summary(), found.folder);
  }
  if (any_unresponsive) list += "\n  and at least one that does not answer now";
  throw Error(
      fmt::format("you have several jobs on this machine; choose one with --job ID{}", list));
}

// With --local-nodes they are HOST-0, HOST-1 and so on. Hosts may have such names too, but those
// are not on one machine.
std::vector<NodeId> live_nodes_of(const std::string& host, const StatusReply& job) {
  const std::vector<NodeEndpoint>& nodes = job.job_info.value().nodes;
  const auto is_numbered = [&](const NodeEndpoint& node) {
    return node.name.starts_with(host + '-') &&
           node.name.find_first_not_of("0123456789", host.size() + 1) == node.name.npos;
  };
  std::vector<NodeId> found;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeEndpoint& node = nodes[index];
    const auto is_sibling = [&](const NodeEndpoint& other) {
      return is_numbered(other) && other.name != node.name &&
             launch::same_machine({node.name, node.address()}, {other.name, other.address()});
    };
    const bool is_there =
        node.name == host || (is_numbered(node) && std::ranges::any_of(nodes, is_sibling));
    if (is_there && !job.snapshot.lists_as_evicted(index)) found.push_back(node_at(index));
  }
  return found;
}

std::string in_hex(JobId job) { return fmt::format("{:016x}", static_cast<std::uint64_t>(job)); }

}  // namespace tocsin::tools::status
