#pragma once

#include <map>
#include <optional>
#include <string>

#include "agent/protect/obstacle.hpp"
#include "base/wait_registry.hpp"

namespace tocsin::agent {

// Tells an obstacle that comes and goes from one that is there to stay.
//
// Time alone cannot: a program may wait minutes in system() for a command, and the last checkpoint
// covers it meanwhile. But one that goes on calling MPI with the same child or socket has made that
// part of its state.
class ObstacleHistory {
 public:
  // Between two sightings, each of which shows that the process has called MPI since the one
  // before.
  static constexpr Duration lasting = 5s;

  explicit ObstacleHistory(WaitRegistry& waits) : waits_(waits) {}

  // Call it at each try. It forgets the obstacles that the last few have not met.
  void begin_try() {
    ++try_count_;
    std::erase_if(sightings_, [this](const auto& entry) {
      return try_count_ - entry.second.last_try > tries_remembered;
    });
    if (sightings_.empty()) wait_.reset();
  }

  // Returns whether the job should give up.
  [[nodiscard]] bool add(const Obstacle& obstacle, Instant now) {
    if (!wait_) {
      wait_ = waits_.add(WaitKind::program, "a chance to take a checkpoint: " + obstacle.text, now);
    }
    Sighting& seen =
        sightings_.try_emplace({obstacle.text, obstacle.subject}, Sighting{obstacle.activity})
            .first->second;
    seen.last_try = try_count_;
    if (!obstacle.may_pass) return true;
    if (std::exchange(seen.activity, obstacle.activity) == obstacle.activity) return false;
    if (!seen.kept_since) seen.kept_since = now;
    return now - *seen.kept_since >= lasting;
  }
  void clear() {
    sightings_.clear();
    wait_.reset();
  }

 private:
  static constexpr std::uint64_t tries_remembered = 3;

  struct Sighting {
    std::uint64_t activity = 0;
    std::uint64_t last_try = 0;
    std::optional<Instant> kept_since;  // When the process was first seen to have gone on with it.
  };

  WaitRegistry& waits_;
  WaitRegistry::Registration wait_;
  // By the obstacle's text, which names the process, and its subject.
  std::map<std::pair<std::string, std::uint64_t>, Sighting> sightings_;
  std::uint64_t try_count_ = 0;
};

}  // namespace tocsin::agent
