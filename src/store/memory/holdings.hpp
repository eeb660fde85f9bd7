#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "protocol/checkpoints/progress.hpp"
#include "protocol/checkpoints/retention.hpp"
#include "store/memory/buffer_pool.hpp"
#include "store/streams/messages.hpp"
#include "store/streams/worker_gate.hpp"

namespace tocsin::store {

struct Parity {
  std::uint32_t set = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;  // Of all its bytes. Only a flush needs it: see Seat::sealed.
  BufferPointer buffer;
  BlockChecksums block_checksums;  // Empty if it was read from disk, unless it is damaged.

  [[nodiscard]] ByteView bytes() const { return buffer->bytes().first(size); }
  static auto fields(auto& self) { return std::tie(self.set, self.size, self.checksum); }
};

// One node's part in one layout, apart from the shards that it owns.
struct Seat {
  Layout layout;  // Empty while only other nodes' manifests have arrived.
  NodeId node{};
  std::vector<Manifest> manifests;  // Its own, and those of the columns whose parity it holds.
  std::vector<Parity> parity;       // Only what is complete.
  // What the Encoder has heard from other nodes. A flush does not write these.
  std::map<NodeId, std::shared_ptr<const ColumnChanges>> changes;
  std::set<std::uint32_t> ready_partners;  // The numbers of their sets.
  // Of one that was read from disk. Only the intact units of a damaged shard or parity are read.
  std::vector<Shard> damaged_shards;
  bool has_damage = false;

  [[nodiscard]] const Manifest* manifest_of(NodeId owner) const;
  // A copy in which each parity has its `checksum`. Throws Error if one is damaged.
  [[nodiscard]] Seat sealed() const;
  static auto fields(auto& self) {
    return std::tie(self.layout, self.node, self.manifests, self.parity);
  }
};

// All that one node keeps of checkpoints: shards, and its seats in layouts.
//
// Workers may use the const methods while they are inside `gate()`. The other methods are for the
// server's thread, and close the gate. So must whoever overwrites a buffer that is held.
class Holdings {
 public:
  // Called, on any thread, when a read has found that the disk gives a spilled shard other bytes.
  using DamageHandler = std::function<void(const ShardKey&)>;

  Holdings(NodeId self, DamageHandler on_damage) : self_(self), on_damage_(std::move(on_damage)) {}

  [[nodiscard]] const WorkerGate& gate() const { return gate_; }

  void add(Shard shard);
  void add_loaded(Seat seat);
  [[nodiscard]] const Shard* find(const ShardKey& key) const;
  // Gives a compressed shard its original. Throws NoRoom.
  void expand(const ShardKey& key, const BufferPool& buffers);
  [[nodiscard]] const Seat* find(const DecisionId& layout, NodeId seat) const;
  // Changes this node's seat, which is made if need be.
  void change_own_seat(const DecisionId& layout, const std::function<void(Seat&)>& change);
  // Gives a lent shard its copy, unless it has been dropped.
  void end_loan(const ShardKey& key, BufferPointer copy);
  // Returns whether the shard was there.
  bool drop(const ShardKey& key);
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

  // Passes the first `size` bytes of the term to `reader`, in order and in one piece for each shard
  // that they span. They may end early. Returns false if this node lacks what the term names.
  using Reader = std::function<void(std::size_t offset, ByteView piece)>;
  // With `verify`, bytes count as lacking unless they match their BlockChecksums. With
  // `if_spilled`, only those of a shard on the node's disk do, if it has such checksums.
  enum class Check : std::uint8_t { none, if_spilled, verify };
  [[nodiscard]] bool read(const DecisionId& layout, const Term& term, std::size_t size,
                          const Reader& reader, Check check = Check::none) const;
  [[nodiscard]] bool read_column(const Manifest& manifest, std::uint64_t offset, std::size_t size,
                                 const Reader& reader, Check check = Check::none,
                                 std::span<const Shard> damaged = {}) const;
  // The same bytes, if they are a whole block within one shard in memory.
  [[nodiscard]] std::optional<StoredBlock> locate(const DecisionId& layout, const Term& term,
                                                  std::size_t size) const;
  // Adds the term to `sum`. For the bytes of an older version, whose damage must not spread to a
  // new one.
  [[nodiscard]] bool add_verified(const DecisionId& layout, const Term& term,
                                  std::span<std::byte> sum) const;
  [[nodiscard]] Description describe(const Describe& question) const;

  [[nodiscard]] std::vector<Holding> report() const;
  [[nodiscard]] ShardRanges shards_of(const Version& version) const;
  [[nodiscard]] std::vector<ShardKey> lent_shards() const;
  [[nodiscard]] bool has_lent_shards_of(const Version& version) const {
    return std::ranges::count(lent_shards(), version, &ShardKey::version) > 0;
  }
  [[nodiscard]] std::vector<ShardInfo> list() const;
  // What the manifests of that layout say of these shards.
  [[nodiscard]] std::vector<ShardInfo> list_in_manifests(const DecisionId& layout,
                                                         const ShardRanges& numbers) const;
  // The memory that `rank_count` ranks of that version take, if the images that this node holds of
  // it are among theirs, and the rest are like those.
  [[nodiscard]] std::uint64_t estimate_memory_of(const Version& version,
                                                 std::size_t rank_count) const;
  [[nodiscard]] bool has_abandoned(const Watermarks& watermarks) const;

 private:
  [[nodiscard]] std::uint64_t bytes_of(const Version& version) const;
  // Passes `size` bytes of the shard, which it must have, to `reader`.
  [[nodiscard]] bool read_shard(const Shard& shard, std::uint64_t offset, std::size_t size,
                                std::size_t position, const Reader& reader, Check check) const;
  // As std::erase_if. It closes the gate only if there is something to erase.
  std::size_t drop_if(auto& map, const auto& predicate);

  NodeId self_;
  DamageHandler on_damage_;
  WorkerGate gate_;
  std::map<ShardKey, Shard> shards_;
  std::map<DecisionId, Seat> seats_;
  std::map<std::pair<DecisionId, NodeId>, Seat> loaded_seats_;  // From disk, during a search.
  std::map<Version, std::string> refusals_;
  Retention retention_;
};

}  // namespace tocsin::store
