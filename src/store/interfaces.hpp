// The checkpoint server runs in the agent's process, on its own thread. These are the interfaces
// between the two. No call blocks.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "base/log_event.hpp"
#include "base/time.hpp"
#include "base/wait_registry.hpp"
#include "protocol/checkpoints/crowding.hpp"
#include "protocol/checkpoints/inventory.hpp"
#include "store/pace.hpp"
#include "store/requests.hpp"

namespace tocsin::store {

// Two servers are joined by several channels, each with its own thread and connections. The first
// carries the protocol, and the rest are the workers'.
using ChannelId = std::uint8_t;
inline constexpr ChannelId server_channel = 0;

// The agent, as the server sees it. May be called from any thread.
class AgentInterface {
 public:
  // Asks for a connection to another node's server. The agent keeps trying until it has called
  // `adopt_connection` on both servers, or that node is evicted.
  virtual void dial_server(NodeId node, ChannelId channel) = 0;
  // Called about once a second while no data has reached that node for 2 s or more. A receiver that
  // is only slow to read does not count.
  virtual void on_link_stalled(NodeId node, Instant since) = 0;
  // So much has been sent to other servers, or received.
  virtual void on_bytes_moved(std::uint64_t /*bytes*/) {}
  // Before this time the server must send no data, because the agents are testing the network.
  [[nodiscard]] virtual Instant traffic_held_until() const = 0;
  virtual void log(LogEvent event) = 0;
  // A line for the user, on standard error.
  virtual void print(std::string text) = 0;
  [[nodiscard]] virtual WaitRegistry& waits() = 0;
  // A disk that had shown room for a flush of `version` has refused it for lack of room. So that
  // disk was full for a moment, and the program's own writes to it may have failed too.
  virtual void on_disk_filled(const Version& /*version*/, const std::string& /*failure*/) {}
  // Tells whether this node is writing its part of a flush. A write also counts as ended once its
  // disk is slow. `on_disk_filled` comes before the end of the write that caused it.
  virtual void on_writing(bool /*is_writing*/) {}
  // The server has run out of a resource and its state is unreliable. The node must leave the job.
  virtual void on_failure(const Error& error) = 0;

 protected:
  ~AgentInterface() = default;
};

struct Confirmation {
  Version version;  // Empty if there is none.
  Stamp heard = 0;  // When this node learned of it, by the wall clock.

  friend auto operator<=>(const Confirmation&, const Confirmation&) = default;
  static auto fields(auto& self) { return std::tie(self.version, self.heard); }
};

// Where a node has its own shards of one version, in bytes.
struct Footprint {
  std::uint64_t in_memory = 0;
  std::uint64_t spilled = 0;
  std::uint64_t in_folder = 0;
  std::optional<std::uint32_t> shard_in_folder;  // Any one.

  static auto fields(auto& self) { return std::tie(self.in_memory, self.spilled, self.in_folder); }
};

// The job's newest checkpoints, as far as this node knows.
struct Confirmed {
  Confirmation in_memory;
  Confirmation on_disk;
  Footprint footprint;  // Of `in_memory`.
  VersionFailure flush_failure;
  std::vector<Flush> aged;  // Oldest first.
  Version oldest_needed;    // On disk. Any that are older are there only for their age.
  // How often `in_memory` has changed, and how often its label did.
  std::uint64_t count = 0;
  std::uint64_t label_changes = 0;
  Pace pace;
  bool has_folder = false;
  bool folder_takes_images = false;  // These six are as in Watermarks.
  Version last;
  Version committed;
  Version published;
  bool is_closed = false;
  bool has_finished = false;

  [[nodiscard]] const Version& newest_flushed_or_failed() const {
    return std::max(on_disk.version, flush_failure.flush.version);
  }
};

// The server, as the agent sees it. Called on the agent's thread.
class ServerInterface {
 public:
  virtual ~ServerInterface() = default;

  // A SOCK_SEQPACKET socket whose other end is with a local process that asked for the store.
  virtual void adopt_process(ProcessId process, Descriptor socket) = 0;
  // A request of the agent's own. `on_reply` is called on the server's thread.
  virtual void submit(Operation operation, std::function<void(Reply)> on_reply) = 0;
  // Turns on flushing to disk. The server itself then tells the user when that goes wrong.
  virtual void use_folder(const std::string& name) = 0;
  // An authenticated, nonblocking TCP connection. `dialled` says whether this end asked for it.
  virtual void adopt_connection(NodeId peer, ChannelId channel, Descriptor socket,
                                bool dialled) = 0;
  // From now on, nothing that `node` sends may be accepted.
  virtual void on_eviction(NodeId node) = 0;
  // A node has joined, with an empty store. Its own server is first told of every earlier eviction
  // and admission, in the order of the views.
  virtual void on_admission(NodeId node) = 0;
  // This node's processes have ended for good. See Watermarks::is_closed.
  virtual void close() = 0;
  [[nodiscard]] virtual Confirmed confirmed() const = 0;
  // Returns a snapshot, so it never blocks. May be called from any thread.
  [[nodiscard]] virtual Inventory inventory() const = 0;
  // Between these two calls the server votes for no further layout, so none can be committed.
  [[nodiscard]] virtual PossibleCommits freeze_commits() = 0;
  virtual void thaw_commits() = 0;
  // Whether the committed version could not be rebuilt without these nodes and the evicted ones.
  [[nodiscard]] virtual bool would_lose_version(std::span<const NodeId> lost) const = 0;
  // Whether the other nodes would have no room for checkpoints without this one.
  [[nodiscard]] virtual bool is_indispensable() const = 0;
  // Tries whether this node has room for that load in a job of one node fewer, and keeps the disk
  // that it needs until `end_room_trial`. `done` is called on the server's thread.
  virtual void try_room(const checkpoints::Load& load, std::function<void(bool fits)> done) = 0;
  virtual void end_room_trial() = 0;
  // This node's ranks are gone, and so many are about to be restored here. The server leaves them
  // their memory until it is called with nothing, once they are back.
  virtual void expect_ranks(std::optional<std::size_t> count) = 0;
  // As CommitProtocol::on_ranks_placed.
  virtual void on_ranks_placed(std::vector<checkpoints::Bequest> images) = 0;
  // Between these two calls the ranks are running, and may grow into the memory that is reserved
  // for their images. The second returns false if they have. Those files must then not be written.
  virtual void begin_tentative_reservations() = 0;
  [[nodiscard]] virtual bool confirm_reservations() = 0;
  // Empty until the server has used one. Its thread then stops whenever that disk does.
  [[nodiscard]] virtual std::string spill_folder() const = 0;
  // Whether the program has ever looked for a checkpoint to restore.
  [[nodiscard]] virtual bool is_relied_on() const = 0;
};

}  // namespace tocsin::store
