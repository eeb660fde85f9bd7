#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "protocol/checkpoints/progress.hpp"
#include "protocol/checkpoints/retention.hpp"
#include "store/buffer_pool.hpp"
#include "store/messages.hpp"

namespace tocsin::store {

struct Parity {
  std::uint32_t set = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  BufferPointer buffer;

  [[nodiscard]] ByteView bytes() const { return buffer->bytes().first(size); }
  static auto fields(auto& self) { return std::tie(self.set, self.size, self.checksum); }
};

// One node's part in one layout, apart from the shards that it owns.
struct Seat {
  Layout layout;  // Empty while only other nodes' manifests have arrived.
  NodeId node{};
  std::vector<Manifest> manifests;  // Its own, and those of the columns whose parity it holds.
  std::vector<Parity> parity;       // Only what is complete.

  [[nodiscard]] const Manifest* manifest_of(NodeId owner) const;
  static auto fields(auto& self) {
    return std::tie(self.layout, self.node, self.manifests, self.parity);
  }
};

// All that one node keeps of checkpoints: shards, and its seats in layouts.
class Holdings {
 public:
  explicit Holdings(NodeId self) : self_(self) {}

  void add(Shard shard);
  void add_loaded(Seat seat);
  [[nodiscard]] const Shard* find(const ShardKey& key) const;
  // Gives a compressed shard its original. Throws NoRoom.
  void expand(const ShardKey& key, const BufferPool& buffers);
  [[nodiscard]] const Seat* find(const DecisionId& layout, NodeId seat) const;
  // This node's seat, which is made if need be.
  [[nodiscard]] Seat& own_seat(const DecisionId& layout);
  // Drops the shard, or else its original, if that is damaged. Returns whether either was.
  [[nodiscard]] bool drop_if_damaged(const ShardKey& key);
  // Drops all that the watermarks show to be of no more use.
  void drop_obsolete(const Watermarks& watermarks);

  // Drops the shards that this node has fetched for its ranks, and that `layout` gives to other
  // nodes. Returns whether there were any.
  bool drop_copies(const Layout& layout, const Watermarks& watermarks);

  // The root is to give this node no more of that version. `reason` completes "node 3 ...".
  void refuse(const Version& version, const std::string& reason);
  [[nodiscard]] bool has_refused(const Version& version) const {
    return refusals_.contains(version);
  }

  // Adds the term to `sum`. Returns false if this node lacks what it names.
  [[nodiscard]] bool add_term(const DecisionId& layout, const Term& term,
                              std::span<std::byte> sum) const;
  [[nodiscard]] Description describe(const Describe& question) const;

  [[nodiscard]] std::vector<Holding> report() const;
  [[nodiscard]] ShardRanges shards_of(const Version& version) const;
  [[nodiscard]] std::vector<ShardInfo> list() const;
  // What the manifests of that layout say of these shards.
  [[nodiscard]] std::vector<ShardInfo> list_in_manifests(const DecisionId& layout,
                                                         const ShardRanges& numbers) const;
  // What the images of `rank_count` ranks of that version take when they are not compressed, if
  // the shards that this node holds of it are among them, and the rest are like those.
  [[nodiscard]] std::uint64_t estimate_memory_of(const Version& version,
                                                 std::size_t rank_count) const;
  [[nodiscard]] std::vector<BufferPointer> buffers() const;
  [[nodiscard]] bool has_abandoned(const Watermarks& watermarks) const;

 private:
  [[nodiscard]] std::uint64_t bytes_of(const Version& version) const;
  [[nodiscard]] bool add_column(const Manifest& manifest, const Term& term,
                                std::span<std::byte> sum) const;

  NodeId self_;
  std::map<ShardKey, Shard> shards_;
  std::map<DecisionId, Seat> seats_;
  std::map<std::pair<DecisionId, NodeId>, Seat> loaded_seats_;  // From disk, during a search.
  std::map<Version, std::string> refusals_;
  Retention retention_;
};

}  // namespace tocsin::store
