// The messages between a process and its agent. The process picks each `request_id`.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/agreement_types.hpp"
#include "base/ids.hpp"
#include "base/log_event.hpp"
#include "board/code_file.hpp"
#include "board/slingshot_access.hpp"

namespace tocsin::board {

// The process now holds its liveness lock. Under a wrapper, `pid` is not the agent's own child.
struct Attached {
  std::int32_t pid = 0;
  static auto fields(auto& self) { return std::tie(self.pid); }
};

// Follows Attached, and is sent again when the process has loaded more.
struct CodeLoaded {
  std::vector<CodeFile> files;
  std::uint64_t search_paths = 0;  // See checksum_of_search_paths.
  static auto fields(auto& self) { return std::tie(self.files, self.search_paths); }
};

// Sent from the handler of a fatal signal, because writing the core may take minutes.
struct Dying {
  std::int32_t signal = 0;
  static auto fields(auto& self) { return std::tie(self.signal); }
};

struct Revoke {
  ContextId group;
  static auto fields(auto& self) { return std::tie(self.group); }
};

// A collective has failed although this dead process's completed-collective counts covered it.
struct InvalidateCompletedCollectives {
  ProcessId process;
  static auto fields(auto& self) { return std::tie(self.process); }
};

// Answered by a LinkOpened to both ends, or by the death of `peer`.
struct Dial {
  ProcessId peer;
  // The first dial of one end is 1, and that of the other 2. A higher one replaces a connection.
  static constexpr std::uint32_t first_number_max = 2;
  std::uint32_t number = 0;  // The agents pass it to both ends.
  static auto fields(auto& self) { return std::tie(self.peer, self.number); }
};

// A link to `node` has delivered nothing for this long. Repeated each second while that lasts.
struct LinkStalled {
  NodeId node{};
  std::uint64_t milliseconds = 0;
  static auto fields(auto& self) { return std::tie(self.node, self.milliseconds); }
};

// A record from `node` failed its checksum. The link has it sent again.
struct RecordCorrupted {
  NodeId node{};
  bool by_fabric = false;
  static auto fields(auto& self) { return std::tie(self.node, self.by_fabric); }
};

// The job has asked for libfabric, but TCP carries some or all of the process's messages.
struct FellBackToTcp {
  std::string reason;  // For the user.
  static auto fields(auto& self) { return std::tie(self.reason); }
};

// The fabric carries the process's long messages, but in packets, and not by RDMA.
struct FellBackToCopies {
  std::string reason;  // For the user.
  static auto fields(auto& self) { return std::tie(self.reason); }
};

// Until CreationEnded, the process may come to use a context id that it does not know yet.
struct CreationBegan {
  std::uint64_t request_id = 0;  // From 1: a spawned process starts inside creation 0.
  static auto fields(auto& self) { return std::tie(self.request_id); }
};

struct CreationEnded {
  std::uint64_t request_id = 0;
  std::optional<ContextId> group;  // In use from now until ReleaseContextId.
  static auto fields(auto& self) { return std::tie(self.request_id, self.group); }
};

// Answered by ContextIdAllocated. Every member of the new group must be inside its creation by now.
struct AllocateContextId {
  std::uint64_t request_id = 0;
  std::vector<ProcessId> members;
  bool is_loan = false;  // The asker may never hold the id, and can do without it.
  static auto fields(auto& self) { return std::tie(self.request_id, self.members, self.is_loan); }
};

struct ReleaseContextId {
  ContextId group;
  static auto fields(auto& self) { return std::tie(self.group); }
};

// Answered by AgreementDecided. A vote that wants a group implies CreationBegan for `request_id`,
// and the decision implies CreationEnded with the new group. That saves two messages per rank.
struct Agree {
  AgreementKey key;
  std::vector<ProcessId> members;  // In any order.
  Vote vote;
  std::uint64_t request_id = 0;
  static auto fields(auto& self) {
    return std::tie(self.key, self.members, self.vote, self.request_id);
  }
};

// The program has set an error handler that is not fatal. Sent once.
struct HandlesErrors {};

// The deaths that calls have reported to the program. Sent in MPI_Finalize, since only a survivor
// counts. The agent itself sees those that an agreement reports.
struct ToldOfDeaths {
  std::vector<ProcessId> processes;
  static auto fields(auto& self) { return std::tie(self.processes); }
};

// The command is the first `words_kept` words of the job's command number `program`, which name the
// program and its wrappers, followed by `words`.
struct SpawnArguments {
  std::uint32_t words_kept = 1;
  std::vector<std::string> words;
  std::uint32_t program = 0;
  static auto fields(auto& self) { return std::tie(self.words_kept, self.words, self.program); }
};

// Starts the job's own program on `node`, with the sender as its parent. Answered by Spawned.
struct Spawn {
  std::uint64_t request_id = 0;
  NodeId node{};
  std::optional<SpawnArguments> arguments;  // By default, those of the job.
  std::optional<std::uint32_t> rank;        // The world rank that it replaces.
  bool is_last_resort = false;  // Every node has refused once, so even an excluded one accepts.
  std::optional<ContextId> repairs;  // A node gives all spawns of one repair the same answer.
  static auto fields(auto& self) {
    return std::tie(self.request_id, self.node, self.arguments, self.rank, self.is_last_resort,
                    self.repairs);
  }
};

// Answered by Finalized, once every live process of the job has sent it.
struct Finalizing {
  std::int32_t witness = 0;  // See exit_witness.hpp. Zero if there is none.
  bool departs = false;      // It is connected to no other process, and need not wait for any.
  // The inode of the pid namespace in which `witness` has that id. Zero if it is the agent's.
  std::uint64_t pid_namespace = 0;
  static auto fields(auto& self) {
    return std::tie(self.witness, self.departs, self.pid_namespace);
  }
};

// A wrapped program is about to call exec after MPI_Finalize, and waits until the agent has tried
// to trace it. Answered by ProcessSlot::may_execute.
struct Executing {};

struct Abort {
  std::int32_t status = 1;
  std::string reason;               // Completes "The job stopped because ...".
  std::optional<ProcessId> victim;  // The death that led to it; the agents know how it died.
  // The other ranks get a moment to reach their own MPI_Abort, since one of them may be about to
  // print the reason. The sender follows this with Finalizing, and waits to be killed.
  bool has_grace = false;
  static auto fields(auto& self) {
    return std::tie(self.status, self.reason, self.victim, self.has_grace);
  }
};

// Descriptors: one end of a new channel, for the node's checkpoint server.
struct OpenStore {};

// Descriptors: one end of a new CheckpointChannel.
struct OpenCheckpointChannel {
  bool awaits_image = false;  // The process is a restorer, and has not attached.
  static auto fields(auto& self) { return std::tie(self.awaits_image); }
};

// Memory that processes of one node share, named by the part of the file that it maps.
struct RegionId {
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;

