#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/checkpoints/aged_versions.hpp"
#include "protocol/checkpoints/fallbacks.hpp"
#include "protocol/checkpoints/history.hpp"
#include "protocol/checkpoints/layout.hpp"
#include "protocol/checkpoints/leavers.hpp"
#include "protocol/checkpoints/view.hpp"

namespace tocsin::checkpoints {

enum class StorageLevel : std::uint8_t { memory, disk };

enum class VersionState : std::uint8_t {
  open,
  confirmed,
  failed,
  superseded,  // A newer version is committed, or this one is abandoned. It will not be confirmed.
};

// A restore, which abandons every uncommitted version other than the restored one.
struct Rollback {
  Stamp next = 0;  // The first stamp of the versions saved after the restore.
  Version restored;

  friend auto operator<=>(const Rollback&, const Rollback&) = default;
  static auto fields(auto& self) { return std::tie(self.next, self.restored); }
};

// The store holds one series of versions, so of several communicators with no member in common only
// one may use it. The first to ask is known by one of its members.
struct Claim {
  std::uint64_t epoch = 0;  // Grows with each restart or shrink, which divide the job anew.
  ProcessId member;
  std::int32_t rank = -1;  // The member's in the whole job, if a replacement would take that over.

  friend auto operator<=>(const Claim&, const Claim&) = default;
  static auto fields(auto& self) { return std::tie(self.epoch, self.member, self.rank); }
};

// A node's part in a layout is called its seat. A seat that is read back from disk may be hosted by
// any node of the job that reads it.
struct HostedSeat {
  NodeId seat{};
  NodeId host{};

  friend auto operator<=>(const HostedSeat&, const HostedSeat&) = default;
  static auto fields(auto& self) { return std::tie(self.seat, self.host); }
};

// A layout on disk, and the nodes that have read its seats.
struct LoadedLayout {
  Layout layout;
  std::vector<HostedSeat> seats;

  friend auto operator<=>(const LoadedLayout&, const LoadedLayout&) = default;
  static auto fields(auto& self) { return std::tie(self.layout, self.seats); }
};

// Tells nodes to rebuild the shards that no live node holds.
struct Adoption {
  DecisionId id;
  Directory heirs;
  LoadedLayout source;  // Empty if the parity is that of the committed layout.

  friend auto operator<=>(const Adoption&, const Adoption&) = default;
  static auto fields(auto& self) { return std::tie(self.id, self.heirs, self.source); }
};

struct StartedFlush {
  Flush flush;
  DecisionId layout;  // The flush is abandoned if the view changes from this one's.
  Leavers leavers;    // Their parts are empty, and count in no majority.

  friend auto operator<=>(const StartedFlush&, const StartedFlush&) = default;
  static auto fields(auto& self) { return std::tie(self.flush, self.layout, self.leavers); }
};

// The nodes that wrote a confirmed flush.
struct Writers {
  Flush flush;
  std::uint32_t view = 0;
  std::uint32_t node_count = 0;
  bool share_folder = false;  // Each saw all the parts, so none is lost with a node.
  Leavers leavers;            // As in StartedFlush.
  // A later job can resume it without any so many of the other writers' disks.
  std::uint32_t spare_disks = 0;

  // Whether a flush by the nodes of `now` would survive losses that this one no longer does.
  [[nodiscard]] bool are_outdated(const View& now) const {
    return flush && (share_folder ? node_count < now.node_count() : view < now.number());
  }
  // Whether `node` has seen all the parts. A node that joined later may have a folder of its own.
  [[nodiscard]] bool share_folder_with(NodeId node) const {
    return share_folder && index_of(node) < node_count;
  }
  // Whether a later job could resume it without those nodes' own disks.
  [[nodiscard]] bool can_spare(const std::vector<NodeId>& nodes) const {
    const auto is_counted = [this](NodeId node) { return !has_node(leavers, node); };
    return std::ranges::count_if(nodes, is_counted) <= spare_disks;
  }

