#include "messaging/engine/idle_core_search.hpp"

#include <gtest/gtest.h>
#include <sched.h>

namespace tocsin::messaging {
namespace {

constexpr Instant start(1h);

TEST(IdleCoreSearch, StaysOnACoreThatOthersTakeOnlyNowAndThen) {
  IdleCoreSearch search;
  for (int yield = 0; yield < 1000; ++yield)
    ASSERT_FALSE(search.on_yielded(start + yield * 20us, yield % 10 < 4));
}

TEST(IdleCoreSearch, MovesUntilACoreIsIdleAndThenStays) {
  IdleCoreSearch search;
  int moves = 0;
  for (Instant now = start; now < start + 10ms; now += 20us)
    moves += search.on_yielded(now, moves < 30);
  EXPECT_EQ(moves, 30);
}

TEST(IdleCoreSearch, SeldomSearchesAMachineThatHasNoIdleCore) {
  IdleCoreSearch search;
  Duration lost{};
  for (Instant now = start; now < start + 100s; now += 100us) {
    if (!search.on_yielded(now, true)) continue;
    now += 4ms;
    lost += 4ms;
  }
  EXPECT_GT(lost, 0ms);
  EXPECT_LT(lost, 100ms);
}

TEST(IdleCoreSearch, GoesHomeFromASharedCoreButNotForTheAgentsSake) {
  IdleCoreSearch search;
  for (int yield = 0; yield < 1000; ++yield)
    ASSERT_FALSE(search.should_go_home(start + yield * 20us, yield % 10 < 2 ? 50us : 0us));
  EXPECT_TRUE(search.should_go_home(start + 1s, 3ms));
  search.on_went_home(start + 1s);

  EXPECT_FALSE(search.should_go_home(start + 2s, 5us));
  EXPECT_FALSE(search.should_go_home(start + 2s, 5us));
  EXPECT_TRUE(search.should_go_home(start + 2s, 5us));
}

TEST(IdleCoreSearch, SeldomGoesToAHomeCoreThatAnotherProgramUses) {
  IdleCoreSearch search;
  int moves = 0;
  for (Instant now = start; now < start + 100s; now += 100us) {
    if (!search.should_go_home(now, 5us)) continue;
    search.on_went_home(now);
    ++moves;
  }
  EXPECT_GT(moves, 1);
  EXPECT_LT(moves, 12);
}

TEST(IdleCoreSearch, AMoveLeavesTheAffinityAsItWas) {
  cpu_set_t before;
  cpu_set_t after;
  ASSERT_EQ(sched_getaffinity(0, sizeof before, &before), 0);
  move_to_next_core();
  for (const std::size_t number : {0, 1, 70000}) std::ignore = move_to_core(number);
  ASSERT_EQ(sched_getaffinity(0, sizeof after, &after), 0);
  EXPECT_TRUE(CPU_EQUAL(&before, &after));
}

}  // namespace
}  // namespace tocsin::messaging
