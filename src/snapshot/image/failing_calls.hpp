// Programs call `mkdir` for a folder that exists, and `stat` or `access` for a file that does not.
// Such a call changes nothing, so a rank fails it without a stop, if a probe that
// passes the seccomp filter shows that it would fail. See journal/calls-by-path.md.
#pragma once

#include <array>
#include <cstdint>
#include <ctime>

#include "snapshot/image/query_addresses.hpp"

namespace tocsin::image {

// The rank writes this to `address` to ask for leave, and the tracer answers in `state`. Only a
// resume compares the missing files, so without a checkpoint folder no misses are noted.
struct MissQuery {
  static constexpr int address = miss_query_address;
  static constexpr std::uint32_t count_max = 64;
  // The tracer refuses while it hides or shows entries.
  enum class State : std::uint32_t { unasked, refused, allowed, noting };
  struct Miss {
    timespec time{};        // By CLOCK_MONOTONIC.
    std::int16_t call = 0;  // The system call's number.
    bool is_from_working_folder = false;
    std::array<char, 237> path{};
  };

  State state = State::unasked;
  std::uint32_t count = 0;  // The tracer reads the new misses at the thread's stops.
  std::array<Miss, count_max> misses{};
};

// For `mkdir`, `newfstatat` or `access`. If true, errno is set, and the call need not be made.
[[nodiscard]] bool fails_without_stop(long number, const char* path);
// For the calling thread, and only in a rank: any other process is parked by another library.
void enable_failing_calls();
// No image may hold the tracer's leave. All other threads have to be parked.
void reset_failing_calls();

}  // namespace tocsin::image