  friend auto operator<=>(const Writers&, const Writers&) = default;
  static auto fields(auto& self) {
    return std::tie(self.flush, self.view, self.node_count, self.share_folder, self.leavers,
                    self.spare_disks);
  }
};

struct VersionFailure {
  Flush flush;  // `begun` is 0 for a failure in memory.
  std::string reason;

  friend auto operator<=>(const VersionFailure&, const VersionFailure&) = default;
  static auto fields(auto& self) { return std::tie(self.flush, self.reason); }
};

// A request to bring the newest version on the nodes' disks into memory.
struct Search {
  Stamp id = 0;
  bool accepts_older = false;  // Than the newest that is known to have been committed.
  bool accepts_none = false;   // If no older one is whole either, the job begins afresh.
  bool undoes_files = false;   // The agents will take the files back to the result.
  // If not 0, no other version will do. Unless `undoes_files`, the newer ones stay valid.
  Stamp wanted = 0;

  friend auto operator<=>(const Search&, const Search&) = default;
  static auto fields(auto& self) {
    return std::tie(self.id, self.accepts_older, self.accepts_none, self.undoes_files, self.wanted);
  }
};

// Tells nodes to read seats of a flush.
struct LoadOrder {
  DecisionId id;
  Flush flush;
  bool with_parity = false;
  std::vector<HostedSeat> seats;

  friend auto operator<=>(const LoadOrder&, const LoadOrder&) = default;
  static auto fields(auto& self) {
    return std::tie(self.id, self.flush, self.with_parity, self.seats);
  }
};

struct SearchResult {
  Stamp search = 0;
  Version version;    // Empty if none could be loaded.
  Directory holders;  // Of that version's shards, in memory.
  Version lost;       // If none could: the newest that was ever committed, if there is one.
  std::uint32_t lost_shards = 0;
  // The newest committed version that a job or `tocsin rewind` has gone back past, unless `lost` is
  // newer. It may be whole.
  Version given_up;
  std::string failure;     // A disk that may hold a newer version has failed, or memory ran out.
  Stamp newest_stamp = 0;  // Of any version, flush or branch that was seen.
  // If not 0, `lost` was not read: of this many parts, too few are there to rule out a newer one.
  std::uint32_t parts_written = 0;
  ShardRanges parts_found;
  bool counts_start = false;  // Those are parts of the run's start, since `lost` is only salvaged.
  // `lost` has parts but no commit record, and nothing shows that it was unfinished.
  bool lacks_record = false;
  // No version is left, but a branch shows that a job had resumed from one.
  bool has_vanished = false;

  [[nodiscard]] bool has_loss() const { return lost || has_vanished; }

  friend auto operator<=>(const SearchResult&, const SearchResult&) = default;
  static auto fields(auto& self) {
    return std::tie(self.search, self.version, self.holders, self.lost, self.lost_shards,
                    self.given_up, self.failure, self.newest_stamp, self.parts_written,
                    self.parts_found, self.counts_start, self.lacks_record, self.has_vanished);
  }
};

// Every disk has recorded that revision of the history, or has failed or stalled.
struct HistoryRecord {
  std::uint32_t revision = 0;
  std::string failure;  // Set if none has.

  friend auto operator<=>(const HistoryRecord&, const HistoryRecord&) = default;
  static auto fields(auto& self) { return std::tie(self.revision, self.failure); }
};

// The nodes without which the others would have no room for versions like that layout's.
struct Crowding {
  DecisionId layout;
  std::vector<NodeId> indispensable;

