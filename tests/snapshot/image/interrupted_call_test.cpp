#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <future>
#include <map>
#include <thread>

#include "base/descriptor.hpp"
#include "harness.hpp"
#include "snapshot/image/short_transfer.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

using namespace std::chrono;

constexpr auto wait_time = 300ms;
constexpr timespec wait_timespec{0, nanoseconds(wait_time).count()};

timespec instant_after_wait(clockid_t clock) {
  timespec now{};
  ::clock_gettime(clock, &now);
  const long total = now.tv_nsec + wait_timespec.tv_nsec;
  return {now.tv_sec + total / 1'000'000'000, total % 1'000'000'000};
}

// A send returns with the part that has fitted.
bool times_out_on_socket(int option, const auto& transfer) {
  std::array<int, 2> ends{};
  ::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  const Descriptor own(ends[0]);
  const Descriptor peer(ends[1]);
  const timeval limit{0, microseconds(wait_time).count()};
  ::setsockopt(own.get(), SOL_SOCKET, option, &limit, sizeof limit);
  std::vector<char> bytes(4 << 20);
  return transfer(own.get(), bytes.data(), bytes.size(), 0) > 0 || errno == EAGAIN;
}

// Each returns whether its call reported a timeout.
const std::map<std::string, bool (*)()> timed_waits = {
    {"usleep", [] { return ::usleep(microseconds(wait_time).count()) == 0; }},
    {"nanosleep",
     [] {
       timespec time = wait_timespec;
       return ::nanosleep(&time, &time) == 0;
     }},
    {"clock_nanosleep",
     [] {
       const timespec instant = instant_after_wait(CLOCK_MONOTONIC);
       return ::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &instant, nullptr) == 0;
     }},
    {"poll", [] { return ::poll(nullptr, 0, wait_time.count()) == 0; }},
    {"ppoll", [] { return ::ppoll(nullptr, 0, &wait_timespec, nullptr) == 0; }},
    {"select",
     [] {
       timeval time{0, microseconds(wait_time).count()};
       return ::syscall(SYS_select, 0, nullptr, nullptr, nullptr, &time) == 0;
     }},
    {"epoll_wait",
     [] {
       epoll_event event{};
       return ::epoll_wait(Descriptor(::epoll_create1(0)).get(), &event, 1, wait_time.count()) == 0;
     }},
    {"sigtimedwait",
     [] {
       const sigset_t none{};
       return ::sigtimedwait(&none, nullptr, &wait_timespec) < 0 && errno == EAGAIN;
     }},
    {"condition_variable",
     [] {
       std::mutex mutex;
       std::unique_lock lock(mutex);
       return !std::condition_variable().wait_for(lock, wait_time, [] { return false; });
     }},
    {"timerfd",
     [] {
       const Descriptor timer(::timerfd_create(CLOCK_MONOTONIC, 0));
       const itimerspec setting{.it_value = instant_after_wait(CLOCK_MONOTONIC)};
       ::timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
       std::uint64_t count = 0;
       return ::read(timer.get(), &count, sizeof count) > 0;
     }},
    {"recv", [] { return times_out_on_socket(SO_RCVTIMEO, ::recv); }},
    {"send", [] { return times_out_on_socket(SO_SNDTIMEO, ::send); }},
    {"sem_timedwait",
     [] {
       sem_t semaphore;
       ::sem_init(&semaphore, 0, 0);
       const timespec instant = instant_after_wait(CLOCK_REALTIME);
       return ::sem_timedwait(&semaphore, &instant) < 0 && errno == ETIMEDOUT;
     }},
};

// Runs `call` on a thread of its own, and returns once that thread is asleep.
template <typename Call>
auto start_call(Call call) {
  std::promise<pid_t> id;
  auto known_id = id.get_future();
  auto result = std::async(std::launch::async, [call, id = std::move(id)]() mutable {
    id.set_value(static_cast<pid_t>(system_call(SYS_gettid)));
    return call();
  });
  await_sleep(known_id.get());
  return result;
}

