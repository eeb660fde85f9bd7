// Chooses where a node keeps its ranks' images, anew for each checkpoint, and tells the user.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "store/context.hpp"

namespace tocsin::store {

enum class Tier : std::uint8_t { memory, own_disk, folder };

class TierChoice {
 public:
  explicit TierChoice(const ServerContext& context) : context_(context) {}

  // The first tier that suits two versions of so many bytes, with their redundancy.
  [[nodiscard]] Tier choose(std::uint64_t node_image_bytes);
  // Call it with the tier that was used in the end, which differs if the folder could not be.
  void announce(Tier used, const std::string& folder);

 private:
  const ServerContext& context_;
  // All images of one checkpoint get the same answer: their size, and the version before.
  std::tuple<std::uint64_t, Version> question_;
  Tier answer_ = Tier::memory;
  std::uint64_t room_needed_ = 0;
  std::optional<Tier> announced_;
};

}  // namespace tocsin::store
