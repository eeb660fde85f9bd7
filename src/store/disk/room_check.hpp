// Keeps a flush from filling a disk that the program may be writing to as well.
//
// A part is written only while its rest fits with a margin. Other nodes may be writing to the same
// disk, and nobody knows whether they are. So where room is scarce:
//
//   - a node leaves a claim in the flush's folder, and adds up all that it finds there. Nodes that
//     share the folder thus give up at the start if their parts do not fit together;
//   - it writes in steps so small that those of all nodes take only half of the margin. That holds
//     for nodes that cannot see each other's claims too.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "base/error.hpp"
#include "base/ids.hpp"

namespace tocsin::store {

// The disk has refused nothing yet, and the margin is still free.
class WouldNotFit : public Error {
 public:
  using Error::Error;
};

// The bytes that statvfs shows as free for `path`, which need not exist yet. UINT64_MAX if it
// cannot tell. A quota may allow less.
[[nodiscard]] std::uint64_t shown_room(const std::filesystem::path& path);

// A version is kept for its age only where this many times its size is free.
inline constexpr std::uint64_t room_per_aged_byte = 16;

class RoomCheck {
 public:
  static constexpr std::uint64_t step_max = 4 << 20;

  // For that seat's part of `size` bytes, in the flush's `folder`. `action` completes "cannot ...".
  RoomCheck(int folder, NodeId seat, std::uint64_t size, std::size_t node_count, std::string action)
      : folder_(folder),
        seat_(seat),
        size_(size),
        node_count_(std::max<std::size_t>(node_count, 1)),
        action_(std::move(action)) {}

  // Returns how many more bytes may be written. Throws WouldNotFit if none may, or another Error.
  [[nodiscard]] std::uint64_t allowance(std::uint64_t written);

  [[nodiscard]] static bool is_claim(std::string_view name);

 private:
  [[nodiscard]] bool all_claims_fit(std::uint64_t margin) const;

  int folder_;
  NodeId seat_;
  std::uint64_t size_;
  std::size_t node_count_;
  std::string action_;
  bool has_claimed_ = false;
  std::uint64_t next_listing_ = 0;  // In bytes written.
};

}  // namespace tocsin::store
