#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/ids.hpp"
#include "board/messages.hpp"

namespace tocsin::agent {

// Decides, for one logical node in one checkpoint, which process saves which bytes of each shared
// region, and where a restore will put the region in the one file that then holds them all. A file
// for each would take a message for each, and a node of 128 ranks has up to 8,128 links.
//
// The shares depend only on who maps a region, so each image is about as large as the last, and
// its still segment stays of use. For example, three ranks save a third each of a window of 6 GiB.
class RegionLayout {
 public:
  // Call it for every process before the first `place`. The ids are logical.
  void add(const board::RegionId& region, ProcessId process);
  // A region that nobody has added is saved by the first process that asks.
  [[nodiscard]] board::RegionPlace place(const board::RegionId& region, ProcessId process);

 private:
  struct Entry {
    std::uint64_t offset = 0;
    std::vector<ProcessId> savers;  // Sorted.
  };

  std::map<board::RegionId, Entry> entries_;
  std::uint64_t end_ = 0;
};

}  // namespace tocsin::agent
