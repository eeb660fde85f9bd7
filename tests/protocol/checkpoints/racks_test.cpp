#include "protocol/checkpoints/racks.hpp"

#include <gmock/gmock.h>

#include <random>

#include "base/wire.hpp"
#include "protocol/checkpoints/rack_cover.hpp"
#include "protocol/checkpoints/tolerance.hpp"

namespace tocsin::checkpoints {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t mebibyte = 1 << 20;
constexpr std::uint64_t state_size = 1000 * mebibyte;

// The root of a job whose hosts are lost and come back.
class Site {
 public:
  // The rack of each host in the list, or 0 for none.
  explicit Site(const std::vector<std::uint64_t>& racks, std::uint32_t nodes_per_host = 1)
      : view_(racks.size() * nodes_per_host) {
    for (std::uint32_t place = 0; place < view_.node_count(); ++place) {
      const std::uint64_t host = place / nodes_per_host;
      nodes.push_back({node_at(place), host, host, place, racks[host]});
    }
  }

  void lose_or_bring_back(std::uint64_t host) {
    for (Location& location : nodes) {
      if (location.kernel != host) continue;
      if (view_.is_live(location.node)) {
        view_.evict(location.node);
      } else {
        view_.admit(location.node = node_at(view_.node_count()));
      }
    }
  }

  [[nodiscard]] std::vector<Location> live() const {
    std::vector<Location> locations = nodes;
    std::erase_if(locations, [this](const Location& each) { return !view_.is_live(each.node); });
    return locations;
  }

  // Each node has one shard. A `guest` has no room for parity.
  const Layout& lay_out(bool is_large = true, std::optional<NodeId> guest = {}) {
    const Version version{1, 1, static_cast<std::uint32_t>(view_.live().size())};
    Progress job{.locations = live()};
    ShardsByNode owners;
    for (const NodeId node : view_.live()) {
      const auto number = static_cast<std::uint32_t>(owners.size());
      job.held.push_back({version, node, owners[node] = {{number, number}}, state_size});
    }
    Layout layout{.id = {view_.number(), 1, version},
                  .node_count = static_cast<std::uint16_t>(view_.node_count()),
                  .without_parity = view_.evicted(),
                  .is_coded = is_large,
                  .owners = Directory(owners),
                  .machines = Machines(job.locations),
                  .racks = Racks(job.locations, view_.live())};
    if (guest) layout.without_parity.push_back(*guest);
    std::ranges::sort(layout.without_parity);
    layout.is_coded &= layout.is_valid();
    RootStep step{{}, 0, view_, job, watermarks_};
    cover_racks(step, layout);
    warnings = step.events;
    return watermarks_.encoding = layout;
  }

  [[nodiscard]] bool outlives(const std::function<bool(const Location&)>& is_lost) const {
    std::set<NodeId> left;
    for (const Location& location : live()) {
      if (!is_lost(location)) left.insert(location.node);
    }
    return ParitySets(watermarks_.encoding).can_restore([&](NodeId node) {
      return left.contains(node);
    });
  }

  [[nodiscard]] bool outlives_rack(std::uint64_t rack) const {
    return outlives([rack](const Location& each) { return each.rack == rack; });
  }

  std::vector<Location> nodes;
  std::vector<LogEvent> warnings;  // Of the last layout.

