#pragma once

#include <compare>
#include <cstdint>
#include <tuple>

#include "base/wire.hpp"

namespace tocsin::protocol {

// What the numbers mean is up to the agent.
struct AnnouncementKey {
  std::uint8_t topic = 0;
  std::uint64_t subject = 0;

  friend auto operator<=>(const AnnouncementKey&, const AnnouncementKey&) = default;
  static auto fields(auto& self) { return std::tie(self.topic, self.subject); }
};

// Something small that every agent must hear, and that is remembered until the job ends. Of the
// payloads announced under one key, the lexicographically least prevails.
struct Announcement {
  AnnouncementKey key;
  Bytes payload;

  friend bool operator==(const Announcement&, const Announcement&) = default;
  static auto fields(auto& self) { return std::tie(self.key, self.payload); }
};

}  // namespace tocsin::protocol