class InterruptedCall : public ImageTest {
 protected:
  // A wait that started again at each checkpoint would keep this from ever returning.
  static void check_waits_through(
      int restore_count, void (*restore)() = [] { crash_and_restore(); }) {
    std::vector<std::future<void>> waits;
    for (const auto& wait : timed_waits) {
      waits.push_back(std::async(std::launch::async, [&wait] {
        const auto began = steady_clock::now();
        EXPECT_TRUE(wait.second()) << wait.first;
        EXPECT_GE(steady_clock::now() - began, wait_time) << wait.first;
      }));
    }
    for (const auto& wait : waits) {
      while (wait.wait_for(0s) != std::future_status::ready) {
        EXPECT_EQ(checkpoint(), "");
        if (restore_count-- > 0) restore();
      }
    }
  }
};

TEST_F(InterruptedCall, WaitsNeitherFailNorEndEarlyNorStartAgain) { check_waits_through(0); }

TEST_F(InterruptedCall, WaitsGoOnThroughRestores) { check_waits_through(3); }

TEST_F(InterruptedCall, WaitsAndClocksGoOnOnHostsThatWereBootedAtOtherTimes) {
  if (!can_move_to_another_host()) GTEST_SKIP() << "time namespaces cannot be made here";
  const auto began = steady_clock::now();
  for (int round = 0; round < 4; ++round) {
    const auto before = steady_clock::now();
    check_waits_through(1, move_to_another_host);
    EXPECT_GT(steady_clock::now(), before);
    EXPECT_LT(steady_clock::now(), began + days(1));
  }
}

TEST_F(InterruptedCall, AThreadIsCancelledCleanlyInAWaitOnAShiftedClock) {
  if (!can_move_to_another_host()) GTEST_SKIP() << "time namespaces cannot be made here";
  move_to_another_host();
  const auto resource = std::make_shared<int>();
  std::atomic<pid_t> id = 0;
  std::thread thread([&] {
    const std::shared_ptr<int> share = resource;  // NOLINT: unwinding must destroy this copy.
    timespec instant = instant_after_wait(CLOCK_MONOTONIC);
    instant.tv_sec += 3600;
    id = static_cast<pid_t>(system_call(SYS_gettid));
    ::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &instant, nullptr);
  });
  while (id == 0) std::this_thread::yield();
  await_sleep(id);
  ::pthread_cancel(thread.native_handle());
  thread.join();
  EXPECT_EQ(resource.use_count(), 1);
}

TEST_F(InterruptedCall, ASleepThatWasStoppedBeforeStillGoesOnAfterARestore) {
  std::atomic<pthread_t> thread{};
  std::atomic<pid_t> id = 0;
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Descriptor reader(ends[0]);
  const Descriptor writer(ends[1]);
  auto result = start_call([&] {
    thread = ::pthread_self();
    id = static_cast<pid_t>(system_call(SYS_gettid));
    pollfd entry{.fd = reader.get(), .events = POLLIN};
    return ::poll(&entry, 1, 3'600'000);
  });
  ::pthread_kill(thread, SIGWINCH);  // It is ignored, but stops a thread that is traced.
  await_sleep(id);
  crash_and_restore();
  ASSERT_EQ(::write(writer.get(), "", 1), 1);
  EXPECT_EQ(result.get(), 1);
}

TEST_F(InterruptedCall, AWriteToAFullPipeIsNotCutShort) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Descriptor reader(ends[0]);
  const std::string text(1 << 20, 'x');
  auto written =
      start_call([&] { return ::write(Descriptor(ends[1]).get(), text.data(), 1 << 20); });
  crash_and_restore();
  std::string buffer(1 << 16, '\0');
  ssize_t total = 0;
  while (const ssize_t size = ::read(reader.get(), buffer.data(), buffer.size())) {
    total += size;
    EXPECT_EQ(checkpoint(), "");
  }
  EXPECT_EQ(total, 1 << 20);
  EXPECT_EQ(written.get(), 1 << 20);
}

