#include "protocol/checkpoints/view.hpp"

#include <gmock/gmock.h>

namespace tocsin::checkpoints {
namespace {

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
}  // namespace tocsin::checkpoints
