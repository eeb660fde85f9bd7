#include "tools/report/report_data.hpp"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "agent/agent.hpp"
#include "agent/waits/slow_host.hpp"
#include "tools/report/clocks.hpp"
#include "tools/report/incidents.hpp"

namespace tocsin::tools::report {
namespace {

using Json = nlohmann::json;
using Kind = LogLine::Kind;

// These keep the page to a few megabytes, whatever happened.
constexpr std::size_t arrivals_max = 400'000;
constexpr std::size_t checkpoint_marks_max = 400;
constexpr std::size_t plain_revokes_max = 20;
constexpr std::size_t waits_max = 20;

// To the microsecond.
double milliseconds(Time span) { return std::round(static_cast<double>(span) / 1e3) / 1e3; }

class ReportBuilder {
 public:
  explicit ReportBuilder(const Logs& logs) : logs_(logs), start_(logs.lines.front().time) {}

  [[nodiscard]] Json to_json(const JobTimeline& timeline);

 private:
  [[nodiscard]] Json when(std::optional<Time> time) const {
    return time ? Json(milliseconds(*time - start_)) : Json();
  }
  void describe_nodes(Json& data) const;
  [[nodiscard]] Json checkpoints() const;
  [[nodiscard]] Json waits() const;
  [[nodiscard]] Json slow_nodes() const;
  [[nodiscard]] Json spread(const Arrivals& arrivals);
  [[nodiscard]] Json describe(const Incident& incident);

