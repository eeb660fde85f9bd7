#include "tools/report/logs.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>
#include <utility>

#include "base/error.hpp"
#include "launch/hosts.hpp"

namespace tocsin::tools::report {
namespace {

using Json = nlohmann::json;
using Kind = LogLine::Kind;

// The value of the key `event`, for each Kind in order.
constexpr auto event_names = std::to_array<std::string_view>(
    {"agent_start", "agent_end", "start", "death", "death_notice", "eviction", "exclusion",
     "revoke", "agreement", "repair", "restart", "checkpoint", "suspicion", "suspicion_cleared",
     "wait", "busy", "accounts", "dropped"});
static_assert(event_names.size() == static_cast<std::size_t>(Kind::dropped) + 1);

std::optional<Kind> kind_of(const std::string& event, const std::string& cause) {
  if (event == "agreement" && cause != "shrink") return std::nullopt;
  if (event == "start" && cause != "launched") return std::nullopt;
  if (event == "rollback") return Kind::restart;
  const auto* const found = std::ranges::find(event_names, event);
  if (found == event_names.end()) return std::nullopt;
  return static_cast<Kind>(found - event_names.begin());
}

// These numbers size tables and are used in arithmetic, so they must be bounded.
bool is_in_range(const LogLine& line) {
  constexpr Time time_max = Time{1} << 62;  // In the year 2116.
  const bool is_about_nodes = line.kind == Kind::agent_start || line.kind == Kind::eviction;
  const std::int64_t number_max = is_about_nodes ? launch::node_count_max : INT32_MAX;
  return line.time > 0 && line.time < time_max && line.node <= launch::node_count_max &&
         (line.kind == Kind::checkpoint || (line.number >= 0 && line.number <= number_max));
}

// Empty for a kind that the report does not use. Throws if the text is not an event.
std::optional<LogLine> parse(const std::string& text) {
  const Json json = Json::parse(text);
  LogLine line{
      .time = json.at("time_ns"), .node = json.at("node"), .cause = json.value("cause", "")};
  const std::optional<Kind> kind = kind_of(json.at("event"), line.cause);
  if (!kind) return std::nullopt;
  line.kind = *kind;
  for (const char* key : {"process", "name", "state"}) {
    line.name = json.value(key, line.name);
  }
  if (json.contains("group")) {
    line.name = fmt::format("{}/{}/{}", json.value("group", 0U), json.value("epoch", 0U),
                            json.value("sequence", std::uint64_t{0}));
  }
  for (const char* key : {"subject", "version", "status", "attempt", "node_count", "count"}) {
    line.number = json.value(key, line.number);
  }
  line.size = json.value("rank_count", json.value("size", 0));
  line.cost_us = json.value("cost_us", 0.0);
  if (line.kind == Kind::accounts)
    line.goodput = json.value("useful_us", 0.0) / std::max(json.value("microseconds", 0.0), 1.0);
  if (line.kind == Kind::busy) {
    json.at("period").get_to(line.period);
    json.at("seconds").get_to(line.seconds);
    json.at("percent").get_to(line.percent);
  }
  if (json.contains("rank")) line.ranks = {json["rank"].get<std::uint32_t>()};
  if (json.contains("ranks") && json["ranks"].is_array()) json["ranks"].get_to(line.ranks);
  if (json.contains("new_nodes")) json["new_nodes"].get_to(line.new_nodes);

  if (!is_in_range(line)) throw Error("out of range");
  return line;
}

void read_log(const std::string& path, Logs& logs) {
  std::ifstream file(path);
  if (!file) throw_system_error("open " + path);
  for (std::string text; std::getline(file, text);) {
    // A long run has millions of these, and the report does not use them.
    if (text.empty() || text.find(R"("cause":"agree")") != std::string::npos) continue;
    // A node that lost power leaves half a line, to which another's may have been appended.
    const std::size_t last_start = text.rfind(R"({"time_ns":)");
    if (last_start != 0 && last_start != std::string::npos) {
      ++logs.unreadable;
      text.erase(0, last_start);
    }
    try {
      if (std::optional<LogLine> line = parse(text)) logs.lines.push_back(std::move(*line));
    } catch (const std::exception&) {
      ++logs.unreadable;
    }
  }
}

// A log may be appended to, job after job. A node starts once in each. A job that restores a
// checkpoint before it takes one carries on a run. One that does neither may have been refused.
void keep_last_run(Logs& logs) {
  std::map<std::uint32_t, Time> starts;
  Time last_run = 0;
  Time this_job = 0;
  bool is_judged = false;
  for (LogLine& line : logs.lines) {
    if (line.kind == Kind::checkpoint && (line.name == "restored" || line.name == "in_memory") &&
        !std::exchange(is_judged, true) && line.name != "restored")
      last_run = this_job;
    if (line.kind != Kind::agent_start) continue;
    if (starts.contains(line.node) && starts[line.node] != line.time) {
      this_job = line.time;
      line.resumes = true;
      is_judged = false;
      starts.clear();
    }
    starts[line.node] = line.time;
  }
  if (!is_judged) last_run = this_job;
  logs.had_earlier_runs = last_run != 0;
  std::erase_if(logs.lines, [&](const LogLine& line) { return line.time < last_run; });
  logs.lines.front().resumes = false;
}

}  // namespace

Logs read_logs(launch::Words paths) {
  Logs logs;
  for (const std::string& path : paths) read_log(path, logs);
  if (logs.lines.empty()) {
    throw Error("there are no events in those files\n  `mpiexec --events FILE` writes them.");
  }
  std::ranges::stable_sort(logs.lines, {}, &LogLine::time);
  keep_last_run(logs);
  return logs;
}

}  // namespace tocsin::tools::report
