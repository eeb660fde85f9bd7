// The messages between the launcher and its proxies (one per host), sent through ssh or srun.
//
//   launcher   JobSpec       AddressTable         Go  LauncherHeartbeat, StdinData, Stop ...
//   proxy              Ready              Checked     OutputData, SeatChange ...  Ended
//
// If the JobSpec asks for it, a RecordedRun goes each way before Ready.
//
// No rank starts until every host is ready and has reached its neighbors, so a failed launch has
// nothing to undo. After Go, the job does not need the launcher.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "agent/agent.hpp"
#include "agent/allocation_end.hpp"
#include "launch/case_marks.hpp"
#include "launch/checks/check_result.hpp"
#include "launch/layout.hpp"
#include "snapshot/image/host.hpp"

namespace tocsin::launch {

using HostIndex = std::uint32_t;

struct ListenAddress {
  std::string address;  // Numeric. Empty if the host's name has to be resolved.
  std::uint16_t port = 0;
  // On that host its name leads to loopback, as `localhost` does, so it listens everywhere. Where
  // the name leads to a real address, that one is better.
  bool is_guess = false;

  static auto fields(auto& self) { return std::tie(self.address, self.port, self.is_guess); }
};

// For a host that is started while the job runs.
struct LateStart {
  std::vector<std::string> hosts;  // The job's own list, and then those added since.
  // Where the host listened before, if it has been in the job. It must get the same ports, which
  // shows that its old agents are gone.
  std::vector<ListenAddress> old_nodes;

  static auto fields(auto& self) { return std::tie(self.hosts, self.old_nodes); }
};

// The program and the flags are not included. They are on the proxy's own command line.
struct JobSpec {
  std::string version;
  JobId job{};
  Bytes key;
  Layout layout;
  std::uint32_t local_nodes = 1;
  std::string folder;
  std::vector<std::string> environment;
  // Those that srun was not shown. What Slurm has set for a host, such as its topology, prevails.
  std::vector<std::string> slurm_variables;
  std::string checkpoint_folder;  // Absolute, as the launcher resolved it.
  Inherited inherited;
  bool is_check_only = false;  // Set by `tocsin doctor`: no Go will follow.
  // If set, the launcher's folder says that these runs have finished the job. A host only answers
  // whether its own agrees.
  std::optional<std::vector<std::string>> finished_runs;
  std::optional<LateStart> late_start;
  // The launcher's, which a login would not pass on.
  std::uint32_t umask = 0;
  std::uint64_t stack_limit = 0;
  bool asks_for_recorded_run = false;
  bool is_probe = false;  // The host only answers Present, and not if it has a proxy of `job`.
  std::vector<JobId> earlier_jobs;  // Those that this launcher has run.
  // A host that has had notice in its present boot only answers Notice (boot.hpp).
  bool heeds_notice = true;
  std::vector<std::string> boots_with_notice;

  [[nodiscard]] bool is_restart() const { return !earlier_jobs.empty(); }
  [[nodiscard]] JobId first_job() const { return is_restart() ? earlier_jobs.front() : job; }

  static auto fields(auto& self) {
    return std::tie(self.version, self.job, self.key, self.layout, self.local_nodes, self.folder,
                    self.environment, self.slurm_variables, self.checkpoint_folder, self.inherited,
                    self.is_check_only, self.finished_runs, self.late_start, self.umask,
                    self.stack_limit, self.asks_for_recorded_run, self.is_probe, self.earlier_jobs,
                    self.heeds_notice, self.boots_with_notice);
  }
};

// A resumed run keeps its blocks of ranks. With a checkpoint folder on each host, neither the
// launcher nor a new host has a record of those. So each host tells what its folder says, and gets
// the first answer of any, before it makes a record of its own.
struct RecordedRun {
  std::string description;  // See `describe_recorded_run`.

  static auto fields(auto& self) { return std::tie(self.description); }
};

struct AddressTable {
  std::vector<ListenAddress> nodes;  // The port is 0 for those of a host that is not ready.
  std::uint32_t hosts_to_try = 0;    // Each host tries to reach this many of those after it.

  static auto fields(auto& self) { return std::tie(self.nodes, self.hosts_to_try); }
};

// What is left of the allocation. It is sent by itself when the site has changed the limit.
struct TimeLeft {
  std::optional<std::uint32_t> seconds;  // Empty if no limit is known.

