#include "tools/status/job_status.hpp"

#include <algorithm>
#include <set>

#include "protocol/checkpoints/tolerance.hpp"

namespace tocsin::tools::status {
namespace {

using Snapshots = std::vector<const NodeSnapshot*>;

void classify_nodes(const JobPoll& poll, const Snapshots& snapshots, const NodeSnapshot& newest,
                    std::vector<NodeStatus>& nodes) {
  std::set<NodeId> suspected;
  for (const NodeSnapshot* witness : snapshots) {
    if (witness->has_lease) suspected.insert(witness->suspects.begin(), witness->suspects.end());
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const auto set = [&node = nodes[index]](Health health, const char* why) {
      node.health = health;
      node.why = why;
    };
    const Response& response = poll.responses[index];
    if (response.reachability == Reachability::frozen) {
      set(Health::frozen, "its kernel answers, but its agent does not");
    } else if (suspected.contains(node_at(index))) {
      set(Health::suspected, response.reply ? "it answers here, but its neighbors do not hear it"
                                            : "its neighbors have stopped hearing from it");
    } else if (response.reachability == Reachability::silent) {
      set(Health::unreachable, "it does not answer here, though no node suspects it");
    } else if (!response.reply) {
      set(Health::unreachable, "its agent no longer listens on its port");
    } else if (!response.reply->snapshot.has_lease) {
      set(Health::suspected, "it cannot reach enough other nodes, so its lease has expired");
    }
  }
  for (const FailureEntry& exclusion : newest.exclusions) {
    if (exclusion.subject >= nodes.size()) continue;  // It joined after the list was fetched.
    NodeStatus& node = nodes.at(exclusion.subject);
    if (node.health == Health::healthy) node = {node.name, Health::excluded, exclusion.cause};
  }
  for (const FailureEntry& eviction : newest.evictions) {
    if (eviction.subject >= nodes.size()) continue;
    NodeStatus& node = nodes.at(eviction.subject);
    node = {node.name, Health::evicted, eviction.cause, eviction.time_ns};
  }
}

std::optional<CanLose> judge_checkpoint(const checkpoints::Layout& layout,
                                        const std::vector<NodeStatus>& nodes) {
  if (!layout.id || !layout.is_valid()) return std::nullopt;
  const checkpoints::Tolerance tolerance = checkpoints::tolerance_of(layout, [&](NodeId node) {
    return index_of(node) >= nodes.size() || nodes[index_of(node)].health != Health::evicted;
  });
  // Over several racks, the layout goes rack by rack, and not by the host list.
  std::set<std::string_view> racks;
  for (const NodeStatus& node : nodes) {
    if (node.health != Health::evicted) racks.insert(node.rack);
  }
  const std::size_t neighbours = racks.size() == 1 ? tolerance.neighbours : 0;
  CanLose can_lose{tolerance.machines, std::max(tolerance.machines, neighbours)};
  // A node that has joined since the layout was made holds nothing of it.
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index].rack.empty()) continue;
    bool& is_safe = can_lose.racks.try_emplace(nodes[index].rack, true).first->second;
    const std::optional<std::size_t> rack = layout.racks.of(node_at(index));
    if (index < layout.node_count && (!rack || tolerance.exposed_racks.contains(*rack)))
      is_safe = false;
  }
  return can_lose;
}

// The original process of each world rank.
std::vector<ProcessId> world_of(const NodeSnapshot& first) {
  std::vector<ProcessId> world;
  for (const board::RankBlock& block : first.placement) {
    for (std::uint32_t serial = 0; serial < block.count; ++serial) {
      world.push_back({block.node, first.attempt, serial});
    }
  }
  return world;
}

void find_dead_ranks(const std::vector<ProcessId>& world, const Snapshots& snapshots,
                     JobStatus& status) {
  for (const NodeSnapshot* snapshot : snapshots) {
    for (const std::uint32_t rank : snapshot->dead_ranks) {
      status.dead.try_emplace(rank, DeadRank{index_of(world.at(rank).node), "died"});
    }
  }
  for (std::uint32_t rank = 0; rank < world.size(); ++rank) {
    const std::size_t index = index_of(world[rank].node);
    const NodeStatus& node = status.nodes.at(index);
    if (node.health != Health::evicted) continue;
    status.dead.try_emplace(rank, DeadRank{index, "went with the node", node.evicted_ns});
  }
  for (const NodeSnapshot* snapshot : snapshots) {
    for (const FailureEntry& death : snapshot->deaths) {
      DeadRank& dead = status.dead[death.subject];
      if (death.time_ns < dead.time_ns) continue;
      dead = {index_of(snapshot->node), death.cause, death.time_ns};
    }
  }
}

