#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <latch>
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "base/time.hpp"
#include "harness.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/signals.hpp"

namespace tocsin::image {
namespace {

using Threads = ImageTest;

thread_local int own_number = 0;

TEST_F(Threads, BusyThreadsKeepTheirRegistersAndLocalStorage) {
  std::atomic<bool> is_done = false;
  std::recursive_mutex mutex;
  long total = 0;
  std::atomic<long> sum_of_counts = 0;
  std::vector<std::jthread> threads;
  for (int number = 1; number <= 4; ++number) {
    threads.emplace_back([&, number] {
      sigset_t all;
      ::sigfillset(&all);
      ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
      own_number = number;
      long count = 0;
      double halves = 0;
      for (; !is_done; ++count, halves += 0.5) {
        const std::scoped_lock outer(mutex);
        const std::scoped_lock inner(mutex);
        total += std::ssize(std::string(100, 'x')) / 100;
      }
      EXPECT_EQ(own_number, number);
      EXPECT_EQ(halves * 2, count);
      sum_of_counts += count;
    });
  }
  for (int round = 0; round < 5; ++round) crash_and_restore();
  is_done = true;
  threads.clear();
  EXPECT_EQ(total, sum_of_counts);
}

TEST_F(Threads, ThreadsMayComeAndGoAndReadTheClock) {
  std::atomic<bool> is_done = false;
  const std::jthread spawner([&] {
    while (!is_done) std::thread([] { std::thread([] {}).join(); }).join();
  });
  const std::jthread reader([&] {
    for (auto last = std::chrono::steady_clock::now(); !is_done;) {
      const auto before = std::exchange(last, std::chrono::steady_clock::now());
      EXPECT_LE(before, last);
    }
  });
  for (int round = 0; round < 5; ++round) {
    EXPECT_EQ(checkpoint(), "");
    crash_and_restore();
  }
  is_done = true;
}

// So it is with a new thread that is to be bound to a core, and its creator.
TEST_F(Threads, AThreadMayWaitForAParkedOneWithEverySignalBlocked) {
  std::latch is_blocked(1);
  std::latch may_go_on(1);
  const std::jthread waiter([&] {
    const SignalSet before = set_blocked(all_signals);
    is_blocked.count_down();
    may_go_on.wait();
    set_blocked(before);
  });
  is_blocked.wait();
  // The creator sleeps through the start of the park, and so cannot get there first.
  const std::jthread creator([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    may_go_on.count_down();
  });
  bool has_parked = false;
  std::thread([&] {
    has_parked = !park();
    resume();
  }).join();
  EXPECT_TRUE(has_parked);
}

TEST_F(Threads, ACancellationDoesNotTakeEffectWhileTheThreadIsParked) {
  std::atomic<int> stage = 0;
  std::thread thread([&] {
    set_blocked(set_of(SIGUSR1));
    ::raise(SIGUSR1);  // The parked thread reads /proc in order to hold this.
    for (stage = 1; stage == 1;) continue;
    stage = 3;
  });
  while (stage == 0) std::this_thread::yield();
  ::pthread_cancel(thread.native_handle());
  EXPECT_EQ(checkpoint(), "");
  stage = 2;
  thread.join();
  EXPECT_EQ(stage, 3);
}

TEST_F(Threads, ARobustMutexTellsOfTheEndOfItsRestoredOwner) {
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_t mutex;
  ::pthread_mutex_init(&mutex, &attributes);
  std::thread([&] {
    ::pthread_mutex_lock(&mutex);
    crash_and_restore();
  }).join();
  ASSERT_EQ(::pthread_mutex_trylock(&mutex), EOWNERDEAD);
  ::pthread_mutex_unlock(&mutex);
}

void make_priority_mutex(pthread_mutex_t& mutex, int robustness) {
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  ::pthread_mutexattr_setrobust(&attributes, robustness);
  ::pthread_mutex_init(&mutex, &attributes);
}

TEST_F(Threads, AMutexThatInheritsPriorityStillPassesFromThreadToThread) {
  pthread_mutex_t mutex;
  make_priority_mutex(mutex, PTHREAD_MUTEX_STALLED);
  long total = 0;
  const auto add = [&] {
    for (int count = 0; count < 200; ++count) {
      ::pthread_mutex_lock(&mutex);
      const long before = total;
      std::this_thread::yield();
      total = before + 1;
      ::pthread_mutex_unlock(&mutex);
    }
  };
  ::pthread_mutex_lock(&mutex);
  std::vector<std::jthread> threads;
  for (int round = 0; round < 3; ++round) {
    threads.emplace_back(add);
    crash_and_restore();
  }
  std::thread([&] {
    const timespec deadline{.tv_sec = std::time(nullptr)};
    EXPECT_EQ(::pthread_mutex_timedlock(&mutex, &deadline), ETIMEDOUT);
  }).join();
  ASSERT_EQ(::pthread_mutex_unlock(&mutex), 0);
  crash_and_restore();
  threads.clear();
  EXPECT_EQ(total, 600);
}

TEST_F(Threads, AMutexThatInheritsPriorityTellsItsWaiterOfItsOwnersEnd) {
  pthread_mutex_t mutex;
  make_priority_mutex(mutex, PTHREAD_MUTEX_ROBUST);
  std::latch is_locked(1);
  const std::jthread owner([&] {
    ::pthread_mutex_lock(&mutex);
    is_locked.count_down();
    crash_and_restore();
  });
  is_locked.wait();
  ASSERT_EQ(::pthread_mutex_lock(&mutex), EOWNERDEAD);
  ::pthread_mutex_consistent(&mutex);
  EXPECT_EQ(::pthread_mutex_unlock(&mutex), 0);
}

TEST_F(Threads, LocksThatHoldAThreadIdCanBeUnlocked) {
  pthread_mutex_t recursive = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
  pthread_mutex_t checked = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
  std::shared_mutex shared;
  ::pthread_mutex_lock(&recursive);
  ::pthread_mutex_lock(&checked);
  shared.lock();
  crash_and_restore();
  EXPECT_EQ(::pthread_mutex_trylock(&recursive), 0);
  EXPECT_EQ(::pthread_mutex_unlock(&recursive), 0);
  EXPECT_EQ(::pthread_mutex_unlock(&recursive), 0);
  EXPECT_EQ(::pthread_mutex_unlock(&checked), 0);
  shared.unlock();
  std::thread([&] { EXPECT_TRUE(shared.try_lock()); }).join();
}

TEST_F(Threads, TheProcessKeepsItsFirstId) {
  const pid_t pid = ::getpid();
  for (int round = 0; round < 2; ++round) {
    crash_and_restore();
    EXPECT_EQ(::getpid(), pid);
    EXPECT_EQ(::syscall(SYS_gettid), pid);
    EXPECT_EQ(::kill(pid, 0), 0);
    pid_t shown = 0;
    std::ifstream(fmt::format("/proc/{}/stat", pid)) >> shown;
    EXPECT_EQ(shown, real_pid());
  }
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::getpid() == real_pid() ? 0 : 1);
  int status = -1;
  EXPECT_EQ(::waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(std::system("kill -0 $$"), 0);
}

TEST_F(Threads, AnIdThatIsBeingTranslatedAtACheckpointStaysRight) {
  std::atomic<bool> is_done = false;
  const std::jthread asker([&, pid = ::getpid()] {
    while (!is_done) ASSERT_EQ(::getpid(), pid);
  });
  for (int round = 0; round < 20; ++round) crash_and_restore();
  is_done = true;
}

TEST_F(Threads, AThreadCanStillBeSignalledExaminedAndCancelled) {
  static std::latch signalled(1);
  std::signal(SIGUSR1, [](int) { signalled.count_down(); });
  pthread_t thread{};
  const auto sleep_for_ever = [](void*) -> void* {
    while (true) ::pause();
  };
  ASSERT_EQ(::pthread_create(&thread, nullptr, sleep_for_ever, nullptr), 0);
  crash_and_restore();

  cpu_set_t cores;
  EXPECT_EQ(::pthread_getaffinity_np(thread, sizeof cores, &cores), 0);
  clockid_t clock = 0;
  timespec time{};
  EXPECT_EQ(::pthread_getcpuclockid(thread, &clock), 0);
  EXPECT_EQ(::clock_gettime(clock, &time), 0);
  EXPECT_EQ(::pthread_setname_np(thread, "sleeper"), 0);
  EXPECT_EQ(::pthread_kill(thread, SIGUSR1), 0);
  signalled.wait();
  ASSERT_EQ(checkpoint(), "");
  EXPECT_EQ(::pthread_cancel(thread), 0);
  EXPECT_EQ(::pthread_join(thread, nullptr), 0);
}

TEST_F(Threads, SettingsOfTheProcessAndItsThreadsComeBack) {
  const mode_t mask = ::umask(0123);
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = 345;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  static std::array<char, 1 << 16> signal_stack;
  stack_t stack{.ss_sp = signal_stack.data(), .ss_size = signal_stack.size()};
  ::sigaltstack(&stack, nullptr);
  ::pthread_setname_np(::pthread_self(), "renamed");

  crash_and_restore();
  EXPECT_EQ(::umask(mask), 0123);
  ::getrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_EQ(limit.rlim_cur, 345);
  ::sigaltstack(nullptr, &stack);
  EXPECT_EQ(stack.ss_sp, signal_stack.data());
  std::array<char, 16> name{};
  ::pthread_getname_np(::pthread_self(), name.data(), name.size());
  EXPECT_STREQ(name.data(), "renamed");
}

TEST_F(Threads, WaitingSignalsKeepTheirOrderAndTheirValues) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGRTMIN);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  ::pthread_sigqueue(::pthread_self(), SIGRTMIN, {.sival_int = 1});
  for (const int value : {2, 3}) ::sigqueue(::getpid(), SIGRTMIN, {.sival_int = value});