TEST_F(InterruptedCall, OtherTransfersThatWaitForAllAreNotCutShortEither) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Descriptor reader(ends[0]);
  const Descriptor writer(ends[1]);
  std::string text(1 << 20, '\0');
  std::ranges::generate(text, [count = 0]() mutable { return ++count % 251; });
  const std::array<iovec, 2> pieces{{{text.data(), 1000}, {&text[1000], text.size() - 1000}}};
  auto written = start_call([&] { return ::writev(writer.get(), pieces.data(), pieces.size()); });
  EXPECT_EQ(checkpoint(), "");

  std::string copy(text.size() + 1, '\0');
  auto read =
      start_call([&] { return ::recv(reader.get(), copy.data(), copy.size(), MSG_WAITALL); });
  EXPECT_EQ(written.get(), text.size());
  EXPECT_EQ(checkpoint(), "");
  ASSERT_EQ(::write(writer.get(), "!", 1), 1);
  ::shutdown(writer.get(), SHUT_WR);
  EXPECT_EQ(read.get(), copy.size());
  EXPECT_TRUE(copy == text + "!");
}

TEST(ShortTransfer, ACopyThatHasReachedTheEndOfItsOwnFileDoesNotGoOn) {
  const Descriptor file(::memfd_create("file", 0));
  const Descriptor other(::memfd_create("other", 0));
  const auto goes_on_to = [&](const Descriptor& target) {
    const SystemCall call{SYS_copy_file_range,
                          {as_argument(file.get()), 0, as_argument(target.get()), 0, 100}};
    return rest_of_transfer(call, 10).has_value();
  };
  EXPECT_FALSE(goes_on_to(file));
  EXPECT_TRUE(goes_on_to(other));
}

TEST_F(InterruptedCall, RealTimeSignalsStayInOrder) {
  static std::string order;
  order.clear();
  order.reserve(16);
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int, siginfo_t* info, void*) {
    order += static_cast<char>(info->si_value.sival_int);
  };
  ::sigaction(SIGRTMIN, &action, nullptr);
  const pthread_t main_thread = ::pthread_self();
  const auto send = [&](char value) { ::pthread_sigqueue(main_thread, SIGRTMIN, {value}); };
  std::thread([&] {
    const bool is_parked = !park();
    send('a');
    send('b');
    if (is_parked) std::ignore = save({.image = {image_file()}}, {});
    send('c');
    resume();
  }).join();
  EXPECT_EQ(order, "abc");
  std::signal(SIGRTMIN, SIG_DFL);
}

TEST_F(InterruptedCall, TheProgramsOwnSignalDuringAParkStillInterruptsTheMainThread) {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  ::sigaction(SIGUSR1, &action, nullptr);
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Descriptor reader(ends[0]);
  Descriptor writer(ends[1]);
  char byte = 0;
  auto bystander = start_call([&] { return ::read(reader.get(), &byte, 1); });

  const std::array<std::function<long()>, 3> calls = {
      ::pause, [] { return ::poll(nullptr, 0, 3'600'000); },
      [&] { return ::read(reader.get(), &byte, 1); }};
  for (const auto& call : calls) {
    std::atomic<bool> is_calling = false;
    const std::jthread saver([&] {
      sigset_t all;
      ::sigfillset(&all);
      ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
      while (!is_calling) std::this_thread::yield();
      await_sleep(real_pid());
      const bool has_parked = !park();
      ::kill(real_pid(), SIGUSR1);
      resume();
      EXPECT_TRUE(has_parked);
    });
    is_calling = true;
    EXPECT_EQ(call(), -1);
    EXPECT_EQ(errno, EINTR);
  }
  writer.reset();
  EXPECT_EQ(bystander.get(), 0);
}

}  // namespace
}  // namespace tocsin::image
