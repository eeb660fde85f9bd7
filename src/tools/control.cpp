#include "tools/control.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "tools/status/job_choice.hpp"

namespace tocsin::tools {
namespace {

using agent::status::Command;
using agent::status::CommandResult;
using agent::status::NodeSnapshot;
using status::Reachability;
using status::StatusClient;

constexpr Duration poll_interval = 50ms;

constexpr std::string_view checkpoint_help = R"(Usage: tocsin checkpoint [--stop] [FLAGS]

Has a job that runs with --protect take a checkpoint now, and waits until that is confirmed.

{}
Examples:
  tocsin checkpoint --stop
      Saves your job on this machine and ends it. Its own command, run again, goes on from there.
)";

constexpr std::string_view drain_help = R"(Usage: tocsin drain NODE [FLAGS]

Moves the ranks of a job that runs with --protect off one node, with no work lost, and waits until
that node has left. NODE is its index or its name, as `tocsin status` shows them.

{}
Examples:
  tocsin drain h17 --hosts 'h[0-511]' --key-file ~/job.key
      From any machine, before h17 is taken down.
)";

// Returns false if the job ends first.
bool await(StatusClient& client, const std::function<bool(const NodeSnapshot&)>& condition) {
  while (!condition(client.latest().snapshot)) {
    std::this_thread::sleep_for(poll_interval);
    const Reachability reachability = client.renew();
    if (reachability != Reachability::answered && reachability != Reachability::frozen)
      return false;
  }
  return true;
}

CommandResult order(StatusClient& client, const Command& command) {
  std::optional<CommandResult> result;
  const bool is_taken = await(client, [&](const NodeSnapshot&) {
    result = client.order(command);
    return result && !result->must_retry;
  });
  if (!is_taken) throw Error("the job has ended");
  if (!result->refusal.empty()) throw Error(result->refusal);
  return *result;
}

NodeId find_node(const agent::status::StatusReply& job, const std::string& word) {
  const std::vector<agent::status::NodeEndpoint>& nodes = job.job_info->nodes;
  const auto named = std::ranges::find(nodes, word, &agent::status::NodeEndpoint::name);
  if (named != nodes.end()) return node_at(named - nodes.begin());
  return node_at(launch::parse_number(word, 0, static_cast<std::uint32_t>(nodes.size() - 1)));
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

  StatusClient client = status::find_job(choice);
  const CommandResult asked =
      order(client, {stops ? Command::Kind::stop : Command::Kind::checkpoint});
  store::Version newest;
  const bool is_running = await(client, [&](const NodeSnapshot& snapshot) {
    newest = (asked.goes_to_disk ? snapshot.on_disk : snapshot.in_memory).version;
    return !stops && newest.stamp >= asked.stamp;
  });
  if (stops) {
    fmt::print("The job has stopped.\n");
  } else if (is_running) {
    fmt::print("Checkpoint {} is {}.\n", newest.label,
               asked.goes_to_disk ? "on disk" : "in memory");
  } else {
    throw Error("the job ended before that checkpoint was confirmed");
  }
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

  StatusClient client = status::find_job(choice);
  const NodeId node = find_node(client.latest(), rest.front());
  const auto has_left = [node](const NodeSnapshot& snapshot) {
    return snapshot.lists_as_evicted(index_of(node));
  };
  const agent::status::StatusReply& job = client.latest();
  if (!has_left(job.snapshot) && job.snapshot.evictions.size() + 1 == job.job_info->nodes.size())
    throw Error("that is the job's last node, so its ranks have nowhere to go");
  order(client, {Command::Kind::drain, node});
  fmt::print("{}\n", await(client, has_left) ? "The node has left." : "The job has ended.");
  return EXIT_SUCCESS;
}

}  // namespace tocsin::tools