  friend auto operator<=>(const RegionId&, const RegionId&) = default;
  static auto fields(auto& self) { return std::tie(self.inode, self.offset, self.size); }
};

// The process is about to be saved, and maps these. Answered by RegionsPlaced, which therefore
// follows the replies to all of its earlier requests.
struct PlaceRegions {
  std::vector<RegionId> regions;
  static auto fields(auto& self) { return std::tie(self.regions); }
};

// Descriptors: a memfd, or none if it could not be made. Each of `receivers`, which are on this
// node, is sent a MemoryShared with the same.
struct ShareMemory {
  std::vector<ProcessId> receivers;
  ContextId group;
  std::uint32_t round = 0;
  static auto fields(auto& self) { return std::tie(self.receivers, self.group, self.round); }
};

// A hidden file of the library's. If the job ends while it is in use, the agent removes it.
struct TemporaryFile {
  std::string path;
  bool is_in_use = true;
  static auto fields(auto& self) { return std::tie(self.path, self.is_in_use); }
};

// A LogEvent is written to the event log.
using AgentRequest =
    std::variant<Attached, Dying, Revoke, InvalidateCompletedCollectives, Dial, LinkStalled,
                 RecordCorrupted, CreationBegan, CreationEnded, AllocateContextId, ReleaseContextId,
                 Agree, HandlesErrors, Spawn, Finalizing, Abort, OpenStore, TemporaryFile, LogEvent,
                 CodeLoaded, OpenCheckpointChannel, PlaceRegions, ToldOfDeaths, ShareMemory,
                 Executing, FellBackToTcp, FellBackToCopies>;

// See deferred_requests.hpp.
[[nodiscard]] inline bool is_deferrable(const AgentRequest& request) {
  return std::holds_alternative<CreationBegan>(request) ||
         std::holds_alternative<CreationEnded>(request) ||
         std::holds_alternative<ReleaseContextId>(request);
}

// `count` consecutive world ranks, which are the first `count` processes of `node`.
struct RankBlock {
  NodeId node{};
  std::uint32_t count = 0;
  static auto fields(auto& self) { return std::tie(self.node, self.count); }
};

// The first reply, which is in the channel before the process starts. Descriptors: the board, the
// process's doorbell eventfd, and the board's broadcast eventfd.
struct StartupInfo {
  ProcessId self;
  std::uint32_t node_count = 0;
  std::vector<RankBlock> world;          // This attempt's first processes. Other nodes are spares.
  std::vector<RankBlock> initial_world;  // Where those ranks would be, had no node been lost.
  std::optional<ProcessId> parent;       // Set for a spawned process, which is not in `world`.
  std::string node_name;
  std::optional<std::string> fabric_host;  // If libfabric is wanted: the node's numeric address.
  SlingshotAccess slingshot;
  bool checksums = true;             // Whether links between nodes check their records.
  std::vector<std::string> command;  // What the agent ran, which may be a wrapper.
  Generation generation = 0;         // Not in `self` if that is a logical id.
  // Logical nodes that share a host share its board. See `AgentClient::slot_of`.
  std::uint32_t slot_stride = 1;
  std::uint32_t slot_offset = 0;
  bool is_protected = false;
  JobId job{};
  std::int64_t job_start_ns = 0;  // By the wall clock of this host.
  std::int64_t outage_timeout_ms = 0;
  std::uint32_t program = 0;       // Which of those on mpiexec's command line it runs, from 0.
  std::uint32_t appnum = 0;        // MPI_APPNUM: `program`, but 0 in a child of MPI_Comm_spawn.
  std::string initial_errhandler;  // For a process whose wrapper has dropped that variable.
  static auto fields(auto& self) {
    return std::tie(self.self, self.node_count, self.world, self.initial_world, self.parent,
                    self.node_name, self.fabric_host, self.slingshot, self.checksums, self.command,
                    self.generation, self.slot_stride, self.slot_offset, self.is_protected,
                    self.job, self.job_start_ns, self.outage_timeout_ms, self.program, self.appnum,
                    self.initial_errhandler);
  }
};

// Descriptors, within a node: a new memfd of size zero, and the peer's doorbell.
// Between nodes: a connected socket, whose next byte is the peer's first.
struct LinkOpened {
  ProcessId peer;
  bool dialled_here = false;
  std::uint32_t dial_number = 0;
  static auto fields(auto& self) {
    return std::tie(self.peer, self.dialled_here, self.dial_number);
  }
};

struct ContextIdAllocated {
  std::uint64_t request_id = 0;
  std::optional<ContextId> group;  // Empty if all of the node's ids are in use.
  static auto fields(auto& self) { return std::tie(self.request_id, self.group); }
};

// Descriptors, with a new group: either none, or the same new memfd for all of the node's members.
struct AgreementDecided {
  static constexpr std::size_t memory_per_member = std::size_t{264} << 10;  // Mostly untouched.

