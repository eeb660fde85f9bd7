// Saves a process as an image, and turns another process into it. Neither needs privilege.
//
// One thread of the process calls park(), save() and resume(), in that order. Parked threads may
// hold any lock, so that thread must not allocate or use stdio in between. Nothing here does.
// README.md says how the parts fit together.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <utility>

#include "base/image_tally.hpp"
#include "snapshot/image/clocks.hpp"
#include "snapshot/image/inode.hpp"
#include "snapshot/image/obstacle.hpp"
#include "snapshot/image/old_pids.hpp"
#include "snapshot/image/range.hpp"

namespace tocsin::image {

// A sanitizer keeps terabytes of shadow memory, and state of its own about each thread.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr bool can_be_saved = false;
#else
inline constexpr bool can_be_saved = true;
#endif

// Memory that the library shares with the node's other ranks, such as an MPI window. Each of them
// saves its own mappings of it, but only a share of the bytes. A restore writes all shares into one
// new file, and maps that.
struct SharedRange {
  Range range;
  std::uint64_t restored_offset = 0;  // In `Source::node_memory`.
  Range share;
};

// The parts of the process that belong to the caller, which rebuilds them after a restore.
struct Exclusions {
  std::span<const int> descriptors;  // They come back as /dev/null, under the same numbers.
  std::span<const Range> omitted;    // They come back reserved, with no access.
  std::span<const SharedRange> of_node;
  // Files that relatives have open too, and which the caller will share among them again. Any other
  // pipe or unlinked file is an obstacle while another process has it.
  std::span<const Inode> shared;
};

// What a process is restored with, if its relatives are restored beside it.
struct Relatives {
  std::span<const NewPid> pids;
  // Some of the image's descriptors are open already: its number for each, and the present one.
  std::span<const std::pair<int, int>> opened;
  // So is the memory that it shares with them: an index among the image's mapped files, and the
  // descriptor to map.
  std::span<const std::pair<int, int>> memories;
  // And so are the open files whose locks its mappings hold: an index among the image's regions,
  // and the descriptor to map.
  std::span<const std::pair<int, int>> origins;
  // Those of the whole family. Without them, they are computed from the image.
  std::optional<ClockValues> clock_shifts;
};

// Where `save` puts an image, or a still segment (format.hpp).
struct Target {
  int file = -1;
  std::uint64_t offset = 0;  // A multiple of the page size.
  std::uint64_t end_max = UINT64_MAX;
  // If set, most pages are lent to the store instead (base/loan_format.hpp). The socket must be
  // among the excluded descriptors.
  int keeper_socket = -1;
};

struct Targets {
  Target image;
  // If `still` has a file, a new segment is made under this name. Otherwise it names the one that
  // the caller will keep with the image, if any.
  std::uint64_t still_id = 0;
  Target still;
  // Called once all is written. It must not return while the store needs any memory that is lent,
  // and must write to nothing but its own stack. It returns false if the image has been discarded,
  // so that the next one does not build on it.
  std::function<bool(const ImageTally&)> on_written;
};

// The files of an image.
struct Source {
  int image = -1;
  int still = -1;
  int node_memory = -1;  // See SharedRange.
};

struct Saved {
  enum class Kind : std::uint8_t { written, restored, refused };
  Kind kind = Kind::written;
  ImageTally tally;             // If written, or refused for want of room in a target.
  std::span<const int> passed;  // If restored: the new numbers of what was passed to restore().
  Obstacle obstacle;            // If refused.
};

// Notes the descriptors and the cores that the process was started with. A restored process gets
// those of the new process in their place. Call it as early as possible, and before park().
void note_start();

// What becomes of a child that the process has started since it was last saved. See children.hpp.
enum class NewChildren : std::uint8_t { are_obstacles, are_relatives };

// Stops every other thread. Call resume() afterwards, even if there is an obstacle.
[[nodiscard]] std::optional<Obstacle> park(NewChildren children = NewChildren::are_obstacles);

// Like setjmp, it returns again in a restored process, whose other threads are then still parked.
[[nodiscard]] Saved save(const Targets& targets, const Exclusions& exclusions);

void resume();

class LoadedRegions;

// Makes the calling process, whatever it was running, into the one that was saved at `offset` in
// `source`. Only its main thread may call this. Descriptors other than `passed` are closed.
// It throws HostMismatch if another host might do, and Error if none would. After some point it
// can only print an error and exit, with status 126. `staged` is what has been loaded of the image
// already.
[[noreturn]] void restore(Source source, std::uint64_t offset, std::span<const int> passed,
                          const Relatives& relatives = {}, const LoadedRegions* staged = nullptr);

// The process's id as the kernel knows it. After a restore, getpid() still gives the first one.
[[nodiscard]] pid_t real_pid();

}  // namespace tocsin::image
