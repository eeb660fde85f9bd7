// The state of a whole job, assembled from its nodes' snapshots.
#pragma once

#include <array>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "agent/status/wait_for_analysis.hpp"
#include "agent/waits/slow_host.hpp"
#include "tools/status/client.hpp"

namespace tocsin::tools::status {

using agent::status::Activity;
using agent::status::ProcessActivity;
using agent::status::WaitForAnalysis;

enum class Health : std::uint8_t { healthy, excluded, suspected, frozen, unreachable, evicted };
inline constexpr std::array<std::string_view, 6> health_names{"healthy", "excluded",    "suspected",
                                                              "frozen",  "unreachable", "evicted"};

struct NodeStatus {
  std::string name;
  Health health = Health::healthy;
  std::string why;                   // Empty if all is well.
  std::int64_t evicted_ns = 0;       // Since 1970.
  std::vector<std::uint32_t> ranks;  // Of its live processes.
  std::string rack;                  // Empty if it has none, or did not answer.
};

struct DeadRank {
  std::size_t node = 0;
  std::string cause;
  std::int64_t time_ns = 0;  // Zero if unknown.
  bool replaced = false;
};

struct NodeWait {
  std::uint32_t node = 0;
  LongWait wait;
};

// What the checkpoint in memory can lose now. Each of these counts by itself.
struct CanLose {
  std::size_t hosts = 0;
  std::size_t hosts_in_a_row = 0;     // Neighbours in the host list.
  std::map<std::string, bool> racks;  // Whether it can lose each of those that have a name.
};

struct JobStatus {
  std::string job;
  std::vector<std::string> command;
  std::uint32_t rank_count = 0;
  std::uint32_t restarts = 0;                        // These are rollbacks if the job is protected.
  std::optional<agent::status::TimeLost> time_lost;  // Set if the job is protected.
  std::uint64_t seconds_running = 0;
  std::int64_t time_ns = 0;

  std::vector<NodeStatus> nodes;
  std::size_t live_processes = 0;
  std::map<std::uint32_t, DeadRank> dead;  // By world rank.
  store::Confirmation in_memory;
  store::Confirmation on_disk;
  store::Footprint footprint;  // Of the nodes that have answered.
  std::optional<CanLose> can_lose;
  std::optional<WaitForAnalysis> wait_for;
  std::optional<agent::SlowHost> slow_host;
  std::vector<NodeWait> waits;  // Of the nodes that answered, longest first.

  std::uint64_t revokes = 0;
  // Summed over the nodes that answered.
  std::uint64_t datagrams_sent = 0;
  std::uint64_t datagrams_rejected = 0;
  std::uint64_t resends = 0;

  [[nodiscard]] double seconds_lost_to_rollbacks() const {
    return time_lost ? (static_cast<double>(time_lost->redone) +
                        static_cast<double>(time_lost->restoring)) /
                           1e6
                     : 0;
  }
  [[nodiscard]] std::size_t count(Health health) const;
};

[[nodiscard]] JobStatus make_job_status(const JobPoll& poll, std::int64_t time_ns);

// Such as "ranks 0-7, 12 and 40 more".
[[nodiscard]] std::string ranged(std::string_view noun, std::vector<std::uint32_t> numbers);

// The three ways to show it.
[[nodiscard]] std::string as_text(const JobStatus& status);
[[nodiscard]] std::string as_json(const JobStatus& status);
[[nodiscard]] std::string as_metrics(const JobStatus& status);

}  // namespace tocsin::tools::status
