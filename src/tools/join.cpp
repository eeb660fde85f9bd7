#include "tools/join.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>

#include "base/error.hpp"
#include "launch/hosts.hpp"
#include "launch/remote/join_socket.hpp"
#include "tools/status/job_choice.hpp"

namespace tocsin::tools {
namespace {

constexpr int poll_milliseconds = 100;

constexpr std::string_view help = R"(Usage: tocsin join HOST [FLAGS]

Brings a host into a job that mpiexec has started through ssh or Slurm, and waits until it has
joined. It may be one that the job has lost, or a new one. Run this where that mpiexec runs.

{}
Examples:
  tocsin join h17
      After h17 has been rebooted.
)";

// Returns the host's first new node.
std::size_t bring_in(status::StatusClient& client, const std::string& host) {
  // All nodes of a host hang on one login, which the launcher would end. But if they
  // have fallen silent with the checkpoint, the job keeps them until their host joins again.
  const std::vector<NodeId> old_nodes = status::live_nodes_of(host, client.latest());
  const auto is_silent = [&](NodeId node) {
    const auto& snapshot = client.latest().snapshot;
    return std::ranges::count(snapshot.suspects, node) > 0 && !snapshot.waits.empty();
  };
  if (!std::ranges::all_of(old_nodes, is_silent)) {
    const std::size_t node = index_of(old_nodes.front());
    const bool has_several = client.latest().job_info.value().nodes[node].name != host;
    throw Error(fmt::format(
        "{} is in the job already, as node {}{}", host, node,
        has_several ? "\n  If it has lost other nodes, first run `tocsin drain " + host + "`."
                    : ""));
  }
  const Descriptor launcher = launch::connect_to_launcher(client.latest().snapshot.job);
  if (!launcher) {
    throw Error(
        "no mpiexec on this machine has started that job through ssh or Slurm\n"
        "  Run this where it runs. If the hosts were started one by one, run the job's command "
        "on " +
        host + ", with --join.");
  }
  launch::send_text(launcher.get(), host);
  for (pollfd answer{.fd = launcher.get(), .events = POLLIN};
       ::poll(&answer, 1, poll_milliseconds) <= 0;) {
    std::ignore = client.renew();
    for (const NodeId node : status::live_nodes_of(host, client.latest())) {
      if (std::ranges::count(old_nodes, node) == 0) return index_of(node);
    }
  }
  const std::string reason = launch::receive_text(launcher.get());
  throw Error(reason.empty() ? "the job's mpiexec has ended" : reason);
}

}  // namespace

int run_join(launch::Words words) {
  status::JobChoice choice;
  bool wants_help = false;
  const std::vector<launch::Flag> flags = status::with_flags_for(
      choice, {{{"--help", "-h"}, {}, "Show this", [&](launch::Words) { wants_help = true; }}});
  const launch::Words rest = launch::parse_flags(flags, words);
  const bool has_one_word = !rest.empty() && launch::parse_flags(flags, rest.subspan(1)).empty();
  if (wants_help) {
    fmt::print(help, launch::describe_flags(flags));
    return EXIT_SUCCESS;
  }
  if (!has_one_word) throw Error("name one host to bring in");
  const std::vector<std::string> hosts = launch::parse_hosts(rest.front());
  status::StatusClient client = status::find_job(choice, "join", words);
  for (const std::string& host : hosts)
    fmt::print("{} has joined as node {}.\n", host, bring_in(client, host));
  return EXIT_SUCCESS;
}

}  // namespace tocsin::tools
