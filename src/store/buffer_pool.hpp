#pragma once

#include <cstdint>
#include <memory>

#include "base/error.hpp"
#include "store/buffer.hpp"
#include "store/settings.hpp"

namespace tocsin::store {

// Its text completes "node 3 ...".
class NoRoom : public Error {
 public:
  using Error::Error;
};

// Hands out buffers, and keeps them for the next version, since fresh pages cost several times as
// much as copying into used ones. A buffer is in memory if the node can spare that, and otherwise
// on its disk. A copy of a pool is the same pool, and all calls are thread-safe.
class BufferPool {
 public:
  explicit BufferPool(RoomSettings settings = {});

  // The buffer may be longer than `size`, and holds old contents. Given the choice, it goes to disk
  // rather than leave less than `headroom` of memory spare. Throws NoRoom, or another Error.
  [[nodiscard]] BufferPointer take(std::uint64_t size, std::uint64_t headroom = 0) const;
  // For a buffer that its writer has extended. Throws NoRoom.
  void account_for_growth(Buffer& buffer) const;
  // Call it once for each version. Frees the buffers that the last two had no use for.
  void age() const;

  // Whether the pool holds enough memory to be worth giving back if the node runs short.
  [[nodiscard]] bool is_large() const;
  // Frees the unused buffers. If there are none, moves one of `finished`, to which nobody writes
  // any more, to disk. Returns false if it can do neither.
  bool give_memory_back(std::span<const BufferPointer> finished) const;
  // The most that the pool could hold, its spill folder included. Empty if that is far more than it
  // uses.
  [[nodiscard]] std::optional<std::uint64_t> tight_limit() const;
  // Finds out whether the pool could hold `total` bytes, by taking for a moment the disk that this
  // would need. Only that shows a quota. `tight_limit` goes by the result until the next call.
  void try_room(std::uint64_t total) const;
  // Empty until a buffer has had to go to disk.
  [[nodiscard]] std::string spill_folder() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace tocsin::store
