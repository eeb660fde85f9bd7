#pragma once

#include <cstdint>
#include <map>

#include "base/ids.hpp"
#include "board/messages.hpp"

namespace tocsin::agent {

// Decides, for one logical node in one checkpoint, which process saves each shared region, and
// where a restore will put it in the one file that then holds them all. A file for each would take
// a message for each, and a node of 128 ranks has up to 8,128 links.
class RegionLayout {
 public:
  // The first process to name a region saves it.
  [[nodiscard]] board::RegionPlace place(const board::RegionId& region, ProcessId process) {
    const auto [entry, is_new] = entries_.try_emplace(region, Entry{end_, process});
    if (is_new) end_ += (region.size + page_size - 1) / page_size * page_size;
    return {entry->second.offset, entry->second.saver == process};
  }

 private:
  static constexpr std::uint64_t page_size = 4096;

  struct Entry {
    std::uint64_t offset = 0;
    ProcessId saver;
  };

  std::map<board::RegionId, Entry> entries_;
  std::uint64_t end_ = 0;
};

}  // namespace tocsin::agent
