#pragma once

#include <cstdint>
#include <memory>

#include "protocol/checkpoints/crowding.hpp"
#include "store/memory/buffer.hpp"
#include "store/memory/spare_memory.hpp"
#include "store/settings.hpp"

namespace tocsin::store {

// Hands out buffers, and keeps them for the next version, since fresh pages cost several times as
// much as copying into used ones. A copy of a pool is the same pool, and all calls are thread-safe.
//
// The kernel cannot take back a buffer in memory, so when ranks grow the pool has to: it frees the
// unused and the tentative buffers, and then moves others to the node's own disk, or else to the
// checkpoint folder.
// The brake stops the ranks meanwhile (pressure_watch.hpp). A pool that can move leaves a reserve
// beyond the margin, for what the cores can fault until they stop (journal/memory-limits.md).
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
  // The same for one of the few small lists that complete a version whose images have their room.
  // Rather than fail, it goes past the margin and RoomSettings::memory_max.
  [[nodiscard]] BufferPointer take_for_list(std::uint64_t size) const;
  // Between these two calls the ranks are running, and if they grow, the pool takes back the memory
  // that it has lent for their images. The second returns false if it has, and nobody may then
  // write to those files.
  void begin_tentative_loans() const;
  [[nodiscard]] bool confirm_loans() const;
  void note_lent_for_image(Buffer& buffer) const;
  // For a buffer that its writer has extended. Throws NoRoom.
  void account_for_growth(Buffer& buffer) const;
  // Gives back what a buffer that has just been written has far beyond `size`.
  void trim(Buffer& buffer, std::uint64_t size) const;
  // Call it once for each version. Frees the buffers that the last two had no use for.
  void age() const;

  // Gives a buffer a copy on the node's own disk or in the folder, if that has `room` to spare. It
  // blocks, and asks `goes_on` now and then.
  void write_behind(Buffer& buffer, std::uint64_t room, const std::function<bool()>& goes_on) const;
  // Has the copy stand in for a buffer that nobody is reading, and keeps the memory for another.
  void give_up_memory(Buffer& buffer) const;

  // Ranks that are gone for a rollback will take this much again, though it now looks free.
  void set_aside_for_ranks(std::uint64_t bytes) const;
  // Whether a new buffer of this size could only come out of that.
  [[nodiscard]] bool would_crowd_out_ranks(std::uint64_t size) const;
  // Whether the pool, and as much of that as is `certain`, exceed all the memory that there is.
  [[nodiscard]] bool leaves_ranks_no_room(std::uint64_t certain) const;

  // The most that the pool could hold, in memory and on the node's own disk. With the wide margin,
  // that is the memory from which it need move nothing unless the ranks grow.
  struct Capacity {
    std::uint64_t memory = 0;
    std::uint64_t disk = 0;
  };
  [[nodiscard]] Capacity capacity(Margin margin) const;
  // From now on, new buffers leave only the narrow margin free.
  void narrow_margin() const;
  // The next version's images go elsewhere. This frees the unused buffers, and allows the few small
  // ones that such a version needs even if the ranks have grown into the margin.
  void expect_only_lists() const;

  // Whether the pool holds enough memory to be worth giving back if the node runs short.
  [[nodiscard]] bool is_large() const;
  struct Pressure {
    bool is_making_room = false;  // False again once that has stalled.
    Duration time_left{};  // Until the ranks must be stopped, if they grow as fast as they can.
  };
  // Begins to give memory back if the pool holds more than it should. It never waits for a disk.
  [[nodiscard]] Pressure make_room() const;
  [[nodiscard]] bool holds_too_much() const { return make_room().is_making_room; }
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
  // The folders that hold buffers, for messages. Empty until one has had to go to disk.
  [[nodiscard]] std::string spill_folder() const;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace tocsin::store
