// An image holds a copy of each file that has no name, so no process outside the family may have
// it.
#pragma once

#include <string_view>

#include "base/checksum.hpp"
#include "snapshot/image/inode.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/obstacle.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/query_addresses.hpp"

namespace tocsin::image {

// Asks the tracer whether a file has other holders, so that each rank need not search all of /proc.
// A process writes this to `HolderQuery::address`. The tracer fills it in, and lets the call fail.
struct HolderQuery {
  static constexpr int address = holder_query_address;

  [[nodiscard]] static std::uint64_t hash_of(std::string_view path) {
    return checksum(std::as_bytes(std::span(path)));
  }

  Inode inode;
  std::uint64_t path_hash = 0;
  bool counts_mappings = false;  // A process that has only mapped the file is a holder too.
  bool needs_search = true;
};

// Calls `visit(descriptor, path)` with the target of each link in /proc/PID/fd.
void for_each_open_file(pid_t pid, const auto& visit) {
  std::array<char, PATH_MAX> target;
  NumberReader numbers(ShortText("/proc/{}/fd", pid).c_str());
  while (const auto number = numbers.next())
    visit(*number, read_link(ShortText("/proc/{}/fd/{}", pid, *number).c_str(), target));
}

// Calls `visit(inode)` for each mapping that the process has made with MAP_SHARED.
void for_each_shared_mapping(pid_t pid, const auto& visit) {
  LineReader lines(ShortText("/proc/{}/maps", pid).c_str());
  while (const auto line = lines.next()) {
    const MapsLine mapping = parse_maps_line(*line);
    if ((mapping.region.flags & Region::shared) != 0) visit(mapping.inode);
  }
}

// All zero if the process has closed that descriptor.
[[nodiscard]] Inode inode_behind(pid_t pid, int descriptor);

// Looks among this machine's processes, but for the relatives. `path` is the target of the file's
// link in /proc/self/fd.
[[nodiscard]] MaybeObstacle check_for_other_holders(int descriptor, Inode inode,
                                                    std::string_view path);

// The same search, for a file that cannot be mapped.
[[nodiscard]] std::optional<pid_t> find_stranger_with(Inode inode, std::string_view path);

// The same for a file that this process has mapped, and which a stranger may have mapped too.
// `inode` and `path` are as in /proc/self/maps.
[[nodiscard]] MaybeObstacle check_for_strangers_sharing(Inode inode, std::string_view path);

}  // namespace tocsin::image
