#include "tools/control.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <thread>

#include "tools/status/job_choice.hpp"

namespace tocsin::tools {
namespace {

using agent::status::Command;
using agent::status::CommandResult;
using status::Reachability;
using status::StatusClient;

constexpr Duration poll_interval = 50ms;
constexpr Duration exit_patience = 30s;

constexpr std::string_view checkpoint_help = R"(Usage: tocsin checkpoint [--stop] [FLAGS]

Has a job that runs with --protect take a checkpoint now, and waits until that is confirmed.

{}
Examples:
  tocsin checkpoint --stop
      Saves your job on this machine and ends it. Its own command, run again, goes on from there.
)";

constexpr std::string_view drain_help = R"(Usage: tocsin drain NODE [FLAGS]

Moves the ranks of a job that runs with --protect off one node, and waits until that node has left.
No work is lost, unless the job can take no checkpoint for 30 s. NODE is its index or its name, as
`tocsin status` shows them. Given a host's name, all nodes of that host leave.

{}
Examples:
  tocsin drain h17 --hosts 'h[0-511]' --key-file ~/job.key
      From any machine, before h17 is taken down.
)";

// A node that has joined since the last rollback takes no checkpoints, so it cannot begin one.
void turn_to_oldest_node(StatusClient& client, const Command& goodbye) {
  StatusClient oldest = client;
  if (oldest.renew() != Reachability::answered ||
      oldest.latest().snapshot.node >= client.latest().snapshot.node)
    return;
  std::ignore = client.order(goodbye);
  client = std::move(oldest);
}

// Gives the order, and returns its outcome. Throws Error unless the job says that it succeeded.
std::string carry_out(StatusClient& client, Command command) {
  std::random_device random;
  command.client = std::uniform_int_distribution<std::uint64_t>()(random);
  const Command goodbye{.kind = Command::Kind::goodbye, .client = command.client};
  for (;; std::this_thread::sleep_for(poll_interval)) {
    // The node that is asked stays until it has told the outcome, so keep to it while it answers.
    const std::optional<CommandResult> result = client.order(command);
    if (!result) {
      const Reachability reachability = client.renew();
      if (reachability == Reachability::answered || reachability == Reachability::frozen) continue;
      throw Error(
          "contact with the job was lost, so the outcome is unknown\n"
          "  The job's own output and exit status tell.");
    }
    if (result->ticket) command.ticket = result->ticket;
    if (result->failure.empty() && result->outcome.empty()) {
      if (!command.ticket) turn_to_oldest_node(client, goodbye);
      continue;
    }
    std::ignore = client.order(goodbye);
    if (!result->failure.empty()) throw Error(result->failure);
    // The user may copy the job's files next, and its nodes have yet to make their last marks.
    if (result->outcome == CommandResult::has_stopped) client.await_exit(exit_patience);
    return result->outcome;
  }
}

std::vector<NodeId> find_nodes(const agent::status::StatusReply& job, const std::string& word) {
  const std::vector<agent::status::NodeEndpoint>& nodes = job.job_info->nodes;
  std::vector<NodeId> live = status::live_nodes_of(word, job);
  if (live.size() > 1 && live.size() == nodes.size())
    throw Error("that host has all of the job's nodes, so their ranks have nowhere to go");
  if (!live.empty()) return live;
  const auto gone = std::ranges::find(nodes, word, &agent::status::NodeEndpoint::name);
  if (gone != nodes.end()) return {node_at(gone - nodes.begin())};
  return {node_at(launch::parse_number(word, 0, static_cast<std::uint32_t>(nodes.size() - 1)))};
}

}  // namespace

int run_checkpoint(launch::Words words) {
  status::JobChoice choice;
  bool stops = false;
  bool wants_help = false;
  const std::vector<launch::Flag> flags = status::with_flags_for(
      choice, {{{"--stop"},
                {},
                "Then end the job with status 85; it needs a --checkpoint-dir",
                [&](launch::Words) { stops = true; }},
               {{"--help", "-h"}, {}, "Show this", [&](launch::Words) { wants_help = true; }}});
  if (const launch::Words rest = launch::parse_flags(flags, words); !rest.empty())
    throw Error(fmt::format("`{}` is not a flag", rest.front()));
  if (wants_help) {
    fmt::print(checkpoint_help, launch::describe_flags(flags));
    return EXIT_SUCCESS;
  }

  StatusClient client = status::find_job(choice, "checkpoint", words);
  fmt::print("{}\n", carry_out(client, {stops ? Command::Kind::stop : Command::Kind::checkpoint}));
  return EXIT_SUCCESS;
}

int run_drain(launch::Words words) {
  status::JobChoice choice;
  bool wants_help = false;
  const std::vector<launch::Flag> flags = status::with_flags_for(
      choice, {{{"--help", "-h"}, {}, "Show this", [&](launch::Words) { wants_help = true; }}});
  const launch::Words rest = launch::parse_flags(flags, words);
  const bool has_one_node = !rest.empty() && launch::parse_flags(flags, rest.subspan(1)).empty();
  if (wants_help) {
    fmt::print(drain_help, launch::describe_flags(flags));
    return EXIT_SUCCESS;
  }
  if (!has_one_node) throw Error("name one node to drain\n  `tocsin status` lists them.");

  StatusClient client = status::find_job(choice, "drain", words);
  std::string outcome;
  for (const NodeId node : find_nodes(client.latest(), rest.front())) {
    outcome = carry_out(client, {Command::Kind::drain, node});
    if (outcome != CommandResult::has_left) break;  // The job is over.
  }
  fmt::print("{}\n", outcome);
  return EXIT_SUCCESS;
}

}  // namespace tocsin::tools
