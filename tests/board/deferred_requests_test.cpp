#include "board/deferred_requests.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "board/messages.hpp"

namespace tocsin::board {
namespace {

Bytes request_number(std::uint32_t number) {
  return wire::encode(AgentRequest{CreationEnded{UINT64_MAX - number, ContextId{~number, number}}});
}

TEST(DeferredRequests, RefusesWhatDoesNotFit) {
  DeferredRequests requests{};
  EXPECT_FALSE(requests.push(Bytes(32)));
  for (std::uint32_t number = 0; number < DeferredRequests::capacity; ++number)
    ASSERT_TRUE(requests.push(request_number(number)));
  EXPECT_FALSE(requests.push(request_number(0)));
  EXPECT_EQ(requests.pop(), request_number(0));
  EXPECT_TRUE(requests.push(request_number(0)));
}

TEST(DeferredRequests, NoneOvertakesOneThatWaitsOnTheChannel) {
  DeferredRequests requests{};
  requests.begin_bypass();
  requests.begin_bypass();
  requests.end_bypass();
  EXPECT_FALSE(requests.push(request_number(0)));
  requests.end_bypass();
  EXPECT_TRUE(requests.push(request_number(0)));
}

TEST(DeferredRequests, AReaderAtAnyPaceGetsEachOnceAndInOrder) {
  constexpr std::uint32_t count = 5000;
  DeferredRequests requests{};
  const std::jthread writer([&] {
    for (std::uint32_t number = 0; number < count; ++number) {
      while (!requests.push(request_number(number))) std::this_thread::yield();
    }
  });
  for (std::uint32_t number = 0; number < count; ++number) {
    while (requests.empty()) std::this_thread::yield();
    EXPECT_EQ(requests.pop(), request_number(number));
  }
  EXPECT_EQ(requests.pop(), std::nullopt);
}

}  // namespace
}  // namespace tocsin::board
