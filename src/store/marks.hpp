#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <tuple>

#include "store/version.hpp"

namespace tocsin::store {

enum class Level : std::uint8_t { memory, disk };

enum class Fate : std::uint8_t {
  open,
  confirmed,
  failed,
  passed_over,  // A newer version is committed, so nobody will work on this one.
};

// How far the job's checkpoints have come. Each mark only rises, and stands for a fact that stays
// true, so any two sets of marks can be merged, whoever sent them and however late they are.
struct Marks {
  struct Begun {
    Drain drain;
    std::uint32_t view = 0;  // It is dropped if a node is evicted.

    friend auto operator<=>(const Begun&, const Begun&) = default;
    static auto fields(auto& self) { return std::tie(self.drain, self.view); }
  };
  struct Failure {
    Drain drain;  // With `begun` 0 if the trouble was in memory.
    std::string reason;
    bool is_first_hand = true;  // Or else it may only follow from another, which is to be told.

    static auto fields(auto& self) { return std::tie(self.drain, self.is_first_hand, self.reason); }
    friend bool operator==(const Failure&, const Failure&) = default;
    friend auto operator<=>(const Failure& one, const Failure& other) {
      return fields(one) <=> fields(other);
    }
  };

  Version committed;  // Had all of its copies. Older versions may go, and may not be restored.
  Version in_memory;  // Every node knew that it was committed. The program may be told.
  Failure uncopied;   // A node could not take a copy of it.

  std::string folder;  // For nodes that have no rank to tell them.
  Version hurried;     // A rank is waiting for it to reach the disk.
  Begun draining;
  Drain written;  // Every copy was on disk. Nodes may add the commit record.
  Drain on_disk;  // Every node had added it. The program may be told, and older drains may go.
  Failure undrained;

  friend bool operator==(const Marks&, const Marks&) = default;
  static auto fields(auto& self) {
    return std::tie(self.committed, self.in_memory, self.uncopied, self.folder, self.hurried,
                    self.draining, self.written, self.on_disk, self.undrained);
  }

  [[nodiscard]] Fate fate(const Version& version, Level level) const {
    if ((level == Level::memory ? in_memory : on_disk.version) == version) return Fate::confirmed;
    if (committed > version) return Fate::passed_over;
    if (uncopied.drain.version == version && committed < version) return Fate::failed;
    return level == Level::disk && undrained.drain.version == version ? Fate::failed : Fate::open;
  }

  void merge(const Marks& other) {
    std::apply(
        [&](auto&... mine) {
          std::apply([&](const auto&... theirs) { ((mine = std::max(mine, theirs)), ...); },
                     fields(other));
        },
        fields(*this));
  }
};

}  // namespace tocsin::store
