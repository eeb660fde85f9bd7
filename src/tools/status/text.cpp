// The status as text. Similar entries are grouped and every list is truncated, so that the text
// fits on a screen for a job of any size.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "agent/job/wording.hpp"
#include "store/wording.hpp"
#include "tools/status/job_status.hpp"

namespace tocsin::tools::status {
namespace {

constexpr std::size_t lines_max = 6;
constexpr std::size_t ranges_max = 5;
constexpr std::size_t names_max = 3;

using Lines = std::vector<std::string>;
using Numbers = std::vector<std::uint32_t>;

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string named(const JobStatus& status, const Numbers& nodes) {
  if (nodes.size() > names_max) return ranged("node", nodes);
  Lines names;
  for (const std::uint32_t node : nodes) names.push_back(status.nodes.at(node).name);
  return fmt::format("{} ({})", ranged("node", nodes), fmt::join(names, ", "));
}

std::string whole_seconds(std::int64_t seconds) {
  // Other machines' clocks may be arbitrarily wrong.
  seconds = std::clamp<std::int64_t>(seconds, 0, Duration::max() / 1s);
  if (seconds >= 60) return agent::in_words(std::chrono::seconds(seconds));
  return fmt::format("{}s", seconds);
}

std::string ago(const JobStatus& status, std::int64_t time_ns) {
  if (time_ns == 0) return {};
  return fmt::format(", {} ago",
                     whole_seconds((status.time_ns / 1000 - time_ns / 1000) / 1'000'000));
}

std::string section(std::string_view title, const std::string& headline, const Lines& lines = {}) {
  std::string text = fmt::format("{:<12}{}\n", title, headline);
  for (std::size_t index = 0; index < std::min(lines.size(), lines_max); ++index) {
    text += fmt::format("{:<14}{}\n", "", lines[index]);
  }
  if (lines.size() > lines_max) {
    text += fmt::format("{:<14}and {} more; --json lists all\n", "", lines.size() - lines_max);
  }
  return text;
}

std::string nodes_section(const JobStatus& status) {
  Lines counts;
  for (std::size_t health = 0; health < health_names.size(); ++health) {
    const std::size_t count = status.count(static_cast<Health>(health));
    if (count > 0) counts.push_back(fmt::format("{} {}", count, health_names[health]));
  }
  std::map<std::pair<Health, std::string>, Numbers> groups;
  for (std::uint32_t index = 0; index < status.nodes.size(); ++index) {
    const NodeStatus& node = status.nodes[index];
    if (node.health != Health::healthy) groups[{node.health, node.why}].push_back(index);
  }
  Lines lines;
  for (const auto& [state, nodes] : groups) {
    lines.push_back(fmt::format(
        "{}: {}: {}{}", health_names[static_cast<std::size_t>(state.first)], named(status, nodes),
        state.second, nodes.size() == 1 ? ago(status, status.nodes[nodes[0]].evicted_ns) : ""));
  }
  return section("Nodes", fmt::format("{}", fmt::join(counts, ", ")), lines);
}

std::string ranks_section(const JobStatus& status) {
  // The latest come first.
  std::map<std::tuple<std::int64_t, std::size_t, bool>, Numbers, std::greater<>> groups;
  std::size_t replaced = 0;
  for (const auto& [rank, dead] : status.dead) {
    groups[{dead.time_ns, dead.node, dead.replaced}].push_back(rank);
    replaced += dead.replaced ? 1 : 0;
  }
  Lines lines;
  for (const auto& [key, ranks] : groups) {
    const DeadRank& dead = status.dead.at(ranks.front());
    lines.push_back(fmt::format("{} on {} {}{}{}", ranged("rank", ranks),
                                status.nodes.at(dead.node).name, dead.cause,
                                ago(status, dead.time_ns), dead.replaced ? "; replaced" : ""));
  }
  return section("Ranks",
                 fmt::format("{} alive, {} dead{}", status.live_processes, status.dead.size(),
                             replaced > 0 ? fmt::format(" ({} replaced)", replaced) : ""),
                 lines);
}

std::string racks_named(Lines names) {
  const std::size_t total = names.size();
  names.resize(std::min(total, ranges_max));
  return fmt::format("rack{} {}", total == 1 ? "" : "s", agent::list_with_rest(names, total));
}

Lines can_lose_lines(const CanLose& can_lose) {
  Lines safe;
  Lines exposed;
  for (const auto& [name, is_safe] : can_lose.racks) (is_safe ? safe : exposed).push_back(name);
  std::string text =
      can_lose.hosts == 0 ? "can lose no host" : "can lose any " + counted(can_lose.hosts, "host");
  if (can_lose.hosts_in_a_row > can_lose.hosts)
    text += fmt::format(", or {} in a row of the host list", can_lose.hosts_in_a_row);
  if (!safe.empty())
    text += (safe.size() == 1 ? ", or " : ", or one of ") + racks_named(std::move(safe));
  if (exposed.empty()) return {text};
  return {text, "is not safe from the loss of " + racks_named(std::move(exposed))};
}

std::string checkpoint_section(const JobStatus& status) {
  Lines parts;
  for (const auto& [checkpoint, where] :
       {std::pair{status.in_memory, "in memory"}, std::pair{status.on_disk, "on disk"}}) {
    if (!checkpoint.version) continue;
    parts.push_back(fmt::format("{} {}{}", checkpoint.version.label, where,
                                ago(status, static_cast<std::int64_t>(checkpoint.heard))));
  }
  Lines details =
      status.in_memory.version && status.can_lose ? can_lose_lines(*status.can_lose) : Lines();
  if (const store::Footprint& bytes = status.footprint; bytes.spilled + bytes.in_folder > 0) {
    details.push_back(fmt::format("has {} in memory, {} spilled to disk, and {} in the folder",
                                  store::describe_size(bytes.in_memory),
                                  store::describe_size(bytes.spilled),
                                  store::describe_size(bytes.in_folder)));
  }
  return section("Checkpoint", parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, "; ")),
                 details);
}

