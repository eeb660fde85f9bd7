#include "launch/cores/shares.hpp"

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <numeric>

#include "launch/addresses.hpp"
#include "launch/cores/allowance.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::launch {
namespace {

std::size_t threads_per_rank(const agent::AgentSettings& job) {
  constexpr std::string_view prefix = "OMP_NUM_THREADS=";
  const char* inherited = std::getenv("OMP_NUM_THREADS");
  std::string_view text = inherited != nullptr ? inherited : "";
  for (const std::string_view setting : job.environment) {
    if (setting.starts_with(prefix)) text = setting.substr(prefix.size());
  }
  std::uint16_t threads = 1;
  std::from_chars(text.begin(), text.end(), threads);
  return threads;
}

// How many ranks start on each node of the machine of node `here`, and 0 for the other nodes.
std::vector<std::size_t> ranks_beside(const agent::AgentSettings& job, std::size_t here) {
  const protocol::Placement placement(agent::shape_of(job));
  std::vector<std::size_t> counts(job.nodes.size());
  // A machine of spares is laid out for the blocks that it may have to take over.
  const bool has_only_spares = !placement.has_ranks(node_at(here));
  for (std::size_t node = 0; node < counts.size(); ++node) {
    if (!same_machine(job.nodes[node], job.nodes[here])) continue;
    counts[node] = placement.ranks_on(node_at(has_only_spares ? 0 : node)).size();
  }
  return counts;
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

std::vector<std::vector<cpu_set_t>> plan_shares(const RunOptions& options, std::size_t here) {
  const std::vector<std::size_t> counts = ranks_beside(options.job, here);
  const std::size_t total = std::accumulate(counts.begin(), counts.end(), std::size_t{0});
  std::vector<std::vector<cpu_set_t>> plan(counts.size());
  const std::optional<cpu_set_t> allowed = allowed_processors();
  if (options.binding == Binding::none || !allowed || total > options.job.usable_cores) return plan;
  if (options.binding == Binding::share && total == 1) return plan;

  const std::vector<Core> cores = find_cores(*allowed);
  // For `core`, divide as for a full machine. The ranks then take the first shares, one core each.
  const std::size_t share_count =
      options.binding == Binding::core ? std::max(total, cores.size()) : total;
  const std::vector<cpu_set_t> shares = distribute_cores(cores, share_count);
  const auto is_too_small = [threads = threads_per_rank(options.job)](const cpu_set_t& share) {
    return static_cast<std::size_t>(CPU_COUNT(&share)) < threads;
  };
  if (shares.empty()) return plan;
  if (options.binding == Binding::share && std::ranges::any_of(shares, is_too_small)) return plan;

  auto next = shares.begin();
  for (std::size_t node = 0; node < counts.size(); ++node) {
    while (plan[node].size() < counts[node]) plan[node].push_back(*next++);
  }
  return plan;
}

}  // namespace tocsin::launch
