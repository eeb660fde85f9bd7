// The agent is one process per node. It starts and monitors the node's ranks, and runs the
// fault-tolerance protocols with the other nodes on their behalf.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "agent/app_context.hpp"
#include "agent/bootstrap/hello.hpp"
#include "agent/children/inherited_files.hpp"
#include "agent/children/input_spool.hpp"
#include "agent/network/address.hpp"
#include "agent/output/child_output.hpp"
#include "agent/output/flush.hpp"
#include "agent/output/transcript.hpp"
#include "agent/protect_settings.hpp"
#include "base/descriptor.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"
#include "protocol/membership/view_log.hpp"
#include "protocol/recovery/placement.hpp"
#include "protocol/settings.hpp"
#include "store/settings.hpp"

namespace tocsin::agent {

// The exit status of a node that was evicted, or that lost the majority and timed out.
inline constexpr int fenced_status = 75;

struct AgentSettings {
  // The same on every node.
  JobId job{};
  Bytes key;  // The contents of the key file.
  // By seat, evicted nodes included. The agent appends each node that joins, so other threads must
  // not read this.
  std::vector<NodeAddress> nodes;
  std::size_t newcomer_count = 0;  // The last so many of `nodes` joined after the job had formed.
  std::uint32_t rank_count = 1;
  std::uint32_t spare_nodes = 0;
  std::vector<std::uint32_t> block_sizes;  // See protocol::JobShape.
  std::uint16_t max_restarts = 0;
  std::optional<ProtectSettings> protect;
  Duration pause_tolerance = 3s;
  std::optional<Duration> stall_timeout = 30s;      // Empty means never.
  std::optional<Duration> progress_warning = 5min;  // Empty means never.
  // Saves the rest of an allocation that a hang would waste. It is off because a long computation
  // looks the same: set it if the longest time without MPI is known. journal/hung-and-slow-jobs.md.
  std::optional<Duration> hang_timeout;
  Duration outage_timeout = 5min;
  bool checksums = true;  // Whether data between nodes is checked from end to end.
  std::optional<std::size_t> overlay_degree;  // An upper limit. Empty: chosen by job size.
  std::vector<std::string> command;           // The program (found in PATH) and its arguments.
  // Empty unless the job has several programs. `command` is then that of the first.
  std::vector<AppContext> app_contexts;

  NodeId self{};
  std::string rack;  // The name of this node's. Empty if it has none.
  // If this node has joined a running job: the views up to the one that admitted it, and how long
  // the job had run by then.
  std::vector<protocol::ViewChange> history;
  Duration job_age_at_start{};
  // How many nodes one mpiexec has forked. That is all of them, if the hosts are loopback
  // addresses.
  std::uint32_t nodes_per_mpiexec = 1;
  std::vector<std::string> environment;  // NAME=VALUE, on top of the agent's own.
  store::RoomSettings checkpoint_room;
  std::string events_path;      // Appended to, so nodes can share it. Empty means none.
  std::string audit_library;    // The path of src/audit's library.
  bool has_own_output = false;  // No launcher merges its output with that of lower nodes.
  bool sigterm_leaves = false;  // SIGTERM takes this node out, and the job goes on.
  // Set if ranks are to use libfabric: this node's numeric address.
  std::optional<std::string> fabric_host;

  // Ranks use these two to tell whether the machine is oversubscribed.
  std::uint32_t nodes_on_machine = 1;
  std::size_t usable_cores = 1;
  std::vector<cpu_set_t> core_shares;  // To bind this node's ranks to, one each. May be empty.

  [[nodiscard]] std::size_t founder_count() const { return nodes.size() - newcomer_count; }
  // A run that has resumed on fewer hosts keeps its logical nodes.
  [[nodiscard]] std::size_t node_count_for_ranks() const {
    return std::max(founder_count(), block_sizes.size());
  }
  // Leaves in `nodes` the founders, and the nodes that these views admit.
  void set_newcomers(std::span<const protocol::ViewChange> views);
  void add_newcomers(std::span<const protocol::Admission> admissions);
};

[[nodiscard]] protocol::JobShape shape_of(const AgentSettings& settings);
[[nodiscard]] protocol::Settings protocol_settings(const AgentSettings& settings, NodeId self);

[[nodiscard]] inline bool has_checkpoint_folder(const AgentSettings& settings) {
  return settings.protect && !settings.protect->folder.empty();
}
// Whether SIGTERM leads to a checkpoint first, which may take long.
[[nodiscard]] inline bool saves_on_sigterm(const AgentSettings& settings) {
  return has_checkpoint_folder(settings) || (settings.protect && settings.sigterm_leaves);
}

// A node has been admitted to the job, or evicted from it.
struct SeatChange {
  NodeId node{};
  std::string name;  // Of a node that has been admitted.
  bool is_evicted = false;

