// What a child that a rank has forked, such as a worker of a process pool, still has of the MPI
// library: its descriptors, and the memory that it shares with the agent and with other ranks.
// None of that goes into the child's image. The memory includes that of MPI windows, which the
// child may use, so a restored child maps it again as the rank has.
#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "snapshot/image/obstacle.hpp"
#include "snapshot/image/range.hpp"

namespace tocsin::snapshot::family {

// One of the regions that the rank's library shares.
struct MovedRegion {
  image::Range range;
  // Its file and its place there, when it was saved.
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
  std::uint64_t restored_offset = 0;  // In the file that holds all of a restored node's regions.
};

// Their list must fit in one message on a socket.
inline constexpr std::size_t moved_regions_max = 4096;

// The child calls these while it is parked. They do not allocate.
class ForkedLibrary {
 public:
  // Puts /dev/null in place of each but the `channel` to the agent. A child may use that one, to
  // end the job by MPI_Abort.
  static void close_descriptors(int channel);

  [[nodiscard]] image::MaybeObstacle find_mappings();
  [[nodiscard]] std::span<const image::Range> mappings() const {
    return {ranges_.data(), ranges_.size()};
  }

  // In a restored child: maps those of the rank's regions that the child had too.
  void map_again(std::span<const MovedRegion> regions, int file) const;

 private:
  struct Source {
    std::uint64_t inode = 0;
    std::uint64_t offset = 0;
    std::uint32_t protection = 0;
  };

  boost::container::static_vector<image::Range, moved_regions_max> ranges_;
  boost::container::static_vector<Source, moved_regions_max> sources_;  // Of each range.
};

}  // namespace tocsin::snapshot::family
