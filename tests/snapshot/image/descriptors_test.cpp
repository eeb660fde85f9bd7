#include <dirent.h>
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/un.h>

#include <csignal>
#include <fstream>

#include "base/descriptor.hpp"
#include "harness.hpp"

namespace tocsin::image {
namespace {

using Descriptors = ImageTest;

void put(const Descriptor& file, std::string_view text) {
  ASSERT_EQ(::write(file.get(), text.data(), text.size()), text.size());
}

std::string get(const Descriptor& file, std::size_t size = 100) {
  std::string text(size, '\0');
  text.resize(std::max<ssize_t>(::read(file.get(), text.data(), size), 0));
  return text;
}

Descriptor open(const std::filesystem::path& path, int flags) {
  return Descriptor(::open(path.c_str(), flags, 0600));
}

struct Pair {
  explicit Pair(int socket_type = 0) {
    std::array<int, 2> ends{};
    EXPECT_EQ(
        socket_type != 0 ? ::socketpair(AF_UNIX, socket_type, 0, ends.data()) : ::pipe(ends.data()),
        0);
    first.reset(ends[0]);
    second.reset(ends[1]);
  }
  Descriptor first;
  Descriptor second;
};

// Returns what it has taken.
std::string fill(const Descriptor& socket, std::size_t piece_size) {
  std::string all;
  for (char letter = 0;; ++letter) {
    const std::string piece(piece_size, letter);
    const ssize_t size = ::write(socket.get(), piece.data(), piece.size());
    if (size <= 0) return all;
    all.append(piece, 0, size);
  }
}

TEST_F(Descriptors, FullPairsOfSocketsKeepTheirBytes) {
  const Pair both_ways(SOCK_STREAM | SOCK_NONBLOCK);
  const Pair enlarged(SOCK_STREAM | SOCK_NONBLOCK);
  const int wanted_size = 1 << 20;
  ::setsockopt(enlarged.first.get(), SOL_SOCKET, SO_SNDBUF, &wanted_size, sizeof wanted_size);
  const std::string there = fill(both_ways.first, 100'000);
  const std::string back = fill(both_ways.second, 1);
  const std::string more = fill(enlarged.first, 4096);

  ASSERT_EQ(checkpoint(), "");
  for (int round = 0; round < 2; ++round) crash_and_restore();
  const auto take_all = [](const Descriptor& socket) {
    std::string bytes(4 << 20, '\0');
    bytes.resize(std::max<ssize_t>(::read(socket.get(), bytes.data(), bytes.size()), 0));
    return bytes;
  };
  EXPECT_TRUE(take_all(both_ways.second) == there);
  EXPECT_TRUE(take_all(both_ways.first) == back);
  EXPECT_TRUE(take_all(enlarged.second) == more);
  EXPECT_EQ(fill(enlarged.first, 4096).size(), more.size());
}

TEST_F(Descriptors, FilesKeepTheirOffsetsFlagsAndDuplicates) {
  const Descriptor writer = open(folder / "a file", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC);
  put(writer, "0123456789");
  const Descriptor reader = open(folder / "a file", O_RDONLY);
  const Descriptor separate = open(folder / "a file", O_RDONLY);
  const Descriptor duplicate(::dup(reader.get()));
  const Descriptor appender = open(folder / "a file", O_WRONLY | O_APPEND);
  const Descriptor random = open("/dev/urandom", O_RDONLY);
  const Descriptor status = open("/proc/self/status", O_RDONLY);
  EXPECT_EQ(get(reader, 2), "01");

  for (int round = 0; round < 2; ++round) crash_and_restore();
  EXPECT_EQ(get(duplicate, 2), "23");
  EXPECT_EQ(get(reader, 2), "45");
  put(writer, "w");
  put(appender, "a");
  EXPECT_EQ(get(separate), "0123456789wa");
  EXPECT_EQ(::fcntl(writer.get(), F_GETFD), FD_CLOEXEC);
  EXPECT_EQ(::fcntl(reader.get(), F_GETFD), 0);
  EXPECT_EQ(get(random, 8).size(), 8);
  EXPECT_EQ(get(status, 5), "Name:");
}

TEST_F(Descriptors, AnInheritedFileThatIsOpenedAgainKeepsBothOffsets) {
  const Descriptor own = open("/proc/self/exe", O_RDONLY);
  ::lseek(own.get(), 5, SEEK_SET);
  ::lseek(inherited_file, 1, SEEK_SET);
  crash_and_restore();
  EXPECT_EQ(::lseek(own.get(), 0, SEEK_CUR), 5);
  EXPECT_EQ(::lseek(inherited_file, 0, SEEK_CUR), 1);
}

TEST_F(Descriptors, TheNullDeviceStaysWritableWhenItIsStandardInputToo) {
  const Descriptor sink = open("/dev/null", O_WRONLY);
  crash_and_restore();
  put(sink, "text");
}

TEST_F(Descriptors, TheWorkingFolderAndOpenFoldersComeBack) {
  const auto before = std::filesystem::current_path();
  std::filesystem::current_path(folder);
  const Descriptor opened = open(".", O_RDONLY | O_DIRECTORY);
  crash_and_restore();
  std::ofstream("new") << "text";
  EXPECT_EQ(get(Descriptor(::openat(opened.get(), "new", O_RDONLY))), "text");
  std::filesystem::current_path(before);
}

TEST_F(Descriptors, AnUnlinkedFileGoesBackToWhatItHeld) {
  const Descriptor writer = open(folder / "scratch", O_WRONLY | O_CREAT);
  const Descriptor reader = open(folder / "scratch", O_RDONLY);
  std::filesystem::remove(folder / "scratch");
  put(writer, "before ");
  crash_and_restore([&] { std::ignore = ::pwrite(writer.get(), "spoilt", 6, 0); });
  put(writer, "after");
  EXPECT_EQ(get(reader), "before after");
  EXPECT_TRUE(std::filesystem::is_empty(folder));
}

TEST_F(Descriptors, LocksAreTakenAgain) {
  const Descriptor whole = open(folder / "whole", O_RDWR | O_CREAT);
  const Descriptor part = open(folder / "part", O_RDWR | O_CREAT);
  ASSERT_EQ(::flock(whole.get(), LOCK_EX), 0);
  struct flock lock = {.l_type = F_WRLCK, .l_start = 10, .l_len = 5};
  ASSERT_EQ(::fcntl(part.get(), F_SETLK, &lock), 0);

  crash_and_restore();
  EXPECT_EQ(::flock(open(folder / "whole", O_RDWR).get(), LOCK_SH | LOCK_NB), -1);
  lock = {.l_type = F_RDLCK};
  ASSERT_EQ(::fcntl(part.get(), F_OFD_GETLK, &lock), 0);
  EXPECT_THAT((std::array<off_t, 3>{lock.l_type, lock.l_start, lock.l_len}),
              testing::ElementsAre(F_WRLCK, 10, 5));
}

TEST_F(Descriptors, ARestoreWaitsForALockThatIsStillHeld) {
  const Descriptor file = open(folder / "locked", O_RDWR | O_CREAT);
  ASSERT_EQ(::flock(file.get(), LOCK_EX), 0);
  const std::string marker = folder / "released";
  crash_and_restore([&] {
    // This child outlives the process, and has its lock, as the rank of a fenced node would.
    if (::syscall(SYS_fork) != 0) return;
    ::usleep(200'000);
    ::mkdir(marker.c_str(), 0700);
  });
  EXPECT_TRUE(std::filesystem::exists(marker));
}

TEST_F(Descriptors, ADescriptorOnItsWayPutsTheCheckpointOffAndArrives) {
  const Pair pair(SOCK_STREAM);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};  // It names descriptor 0.
  char byte = 0;
  iovec piece{&byte, 1};
  msghdr message{.msg_iov = &piece,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  *CMSG_FIRSTHDR(&message) = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  ASSERT_EQ(::sendmsg(pair.first.get(), &message, 0), 1);
  EXPECT_THAT(checkpoint(), testing::HasSubstr("descriptors or credentials waiting"));
  ASSERT_EQ(::recvmsg(pair.second.get(), &message, 0), 1);
  ASSERT_GT(message.msg_controllen, 0);
  int received = -1;
  std::memcpy(&received, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof received);
  EXPECT_EQ(::close(received), 0);
  EXPECT_EQ(checkpoint(), "");
}

TEST_F(Descriptors, PipesAndSocketPairsKeepTheirUnreadBytes) {
  Pair pipe;
  Pair ended;
  const Pair one(SOCK_STREAM);
  const Pair two(SOCK_STREAM | SOCK_NONBLOCK);
  const Pair datagrams(SOCK_DGRAM);
  put(pipe.second, "pipe");
  put(ended.second, "last");
  ended.second.reset();
  put(one.first, "there");
  put(one.second, "back");
  put(two.second, "two");

  ASSERT_EQ(checkpoint(), "");
  crash_and_restore();
  put(pipe.second, "!");
  EXPECT_EQ(get(pipe.first), "pipe!");
  EXPECT_EQ(get(ended.first), "last");
  EXPECT_EQ(get(ended.first), "");
  EXPECT_EQ(get(one.second), "there");
  EXPECT_EQ(get(one.first), "back");
  EXPECT_EQ(get(two.first), "two");
  EXPECT_EQ(get(two.second), "");
  put(datagrams.first, "one");
  EXPECT_EQ(get(datagrams.second), "one");
}

TEST_F(Descriptors, TheNameServicesConnectionComesBackBrokenAndItsCacheAsACopy) {
  const auto before = std::filesystem::current_path();
  std::filesystem::current_path(folder);
  for (const char* path : {"sss/pipes", "sss/mc"}) std::filesystem::create_directories(path);
  const sockaddr_un name{.sun_family = AF_UNIX, .sun_path = "./sss/pipes/nss"};
  const auto* address = reinterpret_cast<const sockaddr*>(&name);
  const Descriptor daemon(::socket(AF_UNIX, SOCK_STREAM, 0));
  const Descriptor client(::socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(::bind(daemon.get(), address, sizeof name), 0);
  ASSERT_EQ(::listen(daemon.get(), 1), 0);
  ASSERT_EQ(::connect(client.get(), address, sizeof name), 0);
  const Descriptor writer = open("sss/mc/passwd", O_WRONLY | O_CREAT);
  put(writer, "old");
  void* cache = ::mmap(nullptr, 3, PROT_READ, MAP_SHARED, open("sss/mc/passwd", O_RDONLY).get(), 0);

  crash_and_restore([&] { std::ignore = ::pwrite(writer.get(), "new", 3, 0); },
                    {.descriptors = std::array{daemon.get()}});
  EXPECT_EQ(::send(client.get(), "?", 1, MSG_NOSIGNAL), -1);
  EXPECT_STREQ(static_cast<const char*>(cache), "old");
  std::filesystem::current_path(before);
}

TEST_F(Descriptors, AnEventLoopGoesOn) {
  const Descriptor counter(::eventfd(7, 0));
  const Descriptor semaphore(::eventfd(2, EFD_SEMAPHORE));
  const Descriptor timer(::timerfd_create(CLOCK_MONOTONIC, 0));
  const itimerspec setting{.it_interval = {0, 1'000'000}, .it_value = {0, 1'000'000}};
  ::timerfd_settime(timer.get(), 0, &setting, nullptr);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGUSR2);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  const Descriptor signal_reader(::signalfd(-1, &signals, 0));
  const Descriptor epoll(::epoll_create1(0));
  epoll_event event{.events = EPOLLIN, .data = {.u64 = 0xabcdef0123}};
  ::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, signal_reader.get(), &event);
  ::raise(SIGUSR2);

  ASSERT_EQ(checkpoint(), "");
  crash_and_restore();
  EXPECT_EQ(get(counter, 8)[0], 7);
  EXPECT_EQ(get(semaphore, 8)[0], 1);
  EXPECT_EQ(get(semaphore, 8)[0], 1);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(get(timer, 8).size(), 8);
  event = {};
  ASSERT_EQ(::epoll_wait(epoll.get(), &event, 1, 0), 1);
  EXPECT_EQ(std::uint64_t{event.data.u64}, 0xabcdef0123);
  EXPECT_EQ(get(signal_reader, sizeof(signalfd_siginfo))[0], SIGUSR2);
  ::sigprocmask(SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace
}  // namespace tocsin::image
