#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "base/wire.hpp"

namespace tocsin::store {

// The ShardInfo::summary of a process image, or of a still segment (snapshot/image/format.hpp).
struct ImageSummary {
  static constexpr std::uint64_t current_tag = 0x3165'6761'6d49'6354;  // "TcImage1"

  std::uint64_t memory = 0;    // Of an image: what its processes take once they are restored.
  std::uint64_t still_id = 0;  // Of a still segment.
  std::uint64_t tag = current_tag;

  // Whether the shard may end in a UnitTable. Any other may end in a user's bytes.
  [[nodiscard]] bool has_unit_table() const { return memory != 0 || still_id != 0; }
  // Empty for any other shard's.
  [[nodiscard]] static ImageSummary from(ByteView summary) {
    const std::optional<ImageSummary> decoded = wire::decode<ImageSummary>(summary);
    return decoded && decoded->tag == current_tag ? *decoded : ImageSummary{};
  }
  static auto fields(auto& self) { return std::tie(self.tag, self.memory, self.still_id); }
};

}  // namespace tocsin::store
