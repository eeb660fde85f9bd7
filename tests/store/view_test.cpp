#include "store/view.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

namespace tocsin::store {
namespace {

TEST(View, AHolderStaysOneUntilItIsEvicted) {
  std::mt19937 random(1);
  for (std::size_t node_count = 1; node_count <= 20; ++node_count) {
    View view(node_count);
    std::map<std::size_t, std::vector<NodeId>> before;
    for (std::size_t live = node_count; live > 0; --live) {
      for (std::size_t home = 0; home < 2 * node_count; ++home) {
        const auto holders = view.holders(node_at(home));
        ASSERT_EQ(std::set(holders.begin(), holders.end()).size(), std::min<std::size_t>(3, live));
        std::erase_if(before[home], [&](NodeId node) { return !view.is_live(node); });
        ASSERT_THAT(holders, testing::IsSupersetOf(before[home]));
        before[home] = holders;
      }
      while (view.number() == node_count - live) view.evict(node_at(random() % node_count));
    }
  }
}

TEST(View, AnyHalfOfTheNodesInARowHoldsEverything) {
  for (std::size_t node_count = 1; node_count <= 64; ++node_count) {
    for (std::size_t home = 0; home < node_count; ++home) {
      EXPECT_THAT(View(node_count).holders(node_at(home)),
                  testing::Contains(testing::Lt(node_at((node_count + 1) / 2))));
    }
  }
}

TEST(View, TheTreeReachesEveryLiveNodeOnce) {
  View view(100);
  for (const std::size_t dead : {0, 3, 50}) view.evict(node_at(dead));
  std::vector<NodeId> reached{node_at(1)};
  EXPECT_FALSE(view.parent(reached[0]));
  for (std::size_t next = 0; next < reached.size(); ++next) {
    for (const NodeId child : view.children(reached[next])) {
      EXPECT_EQ(view.parent(child), reached[next]);
      reached.push_back(child);
    }
  }
  EXPECT_EQ(reached.size(), 97);
}

}  // namespace
}  // namespace tocsin::store
