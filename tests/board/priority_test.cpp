#include "board/priority.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <thread>

#include "board/wakeups.hpp"

namespace tocsin::board {
namespace {

int policy_of(pid_t thread) { return sched_getscheduler(thread) & ~SCHED_RESET_ON_FORK; }

// Asks the kernel, and not the code under test, for as much as a boost needs.
bool has_real_time_privilege() {
  bool granted = false;
  std::jthread([&] {
    const sched_param second_lowest{.sched_priority = 2};
    granted = sched_setscheduler(0, SCHED_RR, &second_lowest) == 0;
  }).join();
  return granted;
}

class Priority : public testing::Test {
 protected:
  void SetUp() override {
    if (!has_real_time_privilege())
      GTEST_SKIP() << "needs real-time priority 2, or nothing is boosted";
    target_ = fork();
    while (target_ == 0) pause();
  }
  void TearDown() override {
    if (target_ <= 0) return;
    kill(target_, SIGKILL);
    waitpid(target_, nullptr, 0);
  }

  pid_t target_ = 0;
};

TEST_F(Priority, ABoostEndsAndLeavesTheNiceness) {
  setpriority(PRIO_PROCESS, target_, 19);
  std::jthread([this] {
    raise_priority();
    EXPECT_TRUE(boost(target_));
    EXPECT_EQ(policy_of(0), SCHED_RR);
    EXPECT_EQ(policy_of(target_), SCHED_RR);
    end_boost(target_);
  }).join();
  EXPECT_EQ(policy_of(target_), SCHED_OTHER);
  EXPECT_EQ(getpriority(PRIO_PROCESS, target_), 19);
}

TEST_F(Priority, AnOrdinaryThreadBoostsNobody) {
  EXPECT_FALSE(boost(target_));
  EXPECT_EQ(policy_of(target_), SCHED_OTHER);
}

TEST_F(Priority, APolicyThatTheProgramChoseIsLeftAlone) {
  const sched_param none{};
  ASSERT_EQ(sched_setscheduler(target_, SCHED_BATCH, &none), 0);
  std::jthread([this] {
    raise_priority();
    ASSERT_EQ(policy_of(0), SCHED_RR);
    EXPECT_FALSE(boost(target_));
    EXPECT_EQ(policy_of(target_), SCHED_BATCH);
    end_boost(target_);
  }).join();
  EXPECT_EQ(policy_of(target_), SCHED_BATCH);
}

std::uint64_t own_slice_ns() {
  std::array<std::uint64_t, 6> attributes{};  // The kernel's sched_attr.
  syscall(SYS_sched_getattr, 0, attributes.data(), sizeof attributes, 0);
  return attributes[3];
}

TEST(ShortSlice, StandsInForRealTimePriorityAndIsNotInherited) {
  if (!wakeups::can_shorten_slice()) GTEST_SKIP() << "needs Linux 6.12";
  const pid_t child = fork();
  if (child == 0) {
    const rlimit none{};
    if (setrlimit(RLIMIT_RTPRIO, &none) != 0 || (geteuid() == 0 && setuid(65534) != 0)) _exit(1);
    const std::uint64_t usual = own_slice_ns();
    raise_priority_or_shorten_slice();
    std::uint64_t inherited = 0;
    std::jthread([&] { inherited = own_slice_ns(); }).join();
    _exit(own_slice_ns() >= usual ? 2 : inherited != usual ? 3 : 0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace tocsin::board
