#include "snapshot/image/numa_homes.hpp"

#include <linux/mempolicy.h>
#include <sched.h>

#include <algorithm>
#include <bit>

#include "base/checksum.hpp"
#include "base/shard_memory.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {
namespace {

constexpr std::size_t batch_size = 256;
using Batch = boost::container::static_vector<Range, batch_size>;

std::uint64_t hash_of(const cpu_set_t& cores) {
  return checksum(std::as_bytes(std::span(&cores, 1)));
}

bool has_several_nodes() {
  std::array<std::uint64_t, 16> allowed{};
  system_call(SYS_get_mempolicy, 0, allowed.data(), 8 * sizeof allowed, 0, MPOL_F_MEMS_ALLOWED);
  return std::popcount(allowed[0]) > 1;
}

bool has_memory_policy() {
  int policy = MPOL_DEFAULT;
  system_call(SYS_get_mempolicy, &policy, 0, 0, 0, 0);
  return policy != MPOL_DEFAULT;
}

// Appends to the draft's blob, and joins neighbours that have the same home.
class HomeLister {
 public:
  explicit HomeLister(Draft& draft) : draft_(draft) {}

  void add(Range piece) {
    batch_.push_back(piece);
    if (batch_.size() == batch_size) look_up_batch();
  }

  // Returns the mask of all the nodes that it has met.
  std::uint64_t finish() {
    look_up_batch();
    begin({});
    return all_nodes_;
  }

 private:
  void look_up_batch() {
    std::array<std::uint64_t, batch_size> pages{};
    std::array<int, batch_size> nodes;
    nodes.fill(-1);
    // Each piece shows another of its pages. The first pages of interleaved memory have one node.
    std::ranges::transform(batch_, pages.begin(), [](Range piece) {
      return piece.start + piece.start / huge_page_size * page_size % piece.size();
    });
    system_call(SYS_move_pages, 0, batch_.size(), pages.data(), 0, nodes.data(), 0);
    for (std::size_t index = 0; index < batch_.size(); ++index) {
      if (nodes[index] < 0 || nodes[index] >= 64) continue;
      const NumaHome home{batch_[index], std::uint64_t{1} << nodes[index]};
      if (home.nodes == last_.nodes && home.range.start == last_.range.end) {
        last_.range.end = home.range.end;
      } else {
        begin(home);
      }
    }
    batch_.clear();
  }

  void begin(const NumaHome& home) {
    if (last_.nodes != 0) draft_.add_object(last_);
    last_ = home;
    all_nodes_ |= home.nodes;
  }

  Draft& draft_;
  Batch batch_;
  NumaHome last_;
  std::uint64_t all_nodes_ = 0;
};

}  // namespace

void note_numa_homes(Draft& draft) {
  if (!has_several_nodes()) return;
  const std::size_t offset = draft.blob.size();
  HomeLister lister(draft);
  for (const Range& run : draft.runs) {
    if (run.size() < huge_page_size / 2) continue;
    for (Range piece = run; piece.start < run.end; piece.start = piece.end) {
      piece.end = std::min(run.end, (piece.start / huge_page_size + 1) * huge_page_size);
      lister.add(piece);
    }
  }
  // A process that is not bound may run near another node next time, so one home is best forgotten,
  // unless a policy has chosen it.
  if (std::popcount(lister.finish()) <= 1 && !has_memory_policy()) draft.blob.shrink_to(offset);
  draft.header.numa_homes = draft.since(offset);
  draft.header.cores = hash_of(start.cores);
}

NumaHomes::NumaHomes(const Description& image) {
  if (image.header.numa_homes.size == 0) return;
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  if (hash_of(cores) == image.header.cores && !has_memory_policy())
    homes_ = image.array<NumaHome>(image.header.numa_homes);
}

std::vector<NumaHome> NumaHomes::split(Range run) const {
  std::vector<NumaHome> pieces;
  auto home = std::ranges::upper_bound(homes_, run.start, {},
                                       [](const NumaHome& each) { return each.range.end; });
  for (; run.size() > 0; run.start = pieces.back().range.end) {
    if (home != homes_.end() && home->range.contains(run.start)) {
      pieces.push_back({{run.start, std::min(run.end, home->range.end)}, home->nodes});
      ++home;
    } else {
      const std::uint64_t next = home != homes_.end() ? home->range.start : run.end;
      pieces.push_back({{run.start, std::min(run.end, next)}});
    }
  }
  return pieces;
}

}  // namespace tocsin::image
