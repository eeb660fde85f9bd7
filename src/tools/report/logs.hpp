// Reads event logs (docs/events.md), which may be truncated, interleaved or out of order.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "launch/flags.hpp"

namespace tocsin::tools::report {

using Time = std::int64_t;  // Nanoseconds since 1970, by the clock of whichever node wrote it.

struct LogLine {
  enum class Kind : std::uint8_t {
    agent_start,
    agent_end,
    launch,
    death,
    death_notice,
    eviction,
    exclusion,
    revoke,
    shrink,
    repair,
    restart,
    checkpoint,
    suspicion,
    suspicion_cleared,
    wait,
    busy,
    accounts,
    dropped,
  };

  Time time = 0;
  std::uint32_t node = 0;
  Kind kind{};
  std::string cause;
  // The process, the group and sequence, the checkpoint's state, or this node's name.
  std::string name;
  // The node that is the subject, the version, the status, the attempt, or the number of nodes.
  std::int64_t number = 0;
  std::int64_t size = 0;     // Of the job, in ranks.
  double cost_us = 0;        // Of a protected job's checkpoint.
  double goodput = 0;        // Of an `accounts` line.
  bool resumes = false;      // It is the first line of a job that carries on the run.
  std::uint32_t period = 0;  // These three are of a `busy` line.
  std::uint16_t seconds = 0;
  std::uint8_t percent = 0;
  std::vector<std::uint32_t> ranks;
  std::vector<std::uint32_t> new_nodes;
};

struct Logs {
  std::vector<LogLine> lines;  // By time. Only the kinds that a report shows.
  std::size_t unreadable = 0;
  bool had_earlier_runs = false;  // Their lines are omitted.
};

// Throws Error if a file cannot be opened, or if none holds an event.
[[nodiscard]] Logs read_logs(launch::Words paths);

}  // namespace tocsin::tools::report
