#include "launch/cores/shares.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <numeric>

#include "base/error.hpp"
#include "launch/addresses.hpp"
#include "launch/cores/allowance.hpp"
#include "launch/cores/mapping.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::launch {
namespace {

std::size_t threads_per_rank(const agent::AgentSettings& job) {
  constexpr std::string_view prefix = "OMP_NUM_THREADS=";
  const char* inherited = std::getenv("OMP_NUM_THREADS");
  const std::string_view text = inherited != nullptr ? inherited : "";
  const auto threads_with = [&](const std::vector<std::string>& environment) {
    std::string_view value = text;
    for (const std::string_view setting : environment) {
      if (setting.starts_with(prefix)) value = setting.substr(prefix.size());
    }
    std::uint16_t threads = 1;
    std::from_chars(value.begin(), value.end(), threads);
    return threads;
  };
  std::uint16_t most = threads_with(job.environment);
  for (const agent::AppContext& context : job.app_contexts)
    most = std::max(most, threads_with(context.environment));
  return most;
}

// How many ranks start on each node of the machine of node `here`, and 0 for the other nodes.
std::vector<std::size_t> ranks_beside(const agent::AgentSettings& job, std::size_t here) {
  const protocol::Placement placement(agent::shape_of(job));
  std::vector<std::size_t> counts(job.nodes.size());
  // A machine of spares is laid out for the blocks that it may have to take over.
  const bool has_only_spares = std::ranges::none_of(placement.blocks(), [&](const auto& block) {
    return same_machine(job.nodes[index_of(block.host)], job.nodes[here]);
  });
  for (std::size_t node = 0; node < counts.size(); ++node) {
    if (!same_machine(job.nodes[node], job.nodes[here])) continue;
    counts[node] =
        has_only_spares ? placement.largest_block() : placement.ranks_on(node_at(node)).size();
  }
  return counts;
}

std::vector<cpu_set_t> equal_shares(const agent::AgentSettings& job, const cpu_set_t& allowed,
                                    std::size_t rank_count) {
  if (rank_count == 1) return {};
  const std::vector<cpu_set_t> shares =
      distribute_cores(find_topology(allowed).at(Level::core), rank_count);
  const auto is_too_small = [threads = threads_per_rank(job)](const cpu_set_t& share) {
    return static_cast<std::size_t>(CPU_COUNT(&share)) < threads;
  };
  return std::ranges::any_of(shares, is_too_small) ? std::vector<cpu_set_t>() : shares;
}

// As in "0-3,8".
std::string in_ranges(const cpu_set_t& threads) {
  std::vector<std::string> ranges;
  for (int first = 0; first < CPU_SETSIZE; ++first) {
    if (!CPU_ISSET(first, &threads)) continue;
    int last = first;
    while (last + 1 < CPU_SETSIZE && CPU_ISSET(last + 1, &threads)) ++last;
    ranges.push_back(last == first ? std::to_string(first) : fmt::format("{}-{}", first, last));
    first = last;
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

}  // namespace

std::vector<cpu_set_t> distribute_cores(std::span<const Core> cores, std::size_t rank_count) {
  std::vector<Core> pieces;
  for (const Core& core : cores) {
    if (cores.size() >= rank_count) {
      pieces.push_back(core);
    } else {
      for (const unsigned thread : core) pieces.push_back({thread});
    }
  }
  if (rank_count == 0 || pieces.size() < rank_count) return {};
  std::vector<cpu_set_t> shares(rank_count);
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    cpu_set_t& share = shares[index * rank_count / pieces.size()];
    for (const unsigned thread : pieces[index]) CPU_SET(thread, &share);
  }
  return shares;
}

void confine_to_cpu_set(const Binding& binding) {
  if (binding.cpu_set.empty()) return;
  const std::vector<Core> cores = find_topology(allowed_processors().value_or(cpu_set_t{}))
                                      .at(binding.counts_hwthreads ? Level::hwthread : Level::core);
  if (cores.empty()) throw Error("--cpu-set needs hwloc (libhwloc15)");
  cpu_set_t chosen{};
  for (const std::uint32_t position : binding.cpu_set) {
    if (position >= cores.size()) {
      throw Error(fmt::format(
          "--cpu-set names core {}, but those that the job may use are numbered from 0 to {}",
          position, cores.size() - 1));
    }
    for (const unsigned thread : cores[position]) CPU_SET(thread, &chosen);
  }
  checked(::sched_setaffinity(0, sizeof chosen, &chosen), "apply --cpu-set");
}

std::vector<std::vector<cpu_set_t>> plan_shares(const RunOptions& options, std::size_t here) {
  const std::vector<std::size_t> counts = ranks_beside(options.job, here);
  const std::size_t total = std::accumulate(counts.begin(), counts.end(), std::size_t{0});
  std::vector<std::vector<cpu_set_t>> plan(counts.size());
  const std::optional<cpu_set_t> allowed = allowed_processors();
  const Level level = options.binding.level();
  if (level == Level::none || !allowed) return plan;
  // A cgroup's quota may be less than the cores that it allows.
  const bool is_crowded = total > options.job.usable_cores && level <= Level::core;
  if (is_crowded && !options.binding.cores_per_rank) return plan;
  const std::vector<cpu_set_t> shares =
      level == Level::share ? equal_shares(options.job, *allowed, total)
                            : map_ranks(find_topology(*allowed), options.binding, total);
  if (shares.empty()) return plan;

  auto next = shares.begin();
  for (std::size_t node = 0; node < counts.size(); ++node) {
    while (plan[node].size() < counts[node]) plan[node].push_back(*next++);
  }
  return plan;
}

std::vector<std::string> describe_shares(const agent::AgentSettings& node) {
  const std::vector<std::uint32_t> ranks =
      protocol::Placement(agent::shape_of(node)).ranks_on(node.self);
  std::vector<std::string> lines(ranks.size());
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    lines[index] = fmt::format(
        "rank {} on {} is {}", ranks[index], node.nodes[index_of(node.self)].name,
        node.core_shares.empty() ? "not bound"
                                 : "bound to CPUs " + in_ranges(node.core_shares[index]));
  }
  return lines;
}

}  // namespace tocsin::launch