  ASSERT_EQ(checkpoint(), "");
  crash_and_restore();
  std::vector<int> values;
  const timespec no_wait{};
  for (siginfo_t info{}; ::sigtimedwait(&signals, &info, &no_wait) > 0;) {
    values.push_back(info.si_value.sival_int);
  }
  EXPECT_THAT(values, testing::ElementsAre(1, 2, 3));
}

TEST_F(Threads, ThousandsOfSignalsMayWait) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGRTMIN);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  int sent = 0;
  while (sent < 1500 && ::pthread_sigqueue(::pthread_self(), SIGRTMIN, {.sival_int = sent}) == 0)
    ++sent;

  crash_and_restore();
  int count = 0;
  const timespec no_wait{};
  for (siginfo_t info{}; ::sigtimedwait(&signals, &info, &no_wait) > 0; ++count) {
    EXPECT_EQ(info.si_value.sival_int, count);
  }
  EXPECT_EQ(count, sent);
}

// The C library has every thread make the call, and waits for them. Here it begins when the main
// thread is parked already, in a thread that the park has yet to find.
TEST_F(Threads, ASetuidThatIsUnderWayIsFinished) {
  const ShortText main_status("/proc/self/task/{}/status", real_pid());
  const auto is_main_parked = [&] {
    return (read_field(main_status.c_str(), "SigBlk:", 16).value_or(0) & set_of(park_signal)) != 0;
  };
  const auto linger = [] {
    for (const Instant end = Clock::now() + 50ms; Clock::now() < end;) std::this_thread::yield();
  };
  std::atomic<bool> is_blocked = false;
  const std::jthread creator([&] {
    const SignalSet before = set_blocked(all_signals);
    is_blocked = true;
    while (!is_main_parked()) std::this_thread::yield();
    // By then the park looks only now and again.
    linger();
    const std::jthread changer([&] {
      set_blocked(before);
      EXPECT_EQ(::setuid(::getuid()), 0);
    });
    linger();
    set_blocked(before);
  });
  while (!is_blocked) std::this_thread::yield();
  crash_and_restore();
}

