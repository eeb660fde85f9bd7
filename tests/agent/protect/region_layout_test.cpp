#include "agent/protect/region_layout.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

namespace tocsin::agent {
namespace {

ProcessId process(std::uint32_t serial) { return {NodeId{0}, 0, serial}; }

TEST(RegionLayout, EachByteIsSavedOnceAndByTheSameProcessInWhateverOrderTheyAsk) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    const board::RegionId region{.inode = 1, .size = 1 + random() % (64 << 20)};
    std::vector<std::uint32_t> serials(1 + random() % 9);
    std::iota(serials.begin(), serials.end(), round % 3);
    const auto shares_after_shuffle = [&] {
      std::ranges::shuffle(serials, random);
      RegionLayout layout;
      for (const std::uint32_t serial : serials) layout.add(region, process(serial));
      std::set<std::tuple<std::uint64_t, std::uint64_t, std::uint32_t>> shares;
      for (const std::uint32_t serial : serials) {
        const board::RegionPlace place = layout.place(region, process(serial));
        shares.emplace(place.share_start, place.share_end, serial);
      }
      return shares;
    };
    const auto shares = shares_after_shuffle();
    EXPECT_EQ(shares, shares_after_shuffle());
    std::uint64_t covered = 0;
    for (const auto& [start, end, serial] : shares) EXPECT_EQ(start, std::exchange(covered, end));
    EXPECT_EQ(covered, (region.size + 4095) / 4096 * 4096);
  }
}

TEST(RegionLayout, NoRankOfAFullNodeSavesMuchMoreThanHalfOfItsLinks) {
  constexpr std::uint32_t count = 128;
  RegionLayout layout;
  const auto link = [](std::uint32_t one, std::uint32_t other) {
    return board::RegionId{std::min(one, other) * count + std::max(one, other), 0, 1 << 16};
  };
  for (std::uint32_t pair = 0; pair < count * count; ++pair)
    layout.add(link(pair / count, pair % count), process(pair / count));
  for (std::uint32_t one = 0; one < count; ++one) {
    std::uint32_t saved = 0;
    for (std::uint32_t other = 0; other < count; ++other) {
      const board::RegionPlace place = layout.place(link(one, other), process(one));
      saved += other != one && place.share_end > place.share_start ? 1 : 0;
    }
    EXPECT_LE(saved, count / 2);
  }
}

TEST(RegionLayout, ARegionThatIsNamedLateIsSavedWholeByTheFirstToAsk) {
  RegionLayout layout;
  const board::RegionId region{.inode = 1, .size = 8 << 20};
  EXPECT_EQ(layout.place(region, process(1)).share_end, region.size);
  EXPECT_EQ(layout.place(region, process(0)).share_end, 0);
}

}  // namespace
}  // namespace tocsin::agent
