#include "recovery/placement.hpp"

#include <gmock/gmock.h>

namespace tocsin::recovery {
namespace {

using testing::ElementsAre;

std::vector<ProcessId> on(std::initializer_list<int> nodes) {
  std::vector<ProcessId> processes;
  for (const int node : nodes) processes.push_back({.node = node_at(node)});
  return processes;
}

std::vector<std::size_t> place(std::initializer_list<int> dead, std::initializer_list<int> alive,
                               const std::vector<bool>& usable) {
  std::vector<std::size_t> nodes;
  for (const NodeId node : place_replacements(on(dead), on(alive), usable)) {
    nodes.push_back(index_of(node));
  }
  return nodes;
}

TEST(Placement, ARankGoesBackToItsOwnNodeEvenIfThereIsASpare) {
  EXPECT_THAT(place({1}, {0, 0, 1}, {true, true, true}), ElementsAre(1));
}

TEST(Placement, EachLostNodeHasASpareToItself) {
  EXPECT_THAT(place({0, 0, 2, 2}, {1, 1}, {false, true, false, true, true}),
              ElementsAre(3, 3, 4, 4));
}

TEST(Placement, ANodeWhoseOwnRanksAreAllDeadIsNoSpare) {
  EXPECT_THAT(place({0, 0, 1, 1}, {2, 2}, {false, true, true, true}), ElementsAre(3, 3, 1, 1));
}

TEST(Placement, WithoutASpareTheLeastLoadedTakeThem) {
  EXPECT_THAT(place({0, 0, 0}, {1, 1, 1, 2, 2, 3, 3}, {false, true, true, true}),
              ElementsAre(2, 3, 1));
}

}  // namespace
}  // namespace tocsin::recovery
