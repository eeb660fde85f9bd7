#include "launch/job_parameters.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <cstdlib>
#include <filesystem>
#include <map>

#include "agent/bootstrap/bootstrap.hpp"
#include "launch/options.hpp"
#include "protocol/links/packet.hpp"

namespace tocsin::launch {
namespace {

// NAME=VALUE for each variable that a flag sets or names, in the order of the names.
std::vector<std::string> variables_of_flags(const RunOptions& options) {
  std::map<std::string, std::string> values;
  for (const std::string& name : options.passed_variables) {
    const char* value = std::getenv(name.c_str());
    if (value != nullptr && !is_set_by_site(name, value)) values[name] = value;
  }
  for (const std::string& setting : options.job.environment) {
    const std::size_t equals = setting.find('=');
    values[setting.substr(0, equals)] = setting.substr(equals + 1);
  }
  std::vector<std::string> settings;
  settings.reserve(values.size());
  for (const auto& [name, value] : values) settings.push_back(fmt::format("{}={}", name, value));
  return settings;
}

}  // namespace

std::vector<agent::JobParameter> parameters_of(const agent::AgentSettings& job) {
  const auto seconds = [](Duration duration) {
    return fmt::format("{}", std::chrono::duration<double>(duration));
  };
  return {{"the version", fmt::format("{}, protocol {}", TOCSIN_VERSION, protocol::wire_version)},
          {"the number of nodes", std::to_string(job.founder_count())},
          {"-n", std::to_string(job.rank_count)},
          {"--spare-nodes", std::to_string(job.spare_nodes)},
          {"--max-restarts", std::to_string(job.max_restarts)},
          {"--protect", job.protect ? "given" : "unset"},
          {"--checkpoint-dir", has_checkpoint_folder(job) ? "given" : "unset"},
          {"--overlay-degree", job.overlay_degree ? std::to_string(*job.overlay_degree) : "unset"},
          {"--transport", job.fabric_host ? "libfabric" : "tcp"},
          {"--checksums", job.checksums ? "on" : "off"},
          {"--pause-tolerance", seconds(job.pause_tolerance)},
          {"--stall-timeout", job.stall_timeout ? seconds(*job.stall_timeout) : "never"},
          {"--outage-timeout", seconds(job.outage_timeout)}};
}

std::vector<agent::JobParameter> parameters_of_ranks(const RunOptions& options) {
  std::vector<std::string> variables = variables_of_flags(options);
  std::vector<std::string> folders{options.working_folder};
  for (const agent::AppContext& program : options.job.app_contexts) {
    variables.emplace_back(":");
    variables.insert(variables.end(), program.environment.begin(), program.environment.end());
    folders.push_back(program.folder);
  }
  const agent::ProtectSettings protect = options.job.protect.value_or(agent::ProtectSettings{});
  // A protected job compares the folders themselves, by the undo records in them.
  std::error_code ignored;
  const std::string folder = std::filesystem::canonical(
      options.working_folder.empty() ? "." : options.working_folder, ignored);
  return {agent::digest_parameter("-x, -env and --initial-errhandler", variables),
          agent::digest_parameter("--wdir", folders),
          agent::digest_parameter("the working folder", {options.job.protect ? "" : folder}),
          agent::digest_parameter("--run-id", {options.run_id}),
          agent::digest_parameter("--protect-ignore", protect.ignored_paths),
          agent::digest_parameter("--same-files", protect.same_paths),
          {"--protect-discard", protect.discards ? "given" : "unset"}};
}

}  // namespace tocsin::launch
