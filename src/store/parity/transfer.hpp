#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/lifetime.hpp"
#include "store/context.hpp"

namespace tocsin::store {

// Brings one shard to this node: from a node that holds it, or else by rebuilding it from parity.
//
// Only the checksum of the whole shard is known. If a rebuilt shard fails it, one of the nodes that
// took part has damaged bytes, so the rebuild is repeated without each of them in turn.
//
// A part on disk has a checksum for each unit, so its seat lacks only the blocks that are damaged.
// Such a seat is left out wherever the others suffice, and else only at its gaps.
class Transfer {
 public:
  enum class Outcome : std::uint8_t { arrived, lost, no_room };

  // `source` is empty for the committed layout. `id` tags the questions to other nodes. `on_end` is
  // never called from the constructor, and may destroy this object.
  Transfer(const ServerContext& context, std::uint64_t id, const ShardKey& key,
           const std::vector<NodeId>& holders, LoadedLayout source,
           std::function<void(Outcome, std::string reason)> on_end);
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  ~Transfer() { context_.chains.cancel(task_); }

  [[nodiscard]] std::uint64_t id() const { return id_; }
  void on_description(NodeId from, const Description& answer);
  void on_eviction(NodeId node);

 private:
  struct Rebuild {
    DecisionId layout;
    NodeId owner{};
    std::vector<ParitySet> sets;     // One for each lane of the owner's column.
    std::map<NodeId, NodeId> hosts;  // Of the seats that may still have their terms.
    std::map<std::uint64_t, std::set<NodeId>> gaps;  // Who lacks the block at each offset.
    std::set<NodeId> damaged;                        // All of those.
    std::deque<NodeId> informants;  // Seats that have the owner's manifest, and were not asked yet.
    std::uint64_t column_offset = 0;
    std::uint64_t began_at = 0;  // Where in the shard this attempt took over from one that broke.
    std::optional<NodeId> suspect;  // Left out of this attempt.
    std::set<NodeId> cleared;       // Leaving these out did not help.
  };

  void ask_next();
  [[nodiscard]] bool plan_rebuild();
  void copy_from(NodeId holder);
  void rebuild_from(std::uint64_t offset);
  void on_rebuilt(std::optional<Chains::Break> broken);
  void check(const std::function<void(bool is_intact)>& done);
  void on_rebuild_checked(bool is_intact);
  void try_next_suspect();
  void end(Outcome outcome, std::string reason = {});

  const ServerContext& context_;
  std::uint64_t id_;
  ShardKey key_;
  std::deque<NodeId> holders_;  // Not asked yet.
  LoadedLayout source_;
  std::function<void(Outcome, std::string)> on_end_;

  std::optional<NodeId> asked_;
  std::optional<Rebuild> rebuild_;
  Shard shard_;
  Chains::TaskId task_ = 0;
  Lifetime lifetime_;
  Timer start_{context_.loop, [this] { ask_next(); }};
};

}  // namespace tocsin::store
