#include "store/progress_display.hpp"

#include <algorithm>
#include <utility>

#include "store/wording.hpp"

namespace tocsin::store {
namespace {

using namespace checkpoints;

// The nodes first report work that has lasted a second.
constexpr Duration first_line_delay = 2s;
constexpr Duration line_interval_min = 5s;
// So little is slow only on a machine that is overloaded, and then its size says nothing.
constexpr std::uint64_t shown_bytes_min = 32 << 20;

}  // namespace

// Lines come at doubling intervals, and only once the work has lasted twice as long as the last
// time.
bool ProgressDisplay::Activity::is_due(Instant now, const Version& current, std::uint64_t bytes) {
  if (std::exchange(version, current) != current || bytes == 0) began.reset();
  if (bytes < shown_bytes_min) return false;
  if (!began) {
    began = now;
    next_line = now + first_line_delay + 2 * lasted;
    bytes_before = 0;
  }
  lasted = now - *began;
  if (now < next_line || std::exchange(bytes_before, bytes) == bytes) return false;
  next_line = now + std::max(line_interval_min, lasted);
  return true;
}

std::vector<ProgressDisplay::Line> ProgressDisplay::update(Instant now, const Work& work,
                                                           const Watermarks& watermarks) {
  std::vector<Line> lines;
  const auto show = [&](Activity& activity, const Version& version, std::uint64_t bytes,
                        std::string_view what, bool is_for_user) {
    if (!activity.is_due(now, version, bytes)) return;
    lines.push_back(
        {version, fmt::format("{}, with {} to go", what, describe_size(bytes)), is_for_user});
  };
  show(encoding_, watermarks.encoding.version(), work.to_encode, "is being saved to other nodes",
       true);
  // Flushes go on all the time, so only the first is shown, and one that the program waits for.
  // Images that go straight to the folder are synced before their flush begins, and perhaps before
  // the root knows their version.
  const Flush& flush = watermarks.flushing.flush;
  const bool is_requested = watermarks.flush_requested > watermarks.on_disk.version;
  const Version flushed = flush > watermarks.on_disk ? flush.version
                          : is_requested             ? watermarks.flush_requested
                                                     : Version{};
  show(writing_, flushed, work.to_write, "is being written to disk",
       !watermarks.on_disk || watermarks.flush_requested >= flushed);
  const Version& restored = watermarks.is_searching() ? watermarks.loading.flush.version
                                                      : std::max(watermarks.committed.version(),
                                                                 watermarks.search_result.version);
  show(restoring_, restored, work.to_restore, "is being restored", true);
  return lines;
}

}  // namespace tocsin::store
