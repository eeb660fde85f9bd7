// Whether the job has used the offset of a file that mpiexec was started with. Only the tracer
// knows (tracer/inherited_offsets.hpp). A process asks it as it does with a NameQuery.
#pragma once

#include <linux/filter.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "snapshot/image/query_addresses.hpp"

namespace tocsin::image {

// Each use of an offset has a stamp that no other has, in any run, except for these two.
inline constexpr std::uint64_t never_used = 0;
inline constexpr std::uint64_t used_at_unknown_time = 1;

// Why a restored process must not use an offset.
enum class Parting : std::uint8_t {
  none,
  from_ranks,   // Ranks on another machine ought to share it.
  from_caller,  // The job has been resumed with another output under that number.
};

struct OffsetQuery {
  static constexpr int address = offset_query_address;

  int descriptor = 0;
  std::uint64_t last_use = used_at_unknown_time;
  bool is_callers = false;    // The caller of mpiexec has this very offset.
  bool is_restoring = false;  // Then it asks nothing, but tells what an image has for `last_use`.
  Parting parting = Parting::none;
};

[[nodiscard]] OffsetQuery ask_about_offset(int descriptor);
void announce_restored_offset(int descriptor, std::uint64_t last_use, Parting parting);
// Why a process cannot go on with a parted offset.
[[nodiscard]] std::string explain_parted_offset(const std::string& path, Parting parting);

// Seccomp code that traps the calls which read, seek or duplicate one of these descriptors, unless
// they have the mark of base/unwatched.hpp. Any other call runs off its end.
[[nodiscard]] std::vector<sock_filter> descriptor_traps(std::span<const int> descriptors);
// The same as a whole filter.
[[nodiscard]] std::vector<sock_filter> descriptor_filter(std::span<const int> descriptors);

}  // namespace tocsin::image
