#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "recovery/checkpoint_client.hpp"
#include "recovery/collectives.hpp"

namespace tocsin::recovery {

// How far back a restore may go.
enum class RestoreScope : std::uint8_t { confirmed, any };

// A shard, and a node that has it in memory, unless it has to be rebuilt.
struct ShardLocation {
  std::optional<NodeId> node;
  store::ShardInfo info;
  static auto fields(auto& self) { return std::tie(self.node, self.info); }
};

// What this rank has done since its last restore that succeeded. Empty if there was none.
struct RankHistory {
  std::vector<NodeId> nodes;  // Of the ranks that took part in that restore. Sorted.
  store::Version restored;
  store::Version latest;  // Saved or restored.
  store::Stamp next_stamp = 0;
};

// Finds the newest version of which every shard is in some live node's memory or can be rebuilt,
// having one loaded from disk if necessary. Each node is queried by its first rank. A node without
// ranks is queried by some other rank, and only if it could change the result. Collective, and all
// ranks get the same result. After a process crash it takes two or three allreduces of a few words,
// and no other network traffic.
class VersionDiscovery {
 public:
  VersionDiscovery(Communicator& comm, CheckpointClient& server, const RankHistory& history);

  // Empty if there is none. Throws RecoveryError if a committed version has been lost.
  [[nodiscard]] std::optional<store::Version> find_newest(RestoreScope scope);

  // Above every stamp that was seen.
  [[nodiscard]] store::Stamp fresh_stamp() const { return fresh_stamp_; }

  // The shards of `version` on this node.
  [[nodiscard]] std::vector<ShardLocation> local_locations(const store::Version& version) const;
  // Collective. Gathers every shard's summary, which is needed only when blocks have changed ranks.
  // Empty if the version is no longer complete.
  [[nodiscard]] std::vector<ShardLocation> all_locations(const store::Version& version);

 private:
  struct Completeness {
    store::Version version;
    std::uint32_t missing = 0;
  };

  [[nodiscard]] std::optional<store::Version> search_memory();
  [[nodiscard]] bool is_conclusive(const store::Version& found);
  void add_nodes_without_ranks();
  [[nodiscard]] std::optional<store::Version> search_disk(RestoreScope scope);
  [[nodiscard]] Completeness check_completeness(store::Stamp stamp,
                                                std::uint32_t shard_count_limit);
  void update_locations();
  [[nodiscard]] std::vector<store::Reply> query_nodes(const store::ShardRanges& absent);
  [[noreturn]] void report_loss(const store::Version& version, std::uint32_t missing) const;

  Communicator& comm_;
  CheckpointClient& server_;
  const RankHistory& history_;
  NodeId here_;
  std::vector<NodeId> working_nodes_;
  std::vector<NodeId> queried_nodes_;     // The nodes that this rank queries.
  bool queries_all_nodes_ = false;        // The ranks together do.
  std::vector<ShardLocation> locations_;  // The shards on those nodes.
  store::Version committed_;              // As far as this rank knows.
  store::ShardRanges lost_;               // The shards of that version that cannot be rebuilt.
  store::Stamp newest_search_ = 0;
  store::Stamp newest_committed_ = 0;  // The newest that any rank knows to be committed.
  Completeness committed_completeness_;
  store::Stamp fresh_stamp_ = 0;
};

}  // namespace tocsin::recovery
