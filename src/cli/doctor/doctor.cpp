#include "cli/doctor/doctor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "cli/addresses.hpp"
#include "cli/doctor/examination.hpp"
#include "cli/files.hpp"
#include "cli/ports.hpp"
#include "cli/remote/muster.hpp"
#include "cli/run.hpp"

namespace tocsin::cli {
namespace {

using Grade = Finding::Grade;

// A launch waits much longer for a login that hangs, but here somebody is watching.
constexpr Duration login_timeout = 1min;

constexpr std::string_view help_text = R"(Usage: tocsin doctor [FLAGS] [PROGRAM]

Checks what a job needs before it is started, and says how to mend what is amiss: the key, limits,
cores, kernel settings, logins, the program, and whether the hosts reach each other's ports.
It takes the flags of `tocsin run`, starts no rank, and exits with 1 if the job could not start.

Examples:
  tocsin doctor -n 64
      This machine. Inside sbatch or salloc, all the nodes of the allocation.
  tocsin doctor -n 4096 --hosts 'h[0-511]' ./model
      Each of these hosts, through ssh.
  tocsin doctor -n 4096 --hosts 'h[0-511]' --node-index 7 --key-file job.key
      This machine alone, as node 7.
)";

std::string check_own_ports(const RunOptions& options) {
  std::vector<agent::NodeAddress> nodes = nodes_of(options);
  const std::size_t first = std::size_t{options.host_index.value_or(0)} * options.local_nodes;
  for (std::size_t node = first; node < first + options.local_nodes; ++node) {
    (void)bind_node(nodes, node_at(node));
  }
  return "every host's name is known, and this machine's ports are free";
}

// What several hosts have in common is said once.
void add_findings_of(const Fleet& fleet, std::vector<Finding>& findings) {
  std::map<Finding, std::vector<std::string>> hosts_by_finding;
  for (const Fleet::Host& host : fleet.hosts()) {
    for (const Finding& finding : host.ready.value_or(Ready{}).findings) {
      hosts_by_finding[finding].push_back(host.name);
    }
  }
  for (const auto& [finding, hosts] : hosts_by_finding) {
    const std::string where =
        hosts.size() == fleet.hosts().size() ? "every host" : list_briefly(hosts);
    findings.push_back({finding.grade, fmt::format("on {}, {}", where, finding.text)});
  }
}

// Returns the signal that cut it short, if one did.
std::optional<int> examine_hosts(RunOptions options, Words words, std::vector<Finding>& findings) {
  options.key_path.clear();  // If it is bad, that has been said.
  options.start_timeout = std::min(options.start_timeout, login_timeout);
  Briefing briefing = draw_up_briefing(options);
  briefing.is_examination = true;
  Fleet fleet(plan_routes(options, words), briefing);
  const std::vector<std::string> troubles = muster(fleet, options, Thoroughness::doctor);
  add_findings_of(fleet, findings);
  for (const std::string& trouble : troubles) findings.push_back({Grade::fatal, trouble});
  if (troubles.empty()) {
    findings.push_back({Grade::fine, "every host answers, and reaches the others by UDP and TCP"});
  }
  fleet.dismiss();
  return fleet.signal();
}

void print(const Finding& finding) {
  constexpr std::array labels{"ok", "warning", "problem"};
  std::string text;
  for (const char letter : finding.text)
    text += letter == '\n' ? "\n       " : std::string(1, letter);
  fmt::print("{:<9}{}\n", labels.at(static_cast<std::size_t>(finding.grade)), text);
}

}  // namespace

int run_doctor(Words words) {
  const RunOptions options = parse_run_options(
      "tocsin doctor", words,
      {.allocation = slurm_allocation(), .needs_program = false, .help = help_text});
  if (!options.answer.empty()) {
    fmt::print("{}", options.answer);
    return EXIT_SUCCESS;
  }
  prepare_process();

  std::vector<Finding> findings;
  if (!options.warning.empty()) findings.push_back({Grade::doubtful, options.warning});
  if (!options.key_path.empty()) {
    findings.push_back(attempt([&] {
      (void)read_key_file(options.key_path);
      return "the key is long enough, and private";
    }));
  }
  if (!needs_other_hosts(options)) {
    findings.push_back(attempt([&] { return check_own_ports(options); }));
    for (Finding& finding : examine_machine(options)) findings.push_back(std::move(finding));
  } else if (const std::optional<int> signal = examine_hosts(options, words, findings)) {
    return 128 + *signal;
  }
  std::ranges::stable_sort(findings, {}, &Finding::grade);
  std::ranges::for_each(findings, print);
  return findings.back().grade == Grade::fatal ? EXIT_FAILURE : EXIT_SUCCESS;
}

}  // namespace tocsin::cli
