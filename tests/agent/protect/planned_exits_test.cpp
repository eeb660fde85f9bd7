#include "agent/protect/planned_exits.hpp"

#include <gtest/gtest.h>

#include "store/pace.hpp"

namespace tocsin::agent {
namespace {

TEST(TimeLimit, AJobThatSavesQuicklyStopsFiveMinutesBeforeIt) {
  EXPECT_EQ(margin_before_time_limit(12h, 0s), 5min);
  EXPECT_EQ(margin_before_time_limit(12h, 1min), 5min);
  EXPECT_EQ(margin_before_time_limit(3min, 1s), 1min);
}

TEST(TimeLimit, TheMarginGrowsWithTheFlushThatWasMeasured) {
  const checkpoints::Flush flush{{.stamp = 1}, 2};
  store::Pace pace;
  pace.observe(Instant(1h), {.flushing = {flush}});
  pace.observe(Instant(1h + 8min), {.flushing = {flush}, .on_disk = flush});

  EXPECT_EQ(margin_before_time_limit(12h, pace.flush_time()), 24min);
  EXPECT_EQ(margin_before_time_limit(30min, pace.flush_time()), 15min);
}

}  // namespace
}  // namespace tocsin::agent
