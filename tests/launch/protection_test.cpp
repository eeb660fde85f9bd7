#include "launch/checks/protection.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tocsin::launch {
namespace {

constexpr image::Processor older{.features = 0b01};
constexpr image::Processor newer{.features = 0b11};

TEST(Protection, HostsOfOneKindGetNoWarning) {
  EXPECT_EQ(compare_processors({{"a", older}, {"b", older}}), std::nullopt);
}

TEST(Protection, TheHostsThatLackAFeatureAreNamedWhicheverComesFirst) {
  const auto names_both = testing::Optional(testing::StartsWith(
      "on a, c, the processor lacks pclmulqdq, so ranks from b cannot be restored there"));
  EXPECT_THAT(compare_processors({{"a", older}, {"b", newer}, {"c", older}}), names_both);
  EXPECT_THAT(compare_processors({{"b", newer}, {"a", older}, {"c", older}}), names_both);
}

}  // namespace
}  // namespace tocsin::launch
