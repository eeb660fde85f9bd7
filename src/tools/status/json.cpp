// The status for scripts. docs/observing.md lists the keys; add to them, and rename none.
#include <nlohmann/json.hpp>

#include "tools/status/job_status.hpp"

namespace tocsin::tools::status {
namespace {

using Json = nlohmann::ordered_json;

Json rank_of(const ProcessActivity& member) { return member.rank ? Json(*member.rank) : Json(); }

Json describe(const store::Confirmation& checkpoint) {
  if (!checkpoint.version) return {};
  return {{"version", checkpoint.version.label}, {"time_ns", checkpoint.heard}};
}

Json describe(const CanLose& can_lose) {
  Json json{{"hosts", can_lose.hosts},
            {"hosts_in_a_row", can_lose.hosts_in_a_row},
            {"racks", Json::array()},
            {"exposed_racks", Json::array()}};
  for (const auto& [name, is_safe] : can_lose.racks)
    json[is_safe ? "racks" : "exposed_racks"].push_back(name);
  return json;
}

Json describe(const WaitForAnalysis& wait_for) {
  constexpr std::array kinds{"other", "send", "receive", "collective"};
  constexpr std::array activity_names{"running", "waiting", "finalizing", "stopped",
                                      "out_of_reach"};
  Json json{{"ranks", Json::array()}, {"for", Json::array()}, {"circle", Json::array()}};
  for (const ProcessActivity& member : wait_for.waiting) {
    json["ranks"].push_back({{"rank", rank_of(member)},
                             {"in", kinds.at(static_cast<std::size_t>(member.wait.kind))},
                             {"milliseconds", member.wait.milliseconds}});
  }
  for (const ProcessActivity& member : wait_for.awaited) {
    json["for"].push_back(
        {{"rank", rank_of(member)},
         {"node", index_of(member.id.node)},
         {"pid", member.pid != 0 ? Json(member.pid) : Json()},
         {"state", activity_names.at(static_cast<std::size_t>(member.activity))}});
  }
  for (const ProcessActivity& member : wait_for.cycle) json["circle"].push_back(rank_of(member));
  return json;
}

}  // namespace

std::string as_json(const JobStatus& status) {
  Json json{{"job", status.job},
            {"command", status.command},
            {"time_ns", status.time_ns},
            {"seconds_running", status.seconds_running},
            {"restarts", status.restarts},
            {"revokes", status.revokes},
            {"rank_count", status.rank_count},
            {"live_processes", status.live_processes},
            {"dead_ranks", Json::array()},
            {"deaths", Json::array()},
            {"checkpoint",
             {{"in_memory", describe(status.in_memory)},
              {"on_disk", describe(status.on_disk)},
              {"bytes",
               {{"memory", status.footprint.in_memory},
                {"spilled", status.footprint.spilled},
                {"folder", status.footprint.in_folder}}},
              {"can_lose", status.can_lose ? describe(*status.can_lose) : Json()}}},
            {"waiting", status.wait_for ? describe(*status.wait_for) : Json()},
            {"waits", Json::array()},
            {"nodes", Json::array()}};
  if (const auto& lost = status.time_lost) {
    json["rollbacks"] = lost->rollbacks;
    json["resumes"] = lost->resumes;
    json["seconds_lost"] = status.seconds_lost_to_rollbacks();
    json["goodput"] = lost->goodput();
    json["lost_to"] = {{"checkpoints", lost->share(lost->checkpoints)},
                       {"redone", lost->share(lost->redone)},
                       {"restoring", lost->share(lost->restoring)},
                       {"slow_node", lost->share(lost->slow_host)},
                       {"watching", lost->share(lost->watching)}};
    if (lost->watched_folder.first > 0) json["watched_folder"] = lost->watched_folder.second;
  }
  if (const auto& slow = status.slow_host) {
    json["slow_node"] = {{"node", index_of(slow->host)},
                         {"busy_percent", slow->busy_percent},
                         {"others_busy_percent", slow->others_busy_percent}};
  }
  for (const auto& [node, wait] : status.waits) {
    json["waits"].push_back(
        {{"node", node}, {"for", wait.kind}, {"what", wait.what}, {"seconds", wait.seconds}});
  }
  for (const auto& [rank, dead] : status.dead) {
    json["dead_ranks"].push_back(rank);
    json["deaths"].push_back({{"rank", rank},
                              {"node", dead.node},
                              {"cause", dead.cause},
                              {"time_ns", dead.time_ns != 0 ? Json(dead.time_ns) : Json()},
                              {"replaced", dead.replaced}});
  }
  for (std::size_t index = 0; index < status.nodes.size(); ++index) {
    const NodeStatus& node = status.nodes[index];
    json["nodes"].push_back({{"index", index},
                             {"name", node.name},
                             {"rack", node.rack.empty() ? Json() : Json(node.rack)},
                             {"state", health_names[static_cast<std::size_t>(node.health)]},
                             {"why", node.why},
                             {"ranks", node.ranks}});
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace tocsin::tools::status
