#include "protocol/checkpoints/layout.hpp"

#include <gmock/gmock.h>

#include <random>
#include <span>

#include "base/wire.hpp"

namespace tocsin::checkpoints {
namespace {

// Each of the first `owner_count` nodes has eight shards.
Layout layout_of(std::size_t node_count, std::size_t owner_count, bool is_coded) {
  ShardsByNode shards;
  for (std::uint32_t index = 0; index < owner_count; ++index) {
    shards[node_at(index)] = {{8 * index, 8 * index + 7}};
  }
  return {.id = {.stamp = 1, .version = {1, 1, static_cast<std::uint32_t>(8 * owner_count)}},
          .node_count = static_cast<std::uint16_t>(node_count),
          .is_coded = is_coded,
          .owners = Directory(shards)};
}

TEST(Layout, AnyTwoNodesMayBeLostWhicheverHaveNoRoomForParity) {
  std::mt19937 random(1);
  for (std::size_t node_count = 3; node_count <= 42; ++node_count) {
    for (const bool is_coded : {false, true}) {
      Layout layout = layout_of(node_count, node_count - random() % 3, is_coded);
      for (std::size_t index = 4; index < node_count; ++index) {
        if (random() % 8 == 0) layout.without_parity.push_back(node_at(index));
      }
      ASSERT_EQ(layout.is_valid(), !is_coded || node_count >= 4);
      if (!layout.is_valid()) continue;
      const ParitySets sets(layout);
      for (std::size_t first = 0; first < node_count; ++first) {
        for (std::size_t second = 0; second < first; ++second) {
          ASSERT_TRUE(sets.can_restore(
              [&](NodeId node) { return node != node_at(first) && node != node_at(second); }));
        }
      }
    }
  }
}

// `kernel_of` gives the machine of each node.
Machines machines_of(const std::vector<std::uint64_t>& kernel_of) {
  std::vector<Location> locations;
  for (const std::uint64_t kernel : kernel_of)
    locations.push_back({node_at(locations.size()), kernel, locations.size()});
  return Machines(locations);
}

TEST(Layout, AnyTwoMachinesMayBeLostHoweverTheNodesAreSpreadOverThem) {
  std::mt19937 random(1);
  int coded_count = 0;
  for (int trial = 0; trial < 300; ++trial) {
    const std::uint64_t machine_count = 2 + random() % 9;
    std::vector<std::uint64_t> kernel_of;
    for (std::uint64_t machine = 0; machine < machine_count; ++machine)
      kernel_of.insert(kernel_of.end(), 2 + random() % 3, machine);
    std::ranges::shuffle(kernel_of, random);
    Layout layout = layout_of(kernel_of.size(), kernel_of.size() - random() % 2, true);
    layout.machines = machines_of(kernel_of);
    layout.without_parity = {node_at(random() % kernel_of.size())};
    layout.is_coded = layout.is_valid();
    coded_count += layout.is_coded ? 1 : 0;

    const ParitySets sets(layout);
    for (std::uint64_t first = 0; first < machine_count; ++first) {
      for (std::uint64_t second = machine_count == 2 ? first : 0; second <= first; ++second) {
        ASSERT_TRUE(sets.can_restore([&](NodeId node) {
          return kernel_of[index_of(node)] != first && kernel_of[index_of(node)] != second;
        })) << trial;
      }
    }
  }
  EXPECT_GT(coded_count, 50);
}

TEST(Layout, TheNodesOfEqualMachinesHoldEqualSharesOfTheCopies) {
  for (const std::size_t machine_count : {2, 3, 4, 5}) {
    std::vector<std::uint64_t> kernel_of;
    for (std::size_t node = 0; node < 6 * machine_count; ++node) kernel_of.push_back(node / 6);
    Layout layout = layout_of(kernel_of.size(), kernel_of.size(), false);
    layout.machines = machines_of(kernel_of);
    for (std::size_t node = 0; node < kernel_of.size(); ++node)
      EXPECT_EQ(ParitySets(layout).held_by(node_at(node)).size(), 2) << machine_count;
  }
}

TEST(Machines, OnOneKernelAddressesCountAndWithOneAddressNodesDo) {
  const Machines two_addresses({{node_at(0), 7, 1}, {node_at(1), 7, 1}, {node_at(2), 7, 2}});
  EXPECT_EQ(two_addresses.of(node_at(0)), two_addresses.of(node_at(1)));
  EXPECT_NE(two_addresses.of(node_at(0)), two_addresses.of(node_at(2)));
  EXPECT_EQ(Machines({{node_at(0), 7, 1}, {node_at(1), 7, 1}}), Machines());
}

TEST(Layout, OwnersAndHoldersComputeTheSameSets) {
  for (const bool is_coded : {false, true}) {
    Layout layout = layout_of(33, 30, is_coded);
    layout.without_parity = {node_at(4), node_at(31)};
    const ParitySets sets(layout);
    for (std::size_t index = 0; index < 30; ++index) {
      const std::vector<ParitySet> lanes = sets.covering(node_at(index));
      for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
        ASSERT_EQ(lanes[lane].holders.size(), 2);
        for (const NodeId holder : lanes[lane].holders) {
          const std::vector<ParitySet> held = sets.held_by(holder);
          const auto same = std::ranges::find(held, lanes[lane].number, &ParitySet::number);
          ASSERT_NE(same, held.end());
          const auto own = std::ranges::find(same->lanes, node_at(index), &Lane::owner);
          ASSERT_NE(own, same->lanes.end());
          EXPECT_EQ(std::pair(own->index, own->count),
                    (std::pair<std::uint32_t, std::uint32_t>(lane, lanes.size())));
        }
      }
    }
  }
}

TEST(Layout, AnyHalfOfTheNodesInARowHasACopyOfEverything) {
  for (std::size_t node_count = 1; node_count <= 64; ++node_count) {
    EXPECT_TRUE(ParitySets(layout_of(node_count, node_count, false)).can_restore([&](NodeId node) {
      return index_of(node) < (node_count + 1) / 2;
    }));
  }
}

TEST(Layout, ACodedVersionOutlivesAnyRackOfUpToASixthOfALargeJob) {
  const ParitySets sets(layout_of(512, 512, true));
  for (std::size_t first = 0; first < 512; first += 61) {
    EXPECT_TRUE(sets.can_restore([&](NodeId node) { return index_of(node) - first >= 512 / 6; }));
  }
}

TEST(Layout, AnyFifthOfTheHostListInARowMayBeLostWhicheverHostsHaveComeBack) {
  std::mt19937 random(1);
  for (const std::uint32_t host_count : {20, 30, 50}) {
    std::vector<Location> hosts;
    for (std::uint32_t place = 0; place < host_count; ++place)
      hosts.push_back({node_at(place), place, place, place});
    Layout layout = layout_of(host_count, host_count, true);
    for (int joins = 0; joins < 100; ++joins) {
      NodeId& node = hosts[random() % host_count].node;
      layout.without_parity.insert(std::ranges::upper_bound(layout.without_parity, node), node);
      node = node_at(layout.node_count++);
      ShardsByNode shards;
      for (const Location& host : hosts) shards[host.node] = {{host.place, host.place}};
      layout.owners = Directory(shards);
      layout.machines = Machines(hosts);
      layout.is_coded = joins % 4 != 0;
      ASSERT_TRUE(layout.is_valid());

      const ParitySets sets(layout);
      for (std::uint32_t first = 0; first + host_count / 5 <= host_count; ++first) {
        const auto lost = std::span(hosts).subspan(first, host_count / 5);
        ASSERT_TRUE(sets.can_restore([&](NodeId other) {
          return std::ranges::count(lost, other, &Location::node) == 0;
        })) << host_count
            << " hosts, after " << joins + 1 << " joins";
      }
    }
  }
}

TEST(Machines, AHostThatHasComeBackCostsAFewBytesWhateverTheSizeOfTheJob) {
  std::vector<Location> hosts;
  for (std::uint32_t place = 0; place < 12'500; ++place)
    hosts.push_back({node_at(place), place, place, place});
  EXPECT_EQ(Machines(hosts), Machines());
  hosts[6'000].node = node_at(12'500);
  EXPECT_EQ(Machines(hosts).of(node_at(12'500)), 6'000);
  EXPECT_LT(wire::encode(Machines(hosts)).size(), 32);
}

TEST(Layout, TakesAFewWordsWhateverTheSizeOfTheJob) {
  const Layout layout = layout_of(12'500, 12'498, true);
  EXPECT_LT(wire::encode(layout).size(), 32);
  EXPECT_EQ(layout.owners.node_of(99'983), node_at(12'497));
  EXPECT_EQ(layout.owners.node_of(99'984), std::nullopt);
}

TEST(ShardRanges, SubtractionAgreesWithSets) {
  std::mt19937 random(1);
  const auto draw = [&] {
    ShardRanges ranges;
    for (std::uint32_t number = 0; number < 20; ++number) {
      if (random() % 2 == 0) append(ranges, {number, number});
    }
    return ranges;
  };
  for (int trial = 0; trial < 1000; ++trial) {
    const ShardRanges from = draw();
    const ShardRanges removed = draw();
    ShardRanges expected;
    for (const std::uint32_t number : numbers_in(from)) {
      if (!contains(removed, number)) append(expected, {number, number});
    }
    ASSERT_EQ(subtract(from, removed), expected);
  }
}

TEST(Layout, CopiesStaySpreadOutAfterTheOldestNodesWereReplacedInTurn) {
  Layout layout{.node_count = 108, .has_newcomers = true};
  ShardsByNode owners;
  for (std::uint32_t index = 0; index < 100; ++index)
    layout.without_parity.push_back(node_at(index));
  for (std::uint32_t shard = 0; shard < 8; ++shard) owners[node_at(100 + shard)] = {{shard, shard}};
  layout.owners = Directory(owners);
  for (const auto& [node, shards] : owners) EXPECT_EQ(ParitySets(layout).held_by(node).size(), 2);
}

}  // namespace
}  // namespace tocsin::checkpoints
