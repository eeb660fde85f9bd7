#include "launch/slurm.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <regex>
#include <thread>

#include "base/error.hpp"
#include "launch/flags.hpp"
#include "launch/hosts.hpp"

namespace tocsin::launch {
namespace {

// One field of this job. Empty if squeue fails three times.
std::string ask_squeue(std::string_view field) {
  // SQUEUE_PARTITION and its like would filter the job out. One task of an array has the id of the
  // whole array, so each line begins with its own.
  const std::string command =
      fmt::format(R"(unset $(env | grep -o '^SQUEUE_[A-Z_]*'); )"
                  R"(squeue --all --noheader --format='%A {}' --jobs="$SLURM_JOB_ID" | )"
                  R"(sed -n "s/^$SLURM_JOB_ID //p")",
                  field);
  std::string answer;
  for (int tries = 0; tries < 3 && answer.empty(); ++tries) {
    if (tries > 0) std::this_thread::sleep_for(1s);
    // NOLINTNEXTLINE(cert-env33-c): the command is fixed.
    std::FILE* output = ::popen(command.c_str(), "re");
    if (output == nullptr) break;
    for (int letter = 0; (letter = std::fgetc(output)) != EOF && letter != '\n';)
      answer += static_cast<char>(letter);
    ::pclose(output);
  }
  return answer;
}

}  // namespace

std::optional<Allocation> slurm_allocation() {
  const char* hosts = std::getenv("SLURM_JOB_NODELIST");
  const char* tasks = std::getenv("SLURM_TASKS_PER_NODE");
  if (std::getenv("SLURM_JOB_ID") == nullptr || hosts == nullptr) return std::nullopt;
  Allocation allocation{parse_hosts(hosts)};
  if (tasks != nullptr) allocation.tasks = parse_task_counts(tasks);
  // Inside a step on some of the nodes, the counts are those of that step.
  if (allocation.tasks.size() != allocation.hosts.size()) {
    allocation.tasks.assign(allocation.hosts.size(), 1);
  }
  return allocation;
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
  const std::string answer = ask_squeue("%N");
  return answer.empty() ? std::vector<std::string>() : parse_hosts(answer);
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

std::uint32_t ranks_that_fit(std::span<const std::uint32_t> tasks) {
  // What does not divide evenly goes to the first hosts, one rank to each.
  const auto smallest = std::ranges::min_element(tasks);
  return static_cast<std::uint32_t>(*smallest * tasks.size() + (smallest - tasks.begin()));
}

}  // namespace tocsin::launch