  const Logs& logs_;
  Time start_;
  std::size_t arrivals_written_ = 0;
  Time accounted_until_ = 0;
};

void ReportBuilder::describe_nodes(Json& data) const {
  std::vector<Json> nodes;
  std::int64_t dropped = 0;
  const auto include = [&](std::size_t count) { nodes.resize(std::max(nodes.size(), count)); };
  for (const LogLine& line : logs_.lines) {
    if (line.resumes) {
      nodes.clear();
      for (const char* key : {"end", "accounts"}) data.erase(key);
    }
    include(line.node + 1);
    Json& node = nodes[line.node];
    node["logged"] = true;
    if (line.kind == Kind::agent_start) {
      node["name"] = line.name;
      data["ranks"] = line.size;
      include(line.number);
    } else if (line.kind == Kind::agent_end) {
      node["ended"] = true;
      // A node that was fenced off, or that left, does not know how the job ended.
      const bool own_end = line.number == agent::fenced_status ||
                           line.cause.find("has left the job") != std::string::npos;
      if (!own_end || !data.contains("end") || data["end"]["own"].get<bool>()) {
        data["end"] = {{"status", line.number}, {"cause", line.cause}, {"own", own_end}};
      }
    } else if (line.kind == Kind::eviction) {
      include(line.number + 1);
      nodes[line.number].emplace("evicted", when(line.time));
    } else if (line.kind == Kind::exclusion) {
      node["excluded"] = {{"at", when(line.time)}, {"cause", line.cause}};
    } else if (line.kind == Kind::accounts) {
      data["accounts"] = {{"goodput", line.goodput}, {"text", line.cause}};
    } else if (line.kind == Kind::dropped) {
      dropped += line.number;
    }
  }
  data["nodes"] = nodes;
  data["dropped"] = dropped;
}

Json ReportBuilder::checkpoints() const {
  Json json{{"marks", Json::array()}, {"troubles", Json::array()}, {"count", 0}};
  const Time spacing = (logs_.lines.back().time - start_) / Time{checkpoint_marks_max};
  Time next_mark = 0;
  for (const LogLine& line : logs_.lines) {
    if (line.kind != Kind::checkpoint) continue;
    if (line.name == "failed" || line.name == "bad_copy") {
      json["troubles"].push_back(
          {{"at", when(line.time)}, {"version", line.number}, {"cause", line.cause}});
    }
    if (line.cost_us > 0) json["cost"] = json.value("cost", 0.0) + line.cost_us / 1000;
    if (line.name == "on_disk" || line.name == "in_memory") json[line.name] = line.number;
    if (line.name != "in_memory") continue;
    json["count"] = json["count"].get<int>() + 1;
    if (line.time < next_mark) continue;
    json["marks"].push_back(when(line.time));
    next_mark = line.time + spacing;
  }
  return json;
}

// Waits for the same thing are listed together, in order of the first.
Json ReportBuilder::waits() const {
  struct Group {
    const LogLine* first = nullptr;
    std::set<std::uint32_t> nodes;
  };
  std::vector<Group> groups;
  std::size_t left_out = 0;
  for (const LogLine& line : logs_.lines) {
    if (line.kind != Kind::wait) continue;
    const auto group = std::ranges::find_if(
        groups, [&](const Group& each) { return each.first->cause == line.cause; });
    if (group != groups.end()) {
      group->nodes.insert(line.node);
    } else if (groups.size() < waits_max) {
      groups.push_back({&line, {line.node}});
    } else {
      ++left_out;
    }
  }
  Json json{{"groups", Json::array()}, {"leftOut", left_out}};
  for (const auto& [first, nodes] : groups) {
    json["groups"].push_back({{"at", when(first->time)}, {"what", first->cause}, {"nodes", nodes}});
  }
  return json;
}

// For how long each node was the one that the others waited for.
Json ReportBuilder::slow_nodes() const {
  struct Period {
    agent::BusyPercents percents;
    double seconds = 0;
  };
  std::map<std::array<std::int64_t, 3>, Period> periods;  // By job, attempt and number.
  std::int64_t job = 0;
  for (const LogLine& line : logs_.lines) {
    job += line.resumes ? 1 : 0;
    if (line.kind != Kind::busy) continue;
    Period& period = periods[{job, line.number, line.period}];
    period.percents[node_at(line.node)] = line.percent;
    period.seconds = line.seconds;
  }
  std::map<NodeId, double> seconds;
  for (const auto& [key, period] : periods) {
    if (const auto slow = agent::find_slow_host(period.percents))
      seconds[slow->host] += period.seconds;
  }
  Json json = Json::array();
  for (const auto& [node, sum] : seconds)
    json.push_back({{"node", index_of(node)}, {"length", 1000 * sum}});
  return json;
}

// For each node, its delay after the first arrival.
Json ReportBuilder::spread(const Arrivals& arrivals) {
  if (arrivals.empty()) return {};
  const auto [first, last] =
      std::ranges::minmax_element(arrivals, {}, &Arrivals::value_type::second);
  Json json{
      {"first", when(first->second)}, {"last", when(last->second)}, {"count", arrivals.size()}};
  arrivals_written_ += arrivals.size();
  if (arrivals_written_ > arrivals_max) return json;
  for (const auto& [node, time] : arrivals) {
    json["delays"].push_back({node, milliseconds(time - first->second)});
  }
  return json;
}

Json ReportBuilder::describe(const Incident& incident) {
  Json json{{"began", when(incident.began)},
            {"faults", Json::array()},
            {"revoke", spread(incident.first_revoke)},
            {"revokes", incident.revokes},
            {"shrunk", when(incident.shrunk)},
            {"restarted", when(incident.restarted)},
            {"running", when(incident.running_again())}};
  std::optional<Time> all_notified;
  for (const Fault& fault : incident.faults) {
    json["faults"].push_back({{"wholeNode", fault.whole_node},
                              {"node", fault.node},
                              {"ranks", fault.ranks},
                              {"cause", fault.cause},
                              {"began", when(fault.began)},
                              {"declared", when(fault.declared)}});
    for (const auto& [node, time] : fault.notified)
      all_notified = std::max(all_notified, std::optional(time));
  }
  json["allTold"] = when(all_notified);
  if (!incident.faults.empty()) json["notice"] = spread(incident.faults.front().notified);
  if (const std::optional<LogLine>& repair = incident.repair) {
    json["repair"] = {
        {"at", when(repair->time)}, {"size", repair->size}, {"newNodes", repair->new_nodes}};
  }
  if (const std::optional<LogLine>& restore = incident.restore) {
    json["restore"] = {{"at", when(restore->time)}, {"version", restore->number}};
  }

  // No moment is counted twice, though incidents may overlap.
  if (const std::optional<Time> running = incident.running_again()) {
    const Time stopped = std::max(incident.began, accounted_until_);
    const Time saved = std::max(incident.saved.value_or(stopped), accounted_until_);
    json["stoppedFor"] = milliseconds(std::max<Time>(*running - stopped, 0));
    json["redone"] = milliseconds(std::max<Time>(stopped - saved, 0));
    accounted_until_ = *running;
  }
  return json;
}

Json ReportBuilder::to_json(const JobTimeline& timeline) {
  Json data{{"start", start_ / 1'000'000},    {"duration", when(logs_.lines.back().time)},
            {"checkpoints", checkpoints()},   {"waits", waits()},
            {"incidents", Json::array()},     {"pauses", Json::array()},
            {"unreadable", logs_.unreadable}, {"earlierRuns", logs_.had_earlier_runs}};
  describe_nodes(data);
  data["slow"] = slow_nodes();
  std::size_t plain_revokes = 0;
  for (const Incident& incident : timeline.incidents) {
    if (incident.faults.empty() && ++plain_revokes > plain_revokes_max) continue;
    data["incidents"].push_back(describe(incident));
  }
  data["revokesLeftOut"] = std::max(plain_revokes, plain_revokes_max) - plain_revokes_max;
  data["gaps"] = Json::array();
  for (const auto& [began, ended, saved] : timeline.gaps) {
    data["gaps"].push_back(
        {{"began", when(began)},
         {"ended", when(ended)},
         {"redone", milliseconds(std::max<Time>(began - saved.value_or(began), 0))}});
  }
  for (const Pause& pause : timeline.pauses) {
    data["pauses"].push_back(
        {{"node", pause.node}, {"began", when(pause.began)}, {"ended", when(pause.ended)}});
  }
  return data;
}

}  // namespace

std::string make_report_data(Logs logs) {
  JobTimeline timeline = find_incidents(logs.lines);
  std::string_view clocks = timeline.clocks_disagree ? "disagree" : "trusted";
  if (timeline.clocks_disagree && align_clocks(logs.lines)) {
    timeline = find_incidents(logs.lines);
    clocks = "aligned";
  }
  Json data = ReportBuilder(logs).to_json(timeline);
  data["clocks"] = clocks;
  return data.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace tocsin::tools::report
