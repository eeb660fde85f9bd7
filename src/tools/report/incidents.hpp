// Groups the lines of a log into incidents: one or more faults, and the recovery that followed.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/report/logs.hpp"

namespace tocsin::tools::report {

// When one notice reached each node.
using Arrivals = std::map<std::uint32_t, Time>;

struct Fault {
  bool whole_node = false;
  std::uint32_t node = 0;
  std::vector<std::uint32_t> ranks;
  std::string cause;  // Empty for a process whose own node's log is missing.
  Time began = 0;     // For a node: when it fell silent, if that is known.
  Time declared = 0;
  Arrivals notified;
};

struct Incident {
  Time began = 0;
  Time last_activity = 0;
  std::vector<Fault> faults;  // None if the program revoked for reasons of its own.

  Arrivals first_revoke;
  std::size_t revokes = 0;
  std::optional<Time> shrunk;
  std::optional<LogLine> repair;
  std::optional<Time> restarted;  // When the last rank was launched again.
  std::optional<LogLine> restore;
  std::optional<Time> saved;  // When the state that the job went back to was saved.

  [[nodiscard]] std::optional<Time> running_again() const;
};

// A node was suspected, and the suspicion was cleared.
struct Pause {
  std::uint32_t node = 0;
  Time began = 0;
  Time ended = 0;
};

// The time between two jobs of the run.
struct Gap {
  Time began = 0;
  Time ended = 0;
  std::optional<Time> saved;  // When the state that the second job began from was saved.
};

struct JobTimeline {
  std::vector<Gap> gaps;
  std::vector<Incident> incidents;
  std::vector<Pause> pauses;
  bool clocks_disagree = false;  // Some notice was logged before its cause.
};

[[nodiscard]] JobTimeline find_incidents(const std::vector<LogLine>& lines);

}  // namespace tocsin::tools::report