 private:
  View view_;
  Watermarks watermarks_;
};

std::vector<std::uint64_t> equal_racks(std::size_t count, std::size_t size) {
  std::vector<std::uint64_t> racks;
  for (std::uint64_t rack = 1; rack <= count; ++rack) racks.insert(racks.end(), size, rack);
  return racks;
}

Tolerance tolerance_when_whole(const Layout& layout) {
  return tolerance_of(layout, [](NodeId) { return true; });
}

void check_promises(const Site& site, std::uint64_t rack_count, std::mt19937& random) {
  ASSERT_THAT(site.warnings, IsEmpty());
  const std::vector<Location> live = site.live();
  for (std::uint64_t rack = 1; rack <= rack_count; ++rack) {
    if (2 * std::ranges::count(live, rack, &Location::rack) > std::ssize(live)) continue;
    ASSERT_TRUE(site.outlives_rack(rack)) << "rack " << rack;
  }
  const std::uint64_t first = live[random() % live.size()].kernel;
  const std::uint64_t second = live[random() % live.size()].kernel;
  ASSERT_TRUE(site.outlives(
      [&](const Location& each) { return each.kernel == first || each.kernel == second; }));
}

TEST(Racks, AnyRackOfUpToHalfTheJobMayBeLostAfterAnyLossesAndJoins) {
  std::mt19937 random(1);
  int narrow_count = 0;
  for (int trial = 0; trial < 400; ++trial) {
    const std::uint64_t rack_count = 1 + random() % 6;
    const std::uint32_t nodes_per_host = trial % 4 == 0 ? 2 + random() % 2 : 1;
    std::vector<std::uint64_t> racks(4 + random() % (44 / nodes_per_host));
    for (std::uint64_t& rack : racks) rack = random() % 10 == 0 ? 0 : 1 + random() % rack_count;
    if (trial % 3 != 0) std::ranges::sort(racks);
    Site site(racks, nodes_per_host);
    for (int change = 0; change < 15; ++change) {
      const std::vector<Location> live = site.live();
      if (live.size() >= 4 * nodes_per_host) {
        const NodeId guest = live[random() % live.size()].node;
        const Layout& layout = site.lay_out(
            random() % 4 != 0, random() % 3 == 0 ? std::optional(guest) : std::nullopt);
        ASSERT_TRUE(layout.is_valid());
        narrow_count += layout.has_narrow_groups ? 1 : 0;
        ASSERT_NO_FATAL_FAILURE(check_promises(site, rack_count, random))
            << trial << ", " << change;
      }
      site.lose_or_bring_back(random() % std::min<std::size_t>(racks.size(), 2 + trial % 20));
    }
  }
  EXPECT_GT(narrow_count, 1000);
}

TEST(Racks, EveryWayToPutUpToEightHostsInThreeRacksIsCovered) {
  std::mt19937 random(1);
  for (std::size_t host_count = 3, way_count = 27; host_count <= 8; ++host_count, way_count *= 3) {
    for (std::size_t way = 0; way < way_count; ++way) {
      std::vector<std::uint64_t> racks;
      for (std::size_t rest = way; racks.size() < host_count; rest /= 3)
        racks.push_back(1 + rest % 3);
      Site site(racks);
      site.lay_out();
      ASSERT_NO_FATAL_FAILURE(check_promises(site, 3, random)) << testing::PrintToString(racks);
    }
  }
}

TEST(Racks, GroupsAreNoNarrowerThanTheRacksRequire) {
  EXPECT_EQ(Site(equal_racks(4, 5)).lay_out().ring_size_min(), 6);
  EXPECT_EQ(Site(equal_racks(2, 10)).lay_out().ring_size_min(), 4);
  EXPECT_FALSE(Site(equal_racks(2, 5)).lay_out().is_coded);
  EXPECT_FALSE(Site(equal_racks(10, 30)).lay_out().has_narrow_groups);
  EXPECT_EQ(Site(equal_racks(1, 20)).lay_out(), Site(std::vector<std::uint64_t>(20)).lay_out());
}

TEST(Racks, EqualRacksTakeAFewWordsWhateverTheSizeOfTheJob) {
  EXPECT_LT(wire::encode(Site(equal_racks(250, 50)).lay_out()).size(), 40);
}

TEST(Racks, AJobWithoutTheRoomKeepsItsUsualGroupsAndSaysSoOnce) {
  Site site(equal_racks(4, 5));
  const auto lay_out_with = [&](std::uint64_t mebibytes) {
    site.nodes[7].room = mebibytes * mebibyte;
    return site.lay_out().ring_size_min();
  };
  EXPECT_EQ(lay_out_with(3000), 10);
  EXPECT_THAT(site.warnings,
              ElementsAre(Field(&LogEvent::cause, HasSubstr("node 7 would need 3395 MiB"))));
  EXPECT_EQ(lay_out_with(3400), 10);
  EXPECT_THAT(site.warnings, IsEmpty());
  EXPECT_EQ(lay_out_with(3800), 6);
  EXPECT_EQ(lay_out_with(3400), 6);
  EXPECT_THAT(site.warnings, IsEmpty());
}

TEST(Tolerance, WhatItAllowsCanBeLostAndOneHostMoreCannot) {
  for (const bool is_large : {false, true}) {
    for (const std::uint32_t host_count : {20, 33}) {
      Site site(std::vector<std::uint64_t>(host_count), 1);
      site.lose_or_bring_back(3);
      site.lose_or_bring_back(3);
      const Tolerance tolerance = tolerance_when_whole(site.lay_out(is_large));
      EXPECT_EQ(tolerance.machines, 2);
      EXPECT_EQ(tolerance.neighbours, is_large ? host_count / 10 * 2 : host_count / 2);
      const auto outlives_row = [&](std::uint32_t first, std::size_t length) {
        return site.outlives([&](const Location& each) { return each.place - first < length; });
      };
      for (std::uint32_t first = 0; first < host_count; ++first)
        EXPECT_TRUE(outlives_row(first, tolerance.neighbours));
      EXPECT_EQ(outlives_row(0, tolerance.neighbours + 1), !is_large);
    }
  }
}

TEST(Tolerance, ALossCountsUntilTheVersionHasNewParity) {
  Site site(equal_racks(4, 5));
  const Layout& layout = site.lay_out();
  EXPECT_THAT(tolerance_when_whole(layout).exposed_racks, IsEmpty());
  const Tolerance tolerance = tolerance_of(layout, [](NodeId node) { return node != node_at(0); });
  EXPECT_EQ(tolerance.machines, 1);
  EXPECT_THAT(tolerance.exposed_racks, ElementsAre(1, 3));
}

TEST(Tolerance, TwoMachinesCanLoseOneAndOneNone) {
  EXPECT_EQ(tolerance_when_whole(Site({0, 0}, 4).lay_out()).machines, 1);
  EXPECT_EQ(tolerance_when_whole(Site({0}).lay_out()).machines, 0);
}

}  // namespace
}  // namespace tocsin::checkpoints
