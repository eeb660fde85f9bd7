#include "launch/slurm.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <regex>
#include <sstream>

#include "base/error.hpp"
#include "launch/flags.hpp"
#include "launch/hosts.hpp"
#include "launch/slurm_controller.hpp"

namespace tocsin::launch {
namespace {

// What ends the names of the variables that describe each component of the job. Only a
// heterogeneous job has more than one.
std::vector<std::string> component_suffixes() {
  std::vector<std::string> suffixes;
  while (true) {
    std::string suffix = fmt::format("_HET_GROUP_{}", suffixes.size());
    if (std::getenv(("SLURM_JOB_NODELIST" + suffix).c_str()) == nullptr) break;
    suffixes.push_back(std::move(suffix));
  }
  // A job inherits those variables from a heterogeneous job that has submitted it.
  const auto is_other_job = [](const std::string& suffix) {
    const char* id = std::getenv(("SLURM_JOB_ID" + suffix).c_str());
    const char* own = std::getenv("SLURM_JOB_ID");
    return id != nullptr && own != nullptr && std::string_view(id) != own;
  };
  if (std::ranges::all_of(suffixes, is_other_job)) return {""};
  return suffixes;
}

std::uint64_t number_in(const std::string& variable, std::uint64_t otherwise) {
  const char* text = std::getenv(variable.c_str());
  return text != nullptr ? std::strtoull(text, nullptr, 10) : otherwise;
}

// With --ntasks-per-node, SLURM_TASKS_PER_NODE gives every node that many, even if that is more
// than --ntasks in all. Each node keeps at least one.
void drop_excess_tasks(std::vector<std::uint32_t>& tasks, std::uint64_t task_count) {
  std::uint64_t sum = std::accumulate(tasks.begin(), tasks.end(), std::uint64_t{0});
  for (auto count = tasks.rbegin(); count != tasks.rend(); ++count) {
    for (; sum > task_count && *count > 1; --sum) --*count;
  }
}

Allocation component_of_allocation(const std::string& suffix) {
  const char* hosts = std::getenv(("SLURM_JOB_NODELIST" + suffix).c_str());
  const char* tasks = std::getenv(("SLURM_TASKS_PER_NODE" + suffix).c_str());
  if (hosts == nullptr) return {};
  Allocation component{parse_hosts(hosts)};
  if (tasks != nullptr) component.tasks = parse_task_counts(tasks);
  // Inside a step on some of the nodes, the counts are those of that step.
  if (component.tasks.size() != component.hosts.size()) {
    component.tasks.assign(component.hosts.size(), 1);
  }
  component.capacity = component.tasks;
  drop_excess_tasks(component.tasks, number_in("SLURM_NTASKS" + suffix, UINT64_MAX));
  return component;
}

// Empty if squeue does not say.
std::string ask_squeue(std::string_view field, const std::string& suffix = "") {
  return field_in(ask_slurm(squeue_command(field, suffix)).value_or(""), suffix);
}

}  // namespace

std::optional<Allocation> slurm_allocation() {
  if (std::getenv("SLURM_JOB_ID") == nullptr) return std::nullopt;
  const std::vector<std::string> suffixes = component_suffixes();
  // Under --pty, only the first task has the terminal, and so runs what the user types.
  Allocation allocation{.has_other_launchers = number_in("SLURM_STEP_NUM_TASKS", 1) > 1 &&
                                               std::getenv("SLURM_PTY_PORT") == nullptr};
  const char* node = std::getenv("SLURMD_NODENAME");
  if (node != nullptr && std::getenv("SLURM_STEP_ID") == nullptr) allocation.batch_host = node;
  for (std::uint32_t group = 0; group < suffixes.size(); ++group) {
    const Allocation component = component_of_allocation(suffixes[group]);
    for (std::size_t index = 0; index < component.hosts.size(); ++index) {
      // Our one step on a host would get the cores of only one of its components.
      if (group > 0 && std::ranges::count(allocation.hosts, component.hosts[index]) > 0) {
        throw Error(fmt::format(
            "two components of this heterogeneous job share {}\n  Ask Slurm for --exclusive nodes.",
            component.hosts[index]));
      }
      allocation.hosts.push_back(component.hosts[index]);
      allocation.tasks.push_back(component.tasks[index]);
      allocation.capacity.push_back(component.capacity[index]);
      if (suffixes.size() > 1) allocation.het_group_of_host.push_back(group);
    }
  }
  if (allocation.hosts.empty()) return std::nullopt;
  return allocation;
}

std::multimap<std::string, std::string> other_names_of_nodes() {
  std::multimap<std::string, std::string> names;
  if (const char* own = std::getenv("SLURMD_NODENAME")) names.emplace(own, "localhost");
  std::istringstream table(
      ask_slurm("sinfo --all --Node --noheader --format='%N %n %o'").value_or(""));
  for (std::string node, host, address; table >> node >> host >> address;)
    names.insert({{node, host}, {node, address}});
  return names;
}

// The address "top.leaf.h7.example" has the pattern "switch.switch.node". A host's name may have
// dots.
std::string rack_in_slurm_topology() {
  const char* address = std::getenv("SLURM_TOPOLOGY_ADDR");
  if (address == nullptr) return {};
  const char* pattern = std::getenv("SLURM_TOPOLOGY_ADDR_PATTERN");
  std::istringstream parts(address);
  std::string rack;
  for (auto levels =
           std::ranges::count(std::string_view(pattern != nullptr ? pattern : address), '.');
       levels > 0; --levels) {
    if (!std::getline(parts, rack, '.') || parts.eof()) return {};
  }
  return rack;
}

std::optional<std::uint32_t> seconds_left_in_allocation() {
  const std::string answer = ask_squeue("%L");
  const std::optional<std::uint32_t> seconds = parse_time_left(answer);
  if (seconds || answer == "UNLIMITED") return seconds;
  throw Error(
      "squeue did not give the time limit, so the job will not save itself before that\n"
      "  `tocsin checkpoint --stop` saves it, and so does SIGTERM.");
}

std::vector<std::string> hosts_left_in_allocation() {
  std::string hosts;
  for (const std::string& suffix : component_suffixes()) {
    const std::string answer = ask_squeue("%N", suffix);
    if (answer.empty()) return {};
    hosts += answer + '\n';
  }
  return parse_hosts(hosts);
}

std::optional<std::uint32_t> parse_time_left(const std::string& text) {
  static const std::regex form(R"(\s*(?:(\d{1,4})-)?(?:(\d{1,2}):)?(\d{1,2}):(\d{2})\s*)");
  std::smatch parts;
  if (!std::regex_match(text, parts, form)) return std::nullopt;
  const auto number = [&](int index) { return parts[index].matched ? std::stoi(parts[index]) : 0; };
  return ((number(1) * 24 + number(2)) * 60 + number(3)) * 60 + number(4);
}

std::vector<std::uint32_t> parse_task_counts(std::string_view text) {
  constexpr std::uint32_t count_max = 65535;
  std::vector<std::uint32_t> counts;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view entry = rest.substr(0, rest.find(','));
    rest.remove_prefix(std::min(entry.size() + 1, rest.size()));
    const std::size_t mark = entry.ends_with(')') ? entry.find("(x") : std::string_view::npos;
    const std::string_view repeats =
        mark == std::string_view::npos ? "1" : entry.substr(mark + 2, entry.size() - mark - 3);
    try {
      counts.insert(counts.end(), parse_number(repeats, 1, node_count_max),
                    parse_number(entry.substr(0, mark), 1, count_max));
    } catch (const Error& error) {
      throw Error(fmt::format("SLURM_TASKS_PER_NODE is `{}`: {}", text, error.what()));
    }
  }
  return counts;
}

}  // namespace tocsin::launch
