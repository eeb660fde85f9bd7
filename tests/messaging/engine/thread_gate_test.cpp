#include "messaging/engine/thread_gate.hpp"

#include <gtest/gtest.h>

#include <chrono>
#include <future>

namespace tocsin::messaging {
namespace {

TEST(ThreadGate, ALockThatANestedCallEnablesIsHeldUntilTheOuterCallReturns) {
  ThreadGate gate([] {});
  gate.lock();
  gate.lock();
  gate.enable_and_hold();
  gate.unlock();

  std::future<void> other =
      std::async(std::launch::async, [&] { const std::lock_guard lock(gate); });
  EXPECT_EQ(other.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  gate.unlock();
  other.get();
}

}  // namespace
}  // namespace tocsin::messaging