std::string recoveries(const JobStatus& status) {
  if (!status.time_lost)
    return status.restarts > 0 ? ", " + counted(status.restarts, "restart") : "";
  const agent::status::TimeLost& lost = *status.time_lost;
  if (lost.rollbacks + lost.resumes == 0) return ", protected";
  return fmt::format(", protected; {:.1f} s lost to {}{}", status.seconds_lost_to_rollbacks(),
                     counted(lost.rollbacks, "rollback"),
                     lost.resumes > 0 ? " and " + counted(lost.resumes, "resume") : "");
}

std::string goodput_section(const JobStatus& status) {
  return status.time_lost ? section("Goodput", status.time_lost->in_words()) : "";
}

// A job whose ranks have been waiting for long gets a fuller account in `waiting_section`.
std::string slow_section(const JobStatus& status) {
  const auto& slow = status.slow_host;
  if (!slow || status.wait_for) return {};
  return section("Slow",
                 fmt::format("node {} ({}) is busy for {}% of the time, the others for {}%",
                             index_of(slow->host), status.nodes.at(index_of(slow->host)).name,
                             slow->busy_percent, slow->others_busy_percent));
}

// Empty if the runtime is waiting for nothing.
std::string stalled_section(const JobStatus& status) {
  if (status.waits.empty()) return {};
  std::map<std::string_view, Numbers> waiters;
  std::set<std::uint32_t> nodes;
  for (const auto& [node, wait] : status.waits) {
    waiters[wait.what].push_back(node);
    nodes.insert(node);
  }
  Lines lines;
  for (const auto& [node, wait] : status.waits) {
    const auto group = waiters.extract(wait.what);
    if (!group) continue;
    lines.push_back(fmt::format("{}: {} for {}", named(status, group.mapped()),
                                whole_seconds(static_cast<std::int64_t>(wait.seconds)), wait.what));
  }
  return section("Stalled",
                 fmt::format("{} on {}", counted(status.waits.size(), "long wait"),
                             counted(nodes.size(), "node")),
                 lines);
}

std::string_view in_words(Activity activity) {
  if (activity == Activity::stopped) return "stopped by a signal";
  if (activity == Activity::unreachable) return "on a node that does not answer";
  if (activity == Activity::finalizing) return "already in MPI_Finalize";
  return "running, and not waiting in MPI";
}