std::vector<ProcessActivity> list_members(const std::vector<ProcessId>& world,
                                          const Snapshots& snapshots, const JobStatus& status) {
  std::vector<ProcessActivity> members;
  std::set<NodeId> heard;
  for (const NodeSnapshot* snapshot : snapshots) {
    heard.insert(snapshot->node);
    std::ranges::transform(snapshot->processes, std::back_inserter(members),
                           agent::status::activity_of);
  }
  for (std::uint32_t rank = 0; rank < world.size(); ++rank) {
    if (heard.contains(world[rank].node) || status.dead.contains(rank)) continue;
    members.push_back({.id = world[rank], .rank = rank, .activity = Activity::unreachable});
  }
  return members;
}

// A node that is still in an earlier attempt counts too: its wait may be what holds up the restart.
std::vector<NodeWait> list_waits(const JobPoll& poll, const std::vector<NodeStatus>& nodes) {
  std::vector<NodeWait> waits;
  for (std::uint32_t node = 0; node < nodes.size(); ++node) {
    const std::optional<StatusReply>& reply = poll.responses[node].reply;
    if (!reply || nodes[node].health == Health::evicted) continue;
    for (const LongWait& wait : reply->snapshot.waits) waits.push_back({node, wait});
  }
  std::ranges::stable_sort(waits, std::greater(),
                           [](const NodeWait& each) { return each.wait.seconds; });
  return waits;
}

}  // namespace

std::size_t JobStatus::count(Health health) const {
  return std::ranges::count(nodes, health, &NodeStatus::health);
}

JobStatus make_job_status(const JobPoll& poll, std::int64_t time_ns) {
  JobStatus status{.job = in_hex(poll.first.job),
                   .command = poll.job_info.command,
                   .rank_count = poll.job_info.rank_count,
                   .restarts = poll.first.attempt,
                   .time_lost = poll.first.time_lost,
                   .seconds_running = poll.first.seconds_running,
                   .time_ns = time_ns};
  for (const auto& place : poll.job_info.nodes) status.nodes.push_back({place.name});

  Snapshots snapshots;
  const NodeSnapshot* newest = &poll.first;
  for (const Response& response : poll.responses) {
    if (!response.reply) continue;
    snapshots.push_back(&response.reply->snapshot);
    if (snapshots.back()->view > newest->view) newest = snapshots.back();
  }
  // A partitioned node may not know of its own eviction. Its snapshot is ignored.
  std::erase_if(snapshots, [&](const NodeSnapshot* snapshot) {
    return snapshot->attempt != poll.first.attempt ||
           newest->lists_as_evicted(index_of(snapshot->node));
  });

  classify_nodes(poll, snapshots, *newest, status.nodes);
  for (const NodeSnapshot* snapshot : snapshots)
    status.nodes.at(index_of(snapshot->node)).rack = snapshot->rack;
  status.can_lose = judge_checkpoint(poll.first.checkpoint_layout, status.nodes);
  status.waits = list_waits(poll, status.nodes);
  const std::vector<ProcessId> world = world_of(poll.first);
  find_dead_ranks(world, snapshots, status);
  const std::vector<ProcessActivity> members = list_members(world, snapshots, status);
  status.live_processes = members.size();
  status.wait_for = analyze_wait_for_graph(members);
  for (const ProcessActivity& member : members) {
    if (!member.rank) continue;
    status.nodes.at(index_of(member.id.node)).ranks.push_back(*member.rank);
    const auto dead = status.dead.find(*member.rank);
    const bool stands_in = *member.rank >= world.size() || world[*member.rank] != member.id;
    if (dead != status.dead.end() && stands_in) dead->second.replaced = true;
  }

  agent::BusyPercents busy_percents;
  for (const NodeSnapshot* snapshot : snapshots) {
    if (status.time_lost && snapshot->time_lost) status.time_lost->merge(*snapshot->time_lost);
    if (snapshot->busy_percent) busy_percents[snapshot->node] = *snapshot->busy_percent;
    status.in_memory = std::max(status.in_memory, snapshot->in_memory);
    status.on_disk = std::max(status.on_disk, snapshot->on_disk);
    status.footprint.in_memory += snapshot->footprint.in_memory;
    status.footprint.spilled += snapshot->footprint.spilled;
    status.footprint.in_folder += snapshot->footprint.in_folder;
    status.revokes = std::max(status.revokes, snapshot->revokes);
    status.datagrams_sent += snapshot->datagrams_sent;
    status.datagrams_rejected += snapshot->datagrams_rejected;
    status.resends += snapshot->resends;
  }
  status.slow_host = agent::find_slow_host(busy_percents);
  return status;
}

}  // namespace tocsin::tools::status
