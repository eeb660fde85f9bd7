// What a process, or the agent, may ask of its node's checkpoint server.
//
// To save:     Reserve, write the bytes, Publish. Await the version before reserving for the next.
// To restore:  Settle, or else List, to choose a version; LoadFromDisk if there is none; Fetch.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "protocol/checkpoints/shard_plan.hpp"
#include "store/memory/shard.hpp"

namespace tocsin::store {

// Turns on flushing to disk. A node keeps to the first folder that it is given this way.
struct UseFolder {
  std::string path;      // Absolute.
  std::string as_given;  // As the program named it. Its directory may differ from the server's.
  static auto fields(auto& self) { return std::tie(self.path, self.as_given); }
};

// Answered with `folder` too.
struct GetStatus {};

// Answered once the disk has taken a change to each buffer there that a process is filling. So the
// server stalls with the disk, even if only a process has met it so far.
struct TouchSpilled {};

// The agent asks this before it reserves for process images. Answered with `plan`, which it is to
// follow unless there is a `hindrance` or a `failure_text`.
struct PlanShards {
  NextVersion next;  // Each still segment that it would keep has the kind `kept_on_node`.
  bool has_guessed_sizes = false;  // They may be far too large, since memory packs.
  bool can_wait = false;
  static auto fields(auto& self) { return std::tie(self.can_wait); }
};

enum class Hindrance : std::uint8_t {
  none,
  guessed_sizes,  // They do not fit well, so ask again with the true ones.
  flush,          // It keeps the memory that is needed, so ask again later.
};

// Answered with `ticket` and a writable file of at least that size, which holds old contents; or
// with `failure_text` if the node has no room. If the answer has a `size`, an image must not
// outgrow that.
struct Reserve {
  std::uint64_t size = 0;
  // From the plan. A file in the checkpoint folder is O_PATH, as is that of a Fetch of the shard.
  // If the answer has a `keeper_socket`, the writer must lend its memory.
  std::optional<Place> place;
  bool may_overflow = false;  // For a large shard that has no `place`.
  bool is_list = false;       // See BufferPool::take_for_list. Only the agent can set it.
  static auto fields(auto& self) { return std::tie(self.size); }
};

// Reserves this node's still segment of that number in the newest version, to be published in the
// next as well. Answered with `ticket` and its entry in `shards`, unless it is missing, is
// damaged, or is not in that place.
struct Keep {
  std::uint32_t number = 0;
  Place place = Place::beside_old;
  static auto fields(auto& self) { return std::tie(self.number); }
};

// The rank has written an image of `size` bytes, and lent its memory (base/loan_format.hpp).
// Unless the answer has a `failure_text`, it must stay parked until an Await is answered.
struct Borrow {
  std::uint64_t ticket = 0;
  std::uint64_t size = 0;
  static auto fields(auto& self) { return std::tie(self.ticket, self.size); }
};

// The first `size` bytes of the reserved file become a shard. The writer must have unmapped and
// closed the file. It may have extended it a little, since no room was checked for that. Answered
// with `failure_text` if the shard was not taken.
struct Publish {
  std::uint64_t ticket = 0;
  ShardKey key;
  std::uint64_t size = 0;
  Bytes summary;  // See ShardInfo.
  static auto fields(auto& self) {
    return std::tie(self.ticket, self.key, self.size, self.summary);
  }
};

// Gives up a reservation. Closing the socket does that too.
struct Release {
  std::uint64_t ticket = 0;
  static auto fields(auto& self) { return std::tie(self.ticket); }
};

// Answered once the status shows whether `version` reaches `level`, or that a shard of it
// is lost. A confirmation waits until this node needs no rank's memory any more.
struct Await {
  Version version;
  StorageLevel level = StorageLevel::memory;
  bool is_last = false;  // The program has finished, so a stalled disk is given less time.
  // A version that was confirmed in memory before an eviction must have all its parity again. If
  // that is in doubt, the answer has a `failure_text`. On disk, every version needs that.
  bool needs_parity = false;
  bool retries = false;  // If the version's flush has failed already, it is tried once more.
  static auto fields(auto& self) {
    return std::tie(self.version, self.level, self.is_last, self.needs_parity, self.retries);
  }
};

// Precedes the first Reserve after a restore that List chose. Answered once this node holds no
// abandoned version.
struct Abandon {
  Rollback rollback;
  static auto fields(auto& self) { return std::tie(self.rollback); }
};

// Abandons every version that is neither committed nor from LoadFromDisk; all their stamps must be
// below `next`. Answered, once every node knows that, with the newest `version` that remains, so
// all nodes get the same. If that may not be whole in memory, the disks are read first. If it is
// lost even so, the answer has `failure_text` too.
struct Settle {
  Stamp next = 0;
  static auto fields(auto& self) { return std::tie(self.next); }
};

// Answered with `shards` and `lost`, by that node. An evicted node's response is empty.
struct List {
  NodeId node{};
  // If any, `shards` is what the node knows of these shards of the committed version, and not what
  // it holds.
  ShardRanges absent;
  static auto fields(auto& self) { return std::tie(self.node, self.absent); }
};

// Answered with `version` once the newest on the nodes' disks is in memory, or else with
// `failure_text` if there was one. `status.search_result` has the details.
struct LoadFromDisk {
  Stamp search = 0;            // The nodes that give the same stamp share one search.
  bool accepts_older = false;  // See Search for these four.
  bool accepts_none = false;
  bool undoes_files = false;
  Stamp wanted = 0;
  static auto fields(auto& self) {
    return std::tie(self.search, self.accepts_older, self.accepts_none, self.undoes_files,
                    self.wanted);
  }
};

// Frees this node's shards of an older version that a search has loaded beside the newest.
struct Unload {
  Version version;
  static auto fields(auto& self) { return std::tie(self.version); }
};

// This node's files can go back to what a search that `undoes_files` has given. Answered once every
// node has said so and the history is on disk, or with `failure_text` if no disk takes it.
struct RecordHistory {};

// Answered with `size`, `checksum` and a read-only file, or with `failure_text`. The reader
// compares the checksum, and asks again with `recheck` if it differs.
struct Fetch {
  ShardKey key;
  bool recheck = false;
  std::vector<NodeId> holders;  // Needed only for a version that has no layout yet.
  static auto fields(auto& self) { return std::tie(self.key, self.recheck, self.holders); }
};

// Answered once `status.claim_granted`, or `status.world_granted`, is of that epoch.
struct RequestClaim {
  Claim claim;
  bool is_for_world = false;
  static auto fields(auto& self) { return std::tie(self.claim, self.is_for_world); }
};

// Says which versions the job's processes have outlived (protocol/checkpoints/fallbacks.hpp).
struct NoteOutlived {
  Stamp by_all = 0;
  Stamp by_any = 0;
  static auto fields(auto& self) { return std::tie(self.by_all, self.by_any); }
};

// See Watermarks::aged_floor.
struct GiveUpAged {
  Stamp below = 0;
  static auto fields(auto& self) { return std::tie(self.below); }
};

// The process was interrupted, and no longer waits for its earlier requests. There is no response.
struct StopWaiting {};

// The node has lost its majority, and is about to exit. Answered once it has written what it holds
// of the newest version (salvage.hpp), or its disk has failed or stalled.
struct Salvage {};

using Operation = std::variant<UseFolder, GetStatus, Reserve, Publish, Release, Await, Abandon,
                               Settle, List, LoadFromDisk, Fetch, StopWaiting, RequestClaim,
                               RecordHistory, TouchSpilled, Salvage, NoteOutlived, Borrow,
                               GiveUpAged, checkpoints::LeaveRequest, Unload, Keep, PlanShards>;

struct Request {
  std::uint64_t id = 0;
  Operation operation;
  static auto fields(auto& self) { return std::tie(self.id, self.operation); }
};

struct Response {
  std::uint64_t request_id = 0;
  Watermarks status;
  std::string failure_text;
  std::uint64_t ticket = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  Version version;
  std::vector<ShardInfo> shards;
  ShardRanges lost;    // The shards of the committed version that cannot be rebuilt.
  std::string folder;  // The one that this node uses.
  // Only the agent gets the rest, so they are never encoded.
  std::shared_ptr<Descriptor> keeper_socket;
  ShardPlan plan;
  Hindrance hindrance = Hindrance::none;
  // After a Borrow has failed, another try would go differently. After a Fetch, another host's may.
  bool may_retry = false;
  // The file of a Reserve or a Fetch is in the checkpoint folder, or would be but for a failure.
  bool is_for_folder = false;

  static auto fields(auto& self) {
    return std::tie(self.request_id, self.status, self.failure_text, self.ticket, self.size,
                    self.checksum, self.version, self.shards, self.lost, self.folder);
  }
};

struct Reply {
  Response response;
  Descriptor file;
};

}  // namespace tocsin::store
