// The name by which an open file can be opened again. /proc gives the one that it was opened by,
// which may since have been removed while the file keeps another, or renamed by another host. The
// tracer is asked, since only it can tell the program's links from those of an undo journal.
#pragma once

#include <sys/stat.h>

#include <array>
#include <climits>
#include <cstdint>
#include <string_view>

#include "snapshot/image/query_addresses.hpp"

namespace tocsin::image {

// A process asks by writing this to `NameQuery::address`, a call which its tracer sees anyway. The
// tracer fills it in, and lets the call fail.
struct NameQuery {
  static constexpr int address = name_query_address;
  enum class Answer : std::uint32_t {
    unchanged,  // Also if there is no tracer.
    found,      // It is in `path`.
    nameless,
    unknown,  // It has a name somewhere.
  };

  int descriptor = 0;  // Negative for a mapping. `path` then holds its name in /proc.
  Answer answer = Answer::unchanged;
  std::uint64_t inode =
      0;  // The tracer corrects it, if FUSE has given that of the name's new file.
  std::uint64_t links = 0;
  std::array<char, PATH_MAX> path{};
};

// Like fstat(2), but also right for a file whose name another host has given to another file.
[[nodiscard]] int true_status(int descriptor, struct stat& status);

// `path` is the name in /proc. It is replaced by one in `query`, if the answer is `found`.
[[nodiscard]] NameQuery::Answer find_true_name(int descriptor, const struct stat& status,
                                               std::string_view& path, NameQuery& query);
// The same for a mapped file that is not under that name. False if no other is found.
[[nodiscard]] bool find_name_of_mapped(std::uint64_t inode, std::string_view& path,
                                       NameQuery& query);

}  // namespace tocsin::image