  static auto fields(auto& self) { return std::tie(self.node, self.name, self.is_evicted); }
};

struct Resources {
  Descriptor datagram_socket;                     // Bound.
  Descriptor stream_socket;                       // Bound. The agent makes it listen.
  std::shared_ptr<const InputSpool> input_spool;  // Rank 0's standard input. Null for none.
  // Null unless the job can roll back or restart.
  std::shared_ptr<const InheritedFiles> inherited_files;

  // Takes the reading ends of a new process's standard output and error. Must not block.
  // `rank` labels its lines, if the user has asked for that. If not set, children share the agent's
  // streams. `stamp` is as in PieceHeader, or 0 for the runtime's own lines.
  std::function<ChildOutput(Descriptor output, Descriptor errors, std::optional<std::uint32_t> rank,
                            std::uint64_t stamp)>
      forward_output;
  // For the transcript. May be unset.
  std::function<void(std::uint64_t first_stamp, GenerationStart start)> note_generation;
  FlushSocket output_flushes;  // Answered once a child has been forwarded.
  // Prints whole lines to standard error. Must not block. If not set, the agent writes them itself.
  std::function<void(std::string lines)> print;
  // When the write of output to a file that is now under way began, if any. May be unset.
  std::function<std::optional<Instant>()> output_busy_since;
  // Tells a launcher which nodes the job has. It may be unset, and must not block.
  std::function<void(const SeatChange&)> report_seat;
  // Sees each datagram first, and returns true if it belongs to the bootstrap protocol.
  std::function<bool(int socket, const SocketAddress& sender, ByteView datagram)> answer_bootstrap;
  // What a machine must have been started with, in order to join. If empty, none can.
  std::vector<JobParameter> join_parameters;

  // These are set if the agent's parent is a supervisor. The pipe closes when the supervisor
  // dies, and the node then leaves the job. The first function stores the Paxos acceptor state
  // where it will outlive the agent (see protocol::Effects). The second tells the supervisor how
  // long the node's processes may run. Neither may block.
  Descriptor supervisor;
  std::function<void(ByteView saved_state)> save_acceptor_state;
  std::function<void(Instant until)> publish_lease;
  // Called again and again while the node stays only for its last flush, which has its own limit.
  std::function<void()> note_saving;

  // A program that was run without a launcher, and started this agent: it is rank 0.
  struct Singleton {
    pid_t pid = 0;
    Descriptor channel;
  };
  std::optional<Singleton> singleton;
};

struct NodeExit {
  enum class Cause : std::uint8_t {
    other,
    notice,       // The node has left on SIGTERM.
    drained,      // It has left because it was asked to.
    no_majority,  // It has given up on the majority, or has asked to join and found no job.
    outage,       // The job has given up on the network.
    preempted,    // The job has stopped for its hosts' notices, and --readmit is to resume it.
    no_restore,   // The job could not go back to a checkpoint on the hosts that it had.
  };

  int status = 0;            // To exit with.
  bool job_is_over = false;  // If not, this node left or was fenced off, and others may go on.
  bool is_final = false;     // If not, this node may have ended it alone, while cut off.
  std::vector<NodeId> evicted;
  std::vector<NodeId> unconfirmed;     // The nodes whose last flush the launcher did not answer.
  std::vector<std::string> newcomers;  // The names of the nodes that have joined, by seat.
  Cause cause = Cause::other;
  std::optional<NodeId> node;  // Whose word this is. Empty if no agent has run.

  [[nodiscard]] bool knows_more_than(const NodeExit& other) const {
    return std::tuple(job_is_over, is_final, evicted.size() + newcomers.size()) >
           std::tuple(other.job_is_over, other.is_final,
                      other.evicted.size() + other.newcomers.size());
  }
  static auto fields(auto& self) {
    return std::tie(self.status, self.job_is_over, self.is_final, self.evicted, self.unconfirmed,
                    self.newcomers, self.cause, self.node);
  }
};

// Call before starting any thread: the agent reads SIGINT, SIGTERM, SIGHUP and SIGCHLD from a
// descriptor, which needs them blocked in every thread.
void block_signals();

// Runs this node until its part in the job is over. By then every process that it started has
// exited, and so have their descendants. Call it on the main thread, in a process that has no other
// children. Throws Error if the node cannot be set up.
[[nodiscard]] NodeExit run(const AgentSettings& settings, Resources resources);

}  // namespace tocsin::agent