  [[nodiscard]] Instant end() const {
    return seconds ? Clock::now() + *seconds * 1s : agent::AllocationEnd::never;
  }
  static auto fields(auto& self) { return std::tie(self.seconds); }
};

struct Go {
  TimeLeft time_left;
  static auto fields(auto& self) { return std::tie(self.time_left); }
};

struct LauncherHeartbeat {};  // Lets a proxy tell a slow launcher from a dead one.
struct Stop {
  bool saves = false;  // The job is first to save itself.
  static auto fields(auto& self) { return std::tie(self.saves); }
};

// SIGUSR1 or SIGUSR2, for the ranks.
struct ProgramSignal {
  int number = 0;
  static auto fields(auto& self) { return std::tie(self.number); }
};

// Input for rank 0. Each is sent only after the previous one's StdinAck, so that a Stop never
// queues behind input. Every host gets what an InputSpool would keep, since rank 0 may move there.
struct StdinData {
  std::string text;     // Empty at the end.
  bool is_cut = false;  // With the end: there is more, which this host does not get.

  static auto fields(auto& self) { return std::tie(self.text, self.is_cut); }
};

// Acknowledges a host's Ended. The proxy stays until it arrives, because srun stops keeping a
// task's lines whole once the task has closed its output.
struct Released {};

// The launcher's terminal has closed, so no later job of its own will print lost lines again.
struct Farewell {};

struct FlushAck {
  std::uint64_t number = 0;
  agent::FlushReply reply;
  static auto fields(auto& self) { return std::tie(self.number, self.reply); }
};

using LauncherMessage =
    std::variant<JobSpec, AddressTable, Go, LauncherHeartbeat, Stop, StdinData, Released, FlushAck,
                 RecordedRun, TimeLeft, ProgramSignal, Farewell>;

struct Ready {
  std::vector<ListenAddress> nodes;
  std::vector<CheckResult> check_results;
  image::Processor processor;
  agent::InputDigest recorded_input;  // In a checkpoint folder that the launcher may not see.
  bool has_shared_journal = false;    // These two are as in snapshot::files::JournalState.
  bool is_in_shared_folder = false;

  static auto fields(auto& self) {
    return std::tie(self.nodes, self.check_results, self.processor, self.recorded_input,
                    self.has_shared_journal, self.is_in_shared_folder);
  }
};

struct Refusal {
  std::string reason;

  static auto fields(auto& self) { return std::tie(self.reason); }
};

struct BlockedPort {
  NodeId node{};
  bool udp = false;
  bool tcp = false;

  static auto fields(auto& self) { return std::tie(self.node, self.udp, self.tcp); }
};

struct Checked {
  std::vector<BlockedPort> blocked_ports;

  static auto fields(auto& self) { return std::tie(self.blocked_ports); }
};

struct OutputData {
  bool is_error = false;
  std::string text;

  static auto fields(auto& self) { return std::tie(self.is_error, self.text); }
};

// Answered by a FlushAck, which shows that the launcher has written all earlier output, or has
// failed to.
struct Flush {
  std::uint64_t number = 0;
  agent::FlushRequest request;
  static auto fields(auto& self) { return std::tie(self.number, self.request); }
};

struct StdinAck {};

// What a proxy exits with if the job has succeeded, and its Ended has not been acknowledged. srun
// learns that by another connection. It would not do to use 0, which srun gives for a lost node.
inline constexpr int unheard_success_status = 86;

struct Ended {
  agent::NodeExit outcome;
  bool has_dropped_output = false;

  static auto fields(auto& self) { return std::tie(self.outcome, self.has_dropped_output); }
};

// The host has got SIGTERM in this boot.
struct Notice {
  std::string boot;

  static auto fields(auto& self) { return std::tie(self.boot); }
};

// Answers a probe. Under --readmit, and after a Stop, it answers each heartbeat too.
struct Present {
  std::string first_lock;     // For a probe: in the host's checkpoint folder, if it has any.
  bool has_run = false;       // Likewise: whether a job has held that folder.
  bool lacks_ports = false;   // Likewise: whether a job could not start there now.
  bool has_seen_end = false;  // Likewise: whether the last job has noted its end in that folder.

  static auto fields(auto& self) {
    return std::tie(self.first_lock, self.has_run, self.lacks_ports, self.has_seen_end);
  }
};

using ProxyMessage = std::variant<Ready, Refusal, Checked, OutputData, StdinAck, Ended, Flush,
                                  RecordedRun, Present, Notice, agent::SeatChange>;

}  // namespace tocsin::launch
