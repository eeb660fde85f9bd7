// The messages that agents send to `tocsin status`.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "agent/agent.hpp"
#include "agent/status/time_lost.hpp"
#include "board/blocked_call.hpp"
#include "board/messages.hpp"
#include "store/interfaces.hpp"

namespace tocsin::agent::status {

struct NodeEndpoint {
  std::string name;
  Bytes socket_address;

  [[nodiscard]] static NodeEndpoint of(const NodeAddress& node) {
    return {node.name, node.address.as_bytes()};
  }
  [[nodiscard]] SocketAddress address() const { return SocketAddress::from_bytes(socket_address); }

  static auto fields(auto& self) { return std::tie(self.name, self.socket_address); }
};

// What does not change while a job runs.
struct JobInfo {
  std::vector<std::string> command;
  std::uint32_t rank_count = 0;
  std::vector<NodeEndpoint> nodes;

  static auto fields(auto& self) { return std::tie(self.command, self.rank_count, self.nodes); }
};

struct LiveProcess {
  ProcessId id;
  std::optional<std::uint32_t> rank;  // Its world rank, or the rank that it replaces.
  std::int32_t pid = 0;
  bool finalizing = false;
  bool stopped = false;
  std::optional<board::BlockedCall> wait;
  std::vector<std::string> stack;  // If the query wants it. See unwinder.hpp.

  static auto fields(auto& self) {
    return std::tie(self.id, self.rank, self.pid, self.finalizing, self.stopped, self.wait,
                    self.stack);
  }
};

// `subject` is a rank or a node, depending on the list.
struct FailureEntry {
  std::uint32_t subject = 0;
  std::int64_t time_ns = 0;
  std::string cause;

  static auto fields(auto& self) { return std::tie(self.subject, self.time_ns, self.cause); }
};

// A wait of the runtime that has lasted long enough to be reported (base/wait_registry.hpp).
struct LongWait {
  std::string kind;
  std::string what;
  std::uint64_t seconds = 0;

  static auto fields(auto& self) { return std::tie(self.kind, self.what, self.seconds); }
};

// One node at one moment.
struct NodeSnapshot {
  JobId job{};
  NodeId node{};
  std::uint16_t attempt = 0;
  std::uint32_t view = 0;
  std::uint64_t seconds_running = 0;
  bool has_lease = false;

  // Known only to this node.
  std::vector<LiveProcess> processes;
  std::vector<FailureEntry> deaths;
  std::vector<NodeId> suspects;
  std::vector<LongWait> waits;
  std::uint64_t datagrams_sent = 0;
  std::uint64_t datagrams_rejected = 0;
  std::uint64_t resends = 0;
  std::optional<std::uint8_t> busy_percent;  // See waits/busy_gauge.hpp.

  // Eventually known to every node.
  std::vector<std::uint32_t> dead_ranks;  // Excludes ranks on evicted nodes.
  std::vector<FailureEntry> evictions;
  std::vector<FailureEntry> exclusions;
  std::uint64_t revokes = 0;
  store::Confirmation in_memory;
  store::Confirmation on_disk;
  std::optional<TimeLost> time_lost;        // Set if the job is protected.
  std::vector<board::RankBlock> placement;  // Sent only together with the JobInfo.

  // These are sent at the end of the StatusReply.
  std::string rack;
  checkpoints::Layout checkpoint_layout;  // The committed one. Only together with the JobInfo.
  store::Footprint footprint;

  [[nodiscard]] bool lists_as_evicted(std::size_t index) const {
    return std::ranges::count(evictions, index, &FailureEntry::subject) > 0;
  }

  static auto fields(auto& self) {
    return std::tie(self.job, self.node, self.attempt, self.view, self.seconds_running,
                    self.has_lease, self.processes, self.deaths, self.suspects, self.waits,
                    self.datagrams_sent, self.datagrams_rejected, self.resends, self.busy_percent,
                    self.dead_ranks, self.evictions, self.exclusions, self.revokes, self.in_memory,
                    self.on_disk, self.time_lost, self.placement);
  }
};

// What `tocsin checkpoint` and `tocsin drain` ask of a protected job.
struct Command {
  // `goodbye` says that the command needs no more answers.
  enum class Kind : std::uint8_t { checkpoint, stop, drain, goodbye };
  Kind kind = Kind::checkpoint;
  NodeId node{};                        // To drain.
  std::uint64_t client = 0;             // Random.
  std::optional<std::uint64_t> ticket;  // If set, this only asks what has come of the order.

  static auto fields(auto& self) {
    return std::tie(self.kind, self.node, self.client, self.ticket);
  }
};

// If all is empty, the command is to ask again.
struct CommandResult {
  static constexpr const char* has_left = "The node has left.";  // The outcome of a drain.
  static constexpr const char* has_stopped = "The job has stopped.";

  std::string failure;
  std::string outcome;                  // For the user, once it has succeeded.
  std::optional<std::uint64_t> ticket;  // The order has been taken.

  static auto fields(auto& self) { return std::tie(self.failure, self.outcome, self.ticket); }
};

struct Query {
  bool wants_job_info = false;
  std::optional<Command> command;
  bool wants_stacks = false;

  static auto fields(auto& self) {
    return std::tie(self.wants_job_info, self.command, self.wants_stacks);
  }
};

struct StatusReply {
  NodeSnapshot snapshot;
  std::optional<JobInfo> job_info;
  CommandResult result;

  static auto fields(auto& self) {
    return std::tie(self.snapshot, self.job_info, self.result, self.snapshot.rack,
                    self.snapshot.checkpoint_layout, self.snapshot.footprint);
  }
};

// What an agent of release 0.3 sends. A run that it has stored goes on under that release.
struct StatusReply03 : StatusReply {
  static auto fields(auto& self) { return std::tie(self.snapshot, self.job_info, self.result); }
};

}  // namespace tocsin::agent::status