TEST_F(Threads, ATimerThatExpiresDuringAParkIsNotLost) {
  static timer_t timer{};
  static std::atomic<bool> is_done = false;
  static std::atomic<int> expirations = 0;
  static constexpr itimerspec once{.it_value = {0, 200'000}};
  sigevent event{.sigev_notify = SIGEV_THREAD};
  event.sigev_notify_function = [](sigval) {
    ++expirations;
    if (!is_done) ::timer_settime(timer, 0, &once, nullptr);
  };
  ::timer_create(CLOCK_MONOTONIC, &event, &timer);
  ::timer_settime(timer, 0, &once, nullptr);
  for (int round = 0; round < 10; ++round) {
    crash_and_restore();
    for (expirations = 0; expirations < 3;) ::usleep(1000);
  }
  is_done = true;
}

TEST_F(Threads, TimersGoOnTicking) {
  static std::atomic<int> alarms = 0;
  static std::atomic<int> expirations = 0;
  std::signal(SIGALRM, [](int) { ++alarms; });
  const itimerval interval{.it_interval = {0, 5000}, .it_value = {0, 5000}};
  ::setitimer(ITIMER_REAL, &interval, nullptr);
  sigevent event{.sigev_notify = SIGEV_THREAD};
  event.sigev_notify_function = [](sigval) { ++expirations; };
  timer_t timer{};
  ::timer_create(CLOCK_MONOTONIC, &event, &timer);
  ::timer_delete(timer);  // So that the next one's number is not the first.
  ::timer_create(CLOCK_MONOTONIC, &event, &timer);
  const itimerspec setting{.it_interval = {0, 20'000'000}, .it_value = {0, 20'000'000}};
  ::timer_settime(timer, 0, &setting, nullptr);

  for (int round = 0; round < 3; ++round) {
    crash_and_restore();
    alarms = expirations = 0;
    while (alarms < 3 || expirations < 3) ::usleep(1000);
  }
  EXPECT_EQ(::timer_delete(timer), 0);
  ::alarm(0);
}

}  // namespace
}  // namespace tocsin::image