  friend auto operator<=>(const Crowding&, const Crowding&) = default;
  static auto fields(auto& self) { return std::tie(self.layout, self.indispensable); }
};

// The progress of the job's checkpoints. Each watermark only advances, and records a fact that
// stays true, so any two sets can be merged by taking maxima, whoever sent them and however late.
struct Watermarks {
  bool is_in_use = false;  // Some node has saved or searched.
  Layout encoding;         // Nodes are to compute their parity in this layout.
  // All its parity was computed. Older versions must not be restored.
  Layout committed;
  // Every node knew that this layout was committed. The program may be told, and older ones
  // dropped.
  DecisionId in_memory;
  VersionFailure memory_failure;  // Too few nodes have room for its parity.
  // A node has lost a shard that it held only in a rank's memory, in pages that the kernel may
  // take, or on a failing disk. Nobody is to wait for that version, though it may yet be committed.
  VersionFailure lost_shard;
  bool is_short_of_memory = false;  // Some node has had room for only one copy of its shards.
  Crowding crowding;
  Adoption adoption;
  DecisionId damaged;          // Some node could neither fetch nor rebuild a shard of that layout.
  DecisionId without_heirs;    // In that view, no node could take the version's missing shards.
  HandOverAnswer handed_over;  // The version in memory no longer depends on those nodes.
  HandOverAnswer released;     // Nor does the one on disk, unless its flush has failed.
  HandOverAnswer held_back;    // The other nodes could not take over from them.
  Rollback rollback;
  // Every node knew of that rollback. Its abandoned versions may be dropped.
  Stamp rollback_settled = 0;
  Claim claim_requested;
  Claim claim_granted;  // The root grants one in each epoch.
  // The same among worlds: the job's first, and those of MPI_Comm_spawn. They count their
  // recoveries separately, so only a restart begins an epoch.
  Claim world_requested;
  Claim world_granted;

  std::string folder;                // For nodes that have no rank to name the folder.
  bool folder_takes_images = false;  // Some node has found it shared, and keeps its images there.
  Version flush_requested;           // A rank is waiting for it to reach the disk.
  Version last;                      // The program has finished, and this is its last.
  Version published;                 // The newest of which some node has been given a shard.
  // Every node's processes have ended, and all that they saved is confirmed in memory or never will
  // be.
  bool is_closed = false;
  bool has_finished = false;  // The ranks have themselves told what became of their last version.
  StartedFlush flushing;
  Flush written;  // Enough of it was on disk.
  PartCount parts_written;
  // Every node knew that, so none will remove it as unfinished. Nodes may add the commit record.
  Flush written_settled;
  Flush on_disk;    // The record was added. The program may be told, and older flushes removed.
  Writers writers;  // Of `on_disk`.
  VersionFailure degraded;       // It is on disk, but without the files of some nodes.
  VersionFailure flush_failure;  // The root has aborted that flush.
  Flush retry_requested;  // That flush had failed already when somebody began to wait for it.
  // The newest versions that every process of a protected job has outlived, and that any has.
  Stamp outlived_by_all = 0;
  Stamp outlived_by_any = 0;
  Fallbacks fallbacks;  // Flushes older than `on_disk` that are not to be removed.
  bool is_protected = false;
  AgedVersions aged;
  Stamp aged_floor = 0;  // Some node has given up the aged versions below this stamp.

  Search search;
  LoadOrder loading;
  SearchResult search_result;
  Version resumed;  // The newest that a search has loaded. It may not be committed yet.
  // Rollbacks whose version may not be whole in memory, so that they need a search.
  Stamp reload_requested = 0;
  Stamp reload_begun = 0;
  History history;
  // Every node has accepted that revision, so no later root can overlook it. Nodes may record it.
  std::uint32_t history_settled = 0;
  HistoryRecord history_recorded;

  // Counts the changes in the job's remaining Work. It grows every second or so for as long as a
  // long save, flush or rebuild is getting on, which tells a slow one from one that is stuck.
  std::uint64_t work_changes = 0;

