// How a member of a family talks to the tracer. It makes a system call that the tracer traps, and
// stays in it until the tracer has answered in the same struct. That takes no descriptor, and no
// memory from the allocator.
#pragma once

#include <sched.h>
#include <sys/utsname.h>

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/ids.hpp"
#include "snapshot/image/diversion.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::snapshot::family {

// The call is a write of an Exchange to this descriptor.
inline constexpr int exchange_descriptor = -0x746f63;

template <typename Item, std::size_t capacity>
struct FixedList {
  // False if it is full.
  bool add(const Item& item) {
    if (count >= capacity) return false;
    items[count++] = item;
    return true;
  }
  [[nodiscard]] std::span<Item> all() { return {items.data(), std::min(count, capacity)}; }
  [[nodiscard]] std::span<const Item> all() const {
    return {items.data(), std::min(count, capacity)};
  }

  std::size_t count = 0;
  std::array<Item, capacity> items{};
};

// What the agent started a family's first process with. It gives a restored family the like.
struct Endowment {
  struct Given {
    int number = 0;
    image::Inode inode;
  };
  FixedList<Given, image::inherited_count_limit> descriptors;
  int channel = -1;
  cpu_set_t cores{};
};

using HostName = std::array<char, sizeof(utsname::nodename)>;

// What a member needs in order to save itself.
struct Briefing {
  Endowment endowment;
  HostName host_name{};  // As the family knows it. A restored rank hands it to its new tracer.
  std::array<char, 64> file{};  // A path to the rank's shard.
  std::uint64_t end = 0;        // Of what the shard holds so far.
  std::uint64_t unshared = 0;   // The sum of ImageTally::unshared, for the images so far.
  FixedList<pid_t, image::relatives_max> pids;
  FixedList<image::LockHolder, image::LockHolder::count_max> lock_holders;
  // A path to the tracer's file with the family's holdings (holdings.hpp), and how many it has.
  std::array<char, 64> holdings_file{};
  std::size_t holding_count = 0;
};

struct Exchange {
  enum class Kind : std::uint8_t {
    // From a rank.
    park_relatives,  // Answered at once, so it is repeated until they are parked.
    save_relatives,  // Into the descriptor `file`.
    release_relatives,
    restored,  // On the logical node `node`.
    // From a restorer.
    inherited,   // The endowment has more descriptors.
    succession,  // It is encoded in the bytes at `payload`.
    // From a relative.
    arriving,  // It is about to become its image.
    parked,
    saved,
    // From the tracer.
    go_on,
    save,
    under_way,  // A relative has yet to answer.
    busy,       // A relative cannot be parked just now.
    // From a relative or the tracer.
    postponed,
    refused,
  };

  void set_text(std::string_view words);
  [[nodiscard]] std::string_view text() const;
  // Passes this to the tracer, and returns the kind of its answer.
  Kind ask(Kind question);
  // Has the next image know the family's endowment and its pids.
  void note_briefing() const;

  Kind kind = Kind::go_on;
  int file = -1;
  NodeId node{};
  image::Range payload;
  std::array<char, 1024> characters{};  // From `under_way` on: why.
  Briefing briefing;
};

// What the library tells the tracer, in a process that has loaded it.
struct Doorplate {
  static constexpr std::uint64_t address = image::Mailbox::address - image::page_size;
  static constexpr std::uint64_t valid = 0x796c'696d'6166'2121;

  std::uint64_t magic = 0;
  std::uint64_t arm = 0;    // See relative.cpp.
  std::uint64_t stack = 0;  // The top of one to call that on.
};

}  // namespace tocsin::snapshot::family