  AgreementKey key;
  Decision decision;
  static auto fields(auto& self) { return std::tie(self.key, self.decision); }
};

struct Spawned {
  std::uint64_t request_id = 0;
  std::optional<ProcessId> process;  // Empty if the node is gone, excluded, or could not start it.
  bool is_deferred = false;          // For a checkpoint. The parent is to ask again.
  static auto fields(auto& self) {
    return std::tie(self.request_id, self.process, self.is_deferred);
  }
};

struct Finalized {};

// A restore puts all of a node's shared regions into one file.
struct RegionPlace {
  std::uint64_t offset = 0;
  // These bytes of the region go into this process's image, and into no other.
  std::uint64_t share_start = 0;
  std::uint64_t share_end = 0;
  static auto fields(auto& self) { return std::tie(self.offset, self.share_start, self.share_end); }
};

struct RegionsPlaced {
  std::vector<RegionPlace> places;  // In the order of the request.
  static auto fields(auto& self) { return std::tie(self.places); }
};

struct MemoryShared {
  ContextId group;
  std::uint32_t round = 0;
  static auto fields(auto& self) { return std::tie(self.group, self.round); }
};

using AgentReply = std::variant<StartupInfo, LinkOpened, ContextIdAllocated, AgreementDecided,
                                Spawned, Finalized, RegionsPlaced, MemoryShared>;

}  // namespace tocsin::board
