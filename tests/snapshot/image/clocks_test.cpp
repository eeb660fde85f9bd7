#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/times.h>

#include <chrono>
#include <thread>

#include "base/coarse_clock.hpp"
#include "harness.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

using Clocks = ImageTest;

Duration duration_of(timespec time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Duration read(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return duration_of(time);
}

Duration used_by(int who) {
  rusage usage{};
  ::getrusage(who, &usage);
  timeradd(&usage.ru_utime, &usage.ru_stime, &usage.ru_utime);
  return duration_of({usage.ru_utime.tv_sec, 1000 * usage.ru_utime.tv_usec});
}

std::vector<Duration> processor_times() {
  clockid_t own_clock = 0;
  ::pthread_getcpuclockid(::pthread_self(), &own_clock);
  tms ticks{};
  ::times(&ticks);
  return {read(CLOCK_PROCESS_CPUTIME_ID),
          read(CLOCK_THREAD_CPUTIME_ID),
          read(own_clock),
          used_by(RUSAGE_SELF),
          used_by(RUSAGE_THREAD),
          (ticks.tms_utime + ticks.tms_stime) * 10ms};
}

TEST_F(Clocks, ProcessorTimeGoesOn) {
  for (int round = 0; round < 2; ++round) {
    for (const Duration end = read(CLOCK_THREAD_CPUTIME_ID) + 200ms;
         read(CLOCK_THREAD_CPUTIME_ID) < end;)
      continue;
    const std::vector<Duration> before = processor_times();
    crash_and_restore();
    EXPECT_THAT(processor_times(), testing::Pointwise(testing::Ge(), before));
  }
}

TEST_F(Clocks, EveryWayToReadAMonotonicClockGoesOnOnAnotherHost) {
  if (!can_move_to_another_host()) GTEST_SKIP() << "time namespaces cannot be made here";
  for (int round = 0; round < 2; ++round) {
    move_to_another_host();
    timespec by_call{};
    timespec of_host{};
    ::syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &by_call);
    system_call(SYS_clock_gettime, CLOCK_MONOTONIC, &of_host);
    EXPECT_LT(abs(read(CLOCK_MONOTONIC) - duration_of(by_call)), 1h);
    EXPECT_LT(abs(read(CLOCK_MONOTONIC) - read(CLOCK_MONOTONIC_COARSE)), 1h);
    EXPECT_LT(abs(coarse_now().time_since_epoch() - duration_of(of_host)), 1h);
  }
}

TEST_F(Clocks, ADeadlineIsShiftedLikeItsOwnClock) {
  if (!can_move_to_another_host()) GTEST_SKIP() << "time namespaces cannot be made here";
  const auto after = [](Duration time) { return timespec{(read(CLOCK_BOOTTIME) + time) / 1s}; };
  for (int round = 0; round < 2; ++round) {
    const std::jthread sleeper([end = after(2s)] {
      ::clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &end, nullptr);
      EXPECT_GE(read(CLOCK_BOOTTIME), duration_of(end));
    });
    move_to_another_host();
    const itimerspec setting{.it_value = after(2h)};
    itimerspec left{};
    const int descriptor = ::timerfd_create(CLOCK_BOOTTIME, 0);
    ::timerfd_settime(descriptor, TFD_TIMER_ABSTIME, &setting, nullptr);
    ::timerfd_gettime(descriptor, &left);
    ::close(descriptor);
    EXPECT_LT(abs(duration_of(left.it_value) - 2h), 1h);
    timer_t timer{};
    ::timer_create(CLOCK_BOOTTIME, nullptr, &timer);
    ::timer_settime(timer, TIMER_ABSTIME, &setting, nullptr);
    ::timer_gettime(timer, &left);
    ::timer_delete(timer);
    EXPECT_LT(abs(duration_of(left.it_value) - 2h), 1h);
  }
}

}  // namespace
}  // namespace tocsin::image
