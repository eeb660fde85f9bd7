#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "protocol/checkpoints/commit.hpp"
#include "protocol/checkpoints/retention.hpp"
#include "sim/random.hpp"
#include "sim/scheduler.hpp"

namespace tocsin::sim {

using namespace checkpoints;

struct ModelDisk {
  struct Folder {
    std::map<NodeId, Layout> parts;
    bool is_committed = false;
    std::uint32_t parts_written = 0;
    bool is_salvaged = false;
    ShardRanges uncounted;
  };
  std::map<Flush, Folder> folders;
  std::set<Branch> branches;

  [[nodiscard]] FoundFlush examine(const Flush& flush) const;
};

class ModelStore;

// What the stores of one job share.
struct StoreWorld {
  Scheduler scheduler;
  Random& random;
  std::set<Version>& images;  // The versions whose files would be in a shared checkpoint folder.
  JobId job{};
  Stamp epoch = 0;  // The time of day when the job began.
  Duration delay_max{};
  std::uint64_t shard_size = 0;
  std::size_t rack_count = 0;  // Node N is in rack N modulo this. Zero if none is named.
  bool trace = false;
  std::vector<std::unique_ptr<ModelStore>> stores;
  std::map<std::pair<NodeId, NodeId>, Instant> last_arrivals;
  std::vector<NodeId> lost;   // In the order of their evictions.
  std::set<NodeId> departed;  // Those of them that left once they were released.

  // Mostly short, and now and then long enough to be overtaken by a whole commit.
  [[nodiscard]] Duration draw_delay() {
    return random.up_to(random.chance(0.03) ? 30 * delay_max : delay_max);
  }
  [[nodiscard]] ModelStore& store(NodeId node) const { return *stores[index_of(node)]; }
};

// A checkpoint server with the shipped CommitProtocol and Retention, and with names in place of
// bytes. Encoding, rebuilding, writing and reading each take a random time, and succeed if what
// they need is there at the end of it.
class ModelStore {
 public:
  ModelStore(StoreWorld& world, NodeId self, std::size_t node_count, ModelDisk& disk);

  // It does nothing more.
  void crash() { has_crashed_ = is_lost_ = true; }
  // It goes on, and is heard by each node until that one evicts it.
  void give_up_for_dead() { is_lost_ = true; }
  void on_eviction(NodeId node);
  void publish(const ShardKey& key);
  void request(const Watermarks& change);
  void ask_to_leave(std::uint32_t wave_size);  // As in LeaveRequest.
  // Its files can go back to what the search has given.
  void consent();
  // It has lost its majority, and writes its part of the confirmed version as it exits.
  void salvage();
  // It has no room for the parity of one version in three.
  void make_short_of_memory() { is_short_of_memory_ = true; }
  // It has room for one copy of its own shards, and borrows the next from its ranks.
  void keep_one_copy() { keeps_one_copy_ = true; }

  [[nodiscard]] const ModelDisk& disk() const { return disk_; }
  [[nodiscard]] bool needs_ranks_memory() const { return !lent_.empty(); }
  [[nodiscard]] NodeId id() const { return self_; }
  [[nodiscard]] bool is_lost() const { return is_lost_; }
  [[nodiscard]] std::uint32_t wave_size() const { return leave_request_.wave_size; }
  // Whether it asks to leave, and has got that answer.
  [[nodiscard]] bool is_told(HandOverAnswer Watermarks::*answer) const {
    return wave_size() > 0 && (watermarks().*answer).names({self_, leave_request_.ticket});
  }
  [[nodiscard]] const Watermarks& watermarks() const { return commit_.watermarks(); }
  [[nodiscard]] const std::set<ShardKey>& shards() const { return shards_; }
  [[nodiscard]] const std::set<DecisionId>& parity() const { return parity_; }
  [[nodiscard]] bool has_column(const Layout& layout, NodeId seat) const;
  // Whether it has that seat's column and its parity.
  [[nodiscard]] bool hosts(const Layout& layout, NodeId seat) const;

 private:
  void later(std::function<void()> action);
  void send(NodeId to, std::function<void(ModelStore&)> deliver);
  void step();
  void copy_lent_shards();
  void encode(const Layout& layout);
  void adopt(const Adoption& adoption);
  void flush();
  void record_commit(const Flush& flush, const PartCount& parts);
  void search();
  [[nodiscard]] Progress own_progress() const;

  StoreWorld& world_;
  NodeId self_;
  ModelDisk& disk_;
  Stamp clock_error_;
  View view_;
  CommitProtocol commit_{self_, view_};
  Retention retention_;
  Watermarks applied_;
  Instant next_step_{};
  bool has_crashed_ = false;
  bool is_lost_ = false;
  bool is_short_of_memory_ = false;
  bool keeps_one_copy_ = false;
  LeaveRequest leave_request_;

  std::set<ShardKey> shards_;
  std::map<ShardKey, bool> lent_;  // Those still in the ranks, and whether their copy has begun.
  std::set<DecisionId> parity_;
  std::set<std::pair<DecisionId, NodeId>> loaded_parity_;
  std::set<Version> refused_;
  std::map<DecisionId, Layout> layouts_;
  DecisionId failed_adoption_;
  FlushProgress flush_;
  DiskReport search_{self_};
  FoundLayout loaded_layout_;
  std::uint32_t revision_ = 0;  // Of the history that it has begun to record.
};

}  // namespace tocsin::sim
