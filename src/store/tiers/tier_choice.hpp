// Chooses where a node keeps its ranks' images, anew for each checkpoint, and tells the user.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "store/context.hpp"

namespace tocsin::store {

enum class Tier : std::uint8_t {
  memory,
  own_disk,
  staged,  // The folder, by way of a copy of all images (staged_image.hpp).
  folder,  // Some ranks, or all, write there themselves.
  one_copy,
};

class TierChoice {
 public:
  struct Choice {
    Tier best = Tier::memory;
    Tier without_folder = Tier::memory;  // If the job has no folder, or that cannot be used.
  };

  explicit TierChoice(const ServerContext& context) : context_(context) {}

  [[nodiscard]] Choice choose(std::uint64_t node_image_bytes, bool prefers_folder);
  // By how much the node's images may exceed their predictions, as of the last choice.
  [[nodiscard]] std::uint64_t room_to_grow() const { return room_to_grow_; }
  // Call it with the tier that was used in the end.
  void on_reserved(Tier used) { used_ = used; }
  // Call it when an image is published, since a reservation may yet be moved to the folder.
  void announce(const std::string& folder);

 private:
  [[nodiscard]] Load load() const;
  [[nodiscard]] std::string describe(Tier tier, const std::string& folder) const;

  const ServerContext& context_;
  // All images of one checkpoint get the same answer: their size, the version before, and
  // whether the folder is preferred.
  std::tuple<std::uint64_t, Version, bool> question_;
  Choice answer_;
  std::uint64_t room_needed_ = 0;
  std::uint64_t room_to_grow_ = 0;
  std::optional<Tier> used_;
  std::optional<Tier> announced_;
};

}  // namespace tocsin::store
