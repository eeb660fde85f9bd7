#include "messaging/engine/obituary.hpp"

#include <gmock/gmock.h>

namespace tocsin::messaging {
namespace {

ProcessId process(std::size_t node, std::uint32_t serial) { return {node_at(node), 0, serial}; }

TEST(Obituary, LaterListsExtendEarlierOnes) {
  const std::vector members{process(0, 0), process(1, 0), process(1, 1), process(2, 0)};
  Obituary obituary;
  obituary.add({.death = {process(2, 0)}});
  obituary.add({.death = {process(1, 1)}});
  obituary.add({.whole_node = true, .death = {process(1, 0)}});
  obituary.add({.death = {process(2, 0)}});

  EXPECT_THAT(obituary.dead_among(members),
              testing::ElementsAre(process(2, 0), process(1, 1), process(1, 0)));
  EXPECT_THAT(obituary.dead_among(members, 2), testing::ElementsAre(process(1, 0)));
  EXPECT_TRUE(obituary.contains(process(1, 77)));
  EXPECT_FALSE(obituary.contains(process(2, 1)));
}

TEST(Obituary, ASecondReportWithdrawsLastWords) {
  const LastWords words{{{world_group(0), 5}}};
  Obituary obituary;
  obituary.add({.death = {process(0, 1), words}});
  EXPECT_EQ(obituary.last_words(process(0, 1)), words);

  obituary.add({.death = {process(0, 1)}});
  EXPECT_EQ(obituary.last_words(process(0, 1)), LastWords{});
}

}  // namespace
}  // namespace tocsin::messaging
