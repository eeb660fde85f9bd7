#include "agent/waits/slow_host.hpp"

#include <gtest/gtest.h>

#include "agent/protect/slow_host_policy.hpp"

namespace tocsin::agent {
namespace {

using Verdict = SlowHostPolicy::Verdict;

std::optional<std::size_t> slow_of(std::initializer_list<std::uint8_t> percents) {
  BusyPercents hosts;
  for (const std::uint8_t percent : percents) hosts.emplace(node_at(hosts.size()), percent);
  const std::optional<SlowHost> slow = find_slow_host(hosts);
  return slow ? std::optional(index_of(slow->host)) : std::nullopt;
}

Verdict judge_twice(SlowHostPolicy& policy, std::optional<std::uint32_t> slow) {
  EXPECT_EQ(policy.judge(slow), Verdict::wait);
  return policy.judge(slow);
}

TEST(SlowHost, IsOneThatNeverWaitsWhileMostOthersDo) {
  EXPECT_EQ(slow_of({20, 98, 22, 19}), 1);
  EXPECT_EQ(slow_of({20, 90, 22, 19, 99}), 4);
  EXPECT_EQ(slow_of({79, 81, 100, 80}), 2) << "it slows the job by a quarter";
  EXPECT_EQ(slow_of({90, 98, 85, 92}), std::nullopt);
  EXPECT_EQ(slow_of({95, 5, 97, 96}), std::nullopt) << "one host has only idle ranks";
  EXPECT_EQ(slow_of({10, 40, 12, 11}), std::nullopt) << "all wait for the network";
  EXPECT_EQ(slow_of({99}), std::nullopt);
}

TEST(SlowHost, RanksThatAreSlowOnTheirNewHostTooAreNotMovedAgain) {
  SlowHostPolicy policy;
  ASSERT_EQ(judge_twice(policy, 8), Verdict::move);
  policy.on_moved(8);
  EXPECT_EQ(judge_twice(policy, 8), Verdict::give_up);
  EXPECT_EQ(judge_twice(policy, 8), Verdict::wait);
  EXPECT_EQ(judge_twice(policy, 4), Verdict::move);
}

TEST(SlowHost, RanksThatAMoveHasHelpedMayBeMovedAgain) {
  SlowHostPolicy policy;
  policy.on_moved(8);
  EXPECT_EQ(judge_twice(policy, std::nullopt), Verdict::wait);
  EXPECT_EQ(judge_twice(policy, 8), Verdict::move);
}

}  // namespace
}  // namespace tocsin::agent