  friend bool operator==(const Watermarks&, const Watermarks&) = default;
  static auto fields(auto& self) {
    return std::tie(
        self.is_in_use, self.encoding, self.committed, self.in_memory, self.memory_failure,
        self.lost_shard, self.is_short_of_memory, self.crowding, self.adoption, self.damaged,
        self.without_heirs, self.rollback, self.rollback_settled, self.claim_requested,
        self.claim_granted, self.world_requested, self.world_granted, self.folder,
        self.folder_takes_images, self.flush_requested, self.last, self.flushing, self.written,
        self.parts_written, self.written_settled, self.on_disk, self.degraded, self.flush_failure,
        self.search, self.loading, self.search_result, self.resumed, self.reload_requested,
        self.reload_begun, self.history, self.history_settled, self.history_recorded,
        self.work_changes, self.outlived_by_all, self.outlived_by_any, self.fallbacks, self.writers,
        self.retry_requested, self.is_protected, self.aged, self.aged_floor, self.published,
        self.is_closed, self.has_finished, self.handed_over, self.released, self.held_back);
  }

  // Such a version is not to be committed.
  [[nodiscard]] bool is_abandoned(const Version& version) const;
  // Whether a shard of that version, if a rank publishes it only now, is of no use.
  [[nodiscard]] bool comes_too_late(const Version& version) const {
    return is_abandoned(version) || version < in_memory.version;
  }
  [[nodiscard]] bool is_rollback_settled() const { return rollback_settled == rollback.next; }
  // Whether a node may overwrite its shards of older versions with those of this one.
  [[nodiscard]] bool has_replaced_older(const Version& version) const;
  // No rollback may go back further.
  [[nodiscard]] const Version& newest_safe() const {
    return std::max(committed.version(), resumed);
  }
  [[nodiscard]] PartCount parts_written_of(const Flush& flush) const {
    return parts_written.flush == flush ? parts_written : PartCount{flush};
  }
  // The newest flush that is confirmed and not void, or else the one that the job began from.
  [[nodiscard]] const Flush& newest_on_disk() const {
    return on_disk && !history.voids(on_disk.version) ? on_disk : history.source;
  }
  // Those of `aged` that are neither void nor given up.
  [[nodiscard]] std::vector<Flush> aged_flushes() const;
  // Those and the fallbacks, oldest first.
  [[nodiscard]] std::vector<Flush> kept_flushes() const;
  // The flush that a later job must not take for the newest, once the next is confirmed. Empty if
  // there is none, or if the job has asked for whatever the disks at hand could give.
  [[nodiscard]] Flush flush_to_supersede() const;
  // Whether `flushing` needs half of that flush's disks. That goes for `flush_to_supersede`, and
  // for any since that was interrupted, which may have its commit record on the disks that were
  // lost.
  [[nodiscard]] bool must_supersede(const Flush& older) const;
  [[nodiscard]] bool is_searching() const { return search_result.search < search.id; }
  [[nodiscard]] bool is_recording() const { return history_recorded.revision < history.revision; }
  // Whether a node may drop its parity in this layout, which nobody will ask for any more.
  [[nodiscard]] bool is_obsolete(const DecisionId& layout) const;
  // Whether a node is to remove that flush before it writes the next, for which the disk may have
  // no room otherwise. No search would take it. `previous` is the last that the node took part in.
  [[nodiscard]] bool is_left_over(const Flush& flush, bool has_commit_record,
                                  const Flush& previous) const;

  // Whether neither `job`, which has these watermarks, nor any later one can restore that version.
  [[nodiscard]] bool is_never_restored(const Version& version, JobId job) const;
  [[nodiscard]] VersionState state_of(const Version& version, StorageLevel level) const;
  // The reason, for a version whose state is `failed`, or that has a `lost_shard`.
  [[nodiscard]] const std::string& failure_of(const Version& version) const;

  // For those that came from another node.
  [[nodiscard]] bool is_valid() const;
  void merge(const Watermarks& other);
};

}  // namespace tocsin::checkpoints
