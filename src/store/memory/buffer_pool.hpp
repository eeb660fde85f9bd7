#pragma once

#include <cstdint>
#include <memory>

#include "base/error.hpp"
#include "protocol/checkpoints/crowding.hpp"
#include "store/memory/buffer.hpp"
#include "store/memory/spare_memory.hpp"
#include "store/settings.hpp"

namespace tocsin::store {

// Its text completes "node 3 ...".
class NoRoom : public Error {
 public:
  using Error::Error;
  [[nodiscard]] std::string on(NodeId node) const {
    return "node " + std::to_string(index_of(node)) + " " + what();
  }
};

// The most that a node keeps in memory if it has the choice, when it holds `held` bytes already and
// its machine has `spare` more (spare_memory.hpp).
[[nodiscard]] std::uint64_t memory_budget(const RoomSettings& settings, std::int64_t spare,
                                          std::uint64_t held = 0);

// Hands out buffers, and keeps them for the next version, since fresh pages cost several times as
// much as copying into used ones. A copy of a pool is the same pool, and all calls are thread-safe.
//
// The kernel cannot take back a buffer in memory, and ranks can grow faster than the pool could
// move one. It can take back the cached pages of a buffer on disk at any time. So a node with a
// disk keeps in memory only an eighth of what its ranks leave spare, unless --checkpoint-memory
// says otherwise. Of 64 GiB, ranks that use 20 leave 40 beyond the margin: the pool holds 5 in
// memory, and the ranks can grow to 59 at any speed (journal/memory-limits.md).
class BufferPool {
 public:
  explicit BufferPool(RoomSettings settings = {});

  // The buffer may be longer than `size`, and holds old contents. Given the choice, it goes to disk
  // rather than leave less than `headroom` of memory spare. Throws NoRoom, or another Error.
  [[nodiscard]] BufferPointer take(std::uint64_t size, std::uint64_t headroom = 0) const;
  // The same for a shard that a restore needs. Rather than fail, or take from `headroom`, it goes
  // to RoomSettings::last_resort_folder. Such a buffer counts for nothing in the pool's room.
  [[nodiscard]] BufferPointer take_for_restore(std::uint64_t size,
                                               std::uint64_t headroom = 0) const;
  // For a buffer that its writer has extended. Throws NoRoom.
  void account_for_growth(Buffer& buffer) const;
  // Call it once for each version. Frees the buffers that the last two had no use for.
  void age() const;

  // Ranks that are gone for a rollback will take this much again, though it now looks free.
  void set_aside_for_ranks(std::uint64_t bytes) const;
  // Whether a new buffer of this size could only come out of that.
  [[nodiscard]] bool would_crowd_out_ranks(std::uint64_t size) const;
  // Whether those ranks and the pool together exceed all the memory that there is.
  [[nodiscard]] bool leaves_ranks_no_room() const;

  // Whether the pool could hold `total` bytes in memory, and still leave the ranks room to grow;
  // and whether it could with the help of the node's own disk.
  [[nodiscard]] bool suits_memory(std::uint64_t total) const;
  [[nodiscard]] bool suits_disk(std::uint64_t total) const;
  // The most that the pool could hold, in memory and on the node's own disk.
  struct Capacity {
    std::uint64_t memory = 0;
    std::uint64_t disk = 0;
  };
  [[nodiscard]] Capacity capacity(Margin margin) const;
  // How much more memory the node may use for checkpoints.
  [[nodiscard]] std::uint64_t unused_memory() const;
  // From now on, new buffers leave only the narrow margin free.
  void narrow_margin() const;
  // The next version's images go elsewhere. This frees the unused buffers, and allows the few small
  // ones that such a version needs even if the ranks have grown into the margin.
  void expect_only_lists() const;

  // Whether the pool holds enough memory to be worth giving back if the node runs short.
  [[nodiscard]] bool is_large() const;
  // Whether the pool holds more memory than it should, now that the ranks have grown.
  [[nodiscard]] bool holds_too_much() const;
  // Frees the unused buffers. If there are none, moves one of `finished`, to which nobody writes
  // any more, to disk. Returns false if it can do neither.
  bool give_memory_back(std::span<const BufferPointer> finished) const;
  // The most that the pool could hold, its spill folder included. Empty if that is far more than it
  // uses.
  [[nodiscard]] std::optional<std::uint64_t> tight_limit() const;
  // Finds out whether the pool could hold `total` bytes, by taking the disk that this would need.
  // Only that shows a quota. It keeps that room until the next call, so that nodes which share a
  // disk cannot both count on it. A call with 0 gives it back.
  [[nodiscard]] bool try_room(std::uint64_t total) const;
  // Whether the ranks that make up `load` would fit themselves. A spare is taken to be large
  // enough.
  [[nodiscard]] bool has_memory_for_ranks(const checkpoints::Load& load) const;
  // Empty until a buffer has had to go to disk.
  [[nodiscard]] std::string spill_folder() const;

 private:
  struct State;

  [[nodiscard]] BufferPointer take_leaving(std::uint64_t size, std::uint64_t headroom) const;

  std::shared_ptr<State> state_;
};

}  // namespace tocsin::store