Lines awaited_lines(const JobStatus& status, const std::vector<ProcessActivity>& awaited) {
  std::map<Activity, std::vector<ProcessActivity>, std::greater<>> groups;
  for (const ProcessActivity& member : awaited) groups[member.activity].push_back(member);
  Lines lines;
  for (const auto& [activity, members] : groups) {
    Numbers ranks;
    std::set<std::uint32_t> nodes;
    for (const ProcessActivity& member : members) {
      if (member.rank) ranks.push_back(*member.rank);
      nodes.insert(index_of(member.id.node));
    }
    const bool has_pid = members.size() == 1 && members[0].pid != 0;
    lines.push_back(fmt::format("for {}{} on {}: {}",
                                ranks.empty() ? members[0].name() : ranged("rank", ranks),
                                has_pid ? fmt::format(", pid {}", members[0].pid) : "",
                                named(status, {nodes.begin(), nodes.end()}), in_words(activity)));
  }
  return lines;
}

std::string waiting_section(const JobStatus& status) {
  if (!status.wait_for) return section("Waiting", "no rank has been kept waiting");
  const WaitForAnalysis& wait_for = *status.wait_for;
  std::uint64_t longest = 0;
  std::map<board::BlockedCall::Kind, std::size_t, std::greater<>> kinds;
  for (const ProcessActivity& member : wait_for.waiting) {
    longest = std::max(longest, member.wait.milliseconds);
    ++kinds[member.wait.kind];
  }
  Lines counts;
  for (const auto& [kind, count] : kinds) {
    constexpr std::array places{"an agreement or the like", "a send", "a receive", "a collective"};
    counts.push_back(fmt::format("{} in {}", count, places.at(static_cast<std::size_t>(kind))));
  }

  Lines lines = awaited_lines(status, wait_for.awaited);
  if (!wait_for.cycle.empty()) {
    Lines chain;
    for (std::size_t index = 0; index < std::min(wait_for.cycle.size(), lines_max); ++index) {
      chain.push_back(wait_for.cycle[index].name());
    }
    if (wait_for.cycle.size() > lines_max) chain.emplace_back("...");
    lines.push_back(fmt::format("for each other, which looks like a deadlock: {} -> {}",
                                fmt::join(chain, " -> "), chain.front()));
  } else if (lines.empty()) {
    lines.emplace_back("and none is left running, which looks like a deadlock");
  }
  return section("Waiting",
                 fmt::format("{} for up to {} ({})", counted(wait_for.waiting.size(), "rank"),
                             whole_seconds(static_cast<std::int64_t>(longest / 1000)),
                             fmt::join(counts, ", ")),
                 lines);
}

}  // namespace

std::string ranged(std::string_view noun, Numbers numbers) {
  std::ranges::sort(numbers);
  Lines ranges;
  std::size_t next = 0;
  while (next < numbers.size() && ranges.size() < ranges_max) {
    const std::uint32_t first = numbers[next++];
    while (next < numbers.size() && numbers[next] <= numbers[next - 1] + 1) ++next;
    const std::uint32_t last = numbers[next - 1];
    ranges.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
  }
  const std::size_t total = ranges.size() + numbers.size() - next;
  return fmt::format("{}{} {}", noun, numbers.size() == 1 ? "" : "s",
                     agent::list_with_rest(ranges, total));
}

std::string as_text(const JobStatus& status) {
  const std::string command = fmt::format("{}", fmt::join(status.command, " "));
  const std::string job = fmt::format(
      "{:.8}, {} on {}, up {}{}", status.job, counted(status.rank_count, "rank"),
      counted(status.nodes.size(), "node"),
      whole_seconds(static_cast<std::int64_t>(status.seconds_running)), recoveries(status));
  return section("Job", job) + section("Program", fmt::format("{:.200}", command)) +
         nodes_section(status) + ranks_section(status) + checkpoint_section(status) +
         goodput_section(status) + slow_section(status) + stalled_section(status) +
         waiting_section(status);
}

}  // namespace tocsin::tools::status
