#include "launch/checks/host_checks.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "agent/limits.hpp"
#include "base/error.hpp"
#include "launch/checkpoint_folder.hpp"
#include "launch/checks/checkpoint_room.hpp"
#include "launch/checks/kernel_features.hpp"
#include "launch/checks/protection.hpp"
#include "launch/cores/allowance.hpp"
#include "launch/cores/topology.hpp"
#include "launch/files.hpp"
#include "launch/programs.hpp"

namespace tocsin::launch {
namespace {

constexpr std::string_view limits_file = "/etc/security/limits.conf";
// Allows for a process's descriptors other than links, and a machine's processes other than ranks.
constexpr std::size_t margin = 64;

struct Size {
  std::size_t ranks_on_node;
  std::size_t ranks_on_machine;
};

Size size_of(const RunOptions& options) {
  const std::size_t ranks = options.job.rank_count;
  const std::size_t block = protocol::JobShape{options.node_count(), options.job.spare_nodes,
                                               options.job.rank_count, options.job.block_sizes}
                                .largest_block();
  return {block, std::min(ranks, block * options.local_nodes)};
}

rlim_t limit_on(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit.rlim_cur;
}

CheckResult check_descriptors(const RunOptions& options, const Size& size) {
  const std::size_t limit = agent::descriptor_limit();
  const std::size_t needed = agent::descriptors_needed(size.ranks_on_node);
  const std::size_t with_checkpoints =
      needed + agent::descriptors_for_checkpoints(size.ranks_on_node);
  const std::size_t wanted = std::max(with_checkpoints, options.job.rank_count + margin);
  if (limit >= wanted) return {Severity::ok, "the limit on open files is high enough"};
  return {limit < needed ? Severity::fatal : Severity::warning,
          fmt::format("the limit on open files is {}; the agent needs {}, or {} with checkpoints, "
                      "and a rank one for each "
                      "peer\n  Raise `ulimit -Hn` to {}: see nofile in {}.",
                      limit, needed, with_checkpoints, wanted, limits_file)};
}

CheckResult check_processes(const Size& size) {
  const std::size_t wanted = 2 * size.ranks_on_machine + margin;
  const rlim_t limit = limit_on(RLIMIT_NPROC);
  if (limit >= wanted) return {Severity::ok, "the limit on processes is high enough"};
  return {Severity::warning,
          fmt::format("the limit on processes and threads is {}\n  Raise `ulimit -u` to {}: see "
                      "nproc in {}.",
                      limit, wanted, limits_file)};
}

CheckResult check_processor_time() {
  const rlim_t limit = limit_on(RLIMIT_CPU);
  if (limit == RLIM_INFINITY) return {Severity::ok, "there is no limit on processor time"};
  return {Severity::warning,
          fmt::format("each rank will be killed after {} s of processor time\n  Run `ulimit -t "
                      "unlimited`, or see cpu in {}.",
                      limit, limits_file)};
}

CheckResult check_priority() {
  if (::geteuid() == 0 || limit_on(RLIMIT_RTPRIO) > 0)
    return {Severity::ok, "agents may use real-time priority"};
  return {Severity::warning,
          fmt::format("agents may not use real-time priority, so on busy cores failure notices are "
                      "slower\n  Set rtprio to 2 in {}.",
                      limits_file)};
}

CheckResult check_cores(const RunOptions& options, const Size& size) {
  const std::size_t cores = usable_processors();
  if (cores < size.ranks_on_machine) {
    return {Severity::warning,
            fmt::format("{} ranks will take turns on {} cores\n  Use more machines, or widen the "
                        "affinity mask or the cgroup's quota.",
                        size.ranks_on_machine, cores)};
  }
  const std::optional<cpu_set_t> allowed = allowed_processors();
  if (options.binding.level() != Level::none && allowed &&
      find_topology(*allowed).at(Level::core).empty()) {
    return {Severity::warning,
            "hwloc cannot be loaded, so ranks will not be bound to cores\n  Install libhwloc15, or "
            "use --bind-to none."};
  }
  return {Severity::ok, "there is a core for each rank"};
}

// A missing setting passes the check. Some do not exist inside a container.
CheckResult check_kernel(std::string_view name, std::size_t wanted, std::string_view or_else) {
  std::string path = fmt::format("/proc/sys/{}", name);
  std::ranges::replace(path, '.', '/');
  std::size_t value = 0;
  if (!(std::ifstream(path) >> value) || value >= wanted) {
    return {Severity::ok, fmt::format("{} is high enough", name)};
  }
  return {Severity::warning, fmt::format("{0} is {1}, so {2}\n  As root, run `sysctl -w {0}={3}`.",
                                         name, value, or_else, wanted)};
}

std::string check_writable(const std::string& path, std::string_view flag) {
  std::filesystem::path existing = std::filesystem::absolute(path);
  while (::access(existing.c_str(), F_OK) < 0 && errno == ENOENT) existing = existing.parent_path();
  const bool must_be_folder = flag.ends_with("-dir") || existing != std::filesystem::absolute(path);
  std::error_code ignored;
  if (::access(existing.c_str(), W_OK) == 0 && is_directory(existing, ignored) == must_be_folder)
    return path + " can be written";
  throw Error(fmt::format("{} cannot be written\n  Choose another {}.", path, flag));
}

}  // namespace

CheckResult run_check(const std::function<std::string()>& check) {
  try {
    return {Severity::ok, check()};
  } catch (const Error& error) {
    return {Severity::fatal, error.what()};
  }
}

std::vector<CheckResult> run_host_checks(const RunOptions& options) {
  const Size size = size_of(options);
  std::vector<CheckResult> results{check_descriptors(options, size), check_processes(size),
                                   check_processor_time(), check_priority(),
                                   check_cores(options, size)};
  std::ranges::move(check_kernel_features(), std::back_inserter(results));
  if (options.job.protect) {
    results.push_back(run_check(check_protection));
    results.push_back(check_checkpoint_room(options));
  }
  if (options.node_count() > 1) {
    constexpr std::size_t probes_of_a_frozen_node = 1024;
    constexpr std::size_t buffer_per_datagram = 2048;
    results.push_back(check_kernel("net.core.somaxconn", probes_of_a_frozen_node,
                                   "a node that is only frozen may be taken for a dead one"));
    results.push_back(check_kernel("net.core.rmem_max", options.node_count() * buffer_per_datagram,
                                   "datagrams may be lost when all nodes speak to one"));
    results.push_back(check_kernel("net.ipv4.neigh.default.gc_thresh3",
                                   options.hosts.size() + margin,
                                   "the kernel cannot hold the addresses of all hosts"));
  }
  for (const auto& [path, flag] : {std::pair(options.job.events_path, "--events"),
                                   std::pair(options.output_folder, "--output-dir")}) {
    if (!path.empty()) results.push_back(run_check(std::bind_front(check_writable, path, flag)));
  }
  if (has_checkpoint_folder(options.job)) {
    results.push_back(run_check([&] {
      check_owner_of_checkpoint_folder(options.job.protect->folder);
      return check_writable(options.job.protect->folder, "--checkpoint-dir");
    }));
  }
  if (options.job.command.empty()) return results;
  results.push_back(run_check([&] {
    const std::string& folder = options.working_folder;
    if (!folder.empty()) checked(::chdir(folder.c_str()), "enter " + folder);
    agent::AgentSettings job = options.job;
    find_programs(job);
    return job.app_contexts.empty() ? job.command.front() + " can be run"
                                    : "every program can be run";
  }));
  return results;
}

}  // namespace tocsin::launch
