#include "messaging/engine/biased_mutex.hpp"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace tocsin::messaging {
namespace {

void become_owner(BiasedMutex& mutex) {
  for (int count = 0; count < BiasedMutex::streak_for_bias; ++count)
    const std::lock_guard lock(mutex);
}

bool can_another_thread_lock(BiasedMutex& mutex) {
  return std::async(std::launch::async,
                    [&] { return std::unique_lock(mutex, std::try_to_lock).owns_lock(); })
      .get();
}

TEST(BiasedMutex, ItsOwnerKeepsOthersOut) {
  BiasedMutex mutex;
  become_owner(mutex);
  mutex.lock();
  EXPECT_FALSE(can_another_thread_lock(mutex));
  mutex.unlock();
  EXPECT_TRUE(can_another_thread_lock(mutex));
}

TEST(BiasedMutex, NoUpdateIsLostWhileTheBiasComesAndGoes) {
  constexpr long visit_count = 500;
  BiasedMutex mutex;
  become_owner(mutex);
  long total = 0;
  std::atomic<int> visitors = 2;
  const auto visit = [&](bool only_tries) {
    for (long done = 0; done < visit_count;) {
      std::this_thread::sleep_for(std::chrono::microseconds(20));  // Lets the bias come back.
      const auto lock =
          only_tries ? std::unique_lock(mutex, std::try_to_lock) : std::unique_lock(mutex);
      if (!lock) continue;
      const long before = total;
      std::this_thread::yield();
      total = before + 1;
      ++done;
    }
    --visitors;
  };
  const std::jthread waiting(visit, false);
  const std::jthread trying(visit, true);
  long own_count = 0;
  for (; visitors > 0; ++own_count) {
    const std::lock_guard lock(mutex);
    ++total;
  }
  EXPECT_EQ(total, own_count + 2 * visit_count);
}

}  // namespace
}  // namespace tocsin::messaging
