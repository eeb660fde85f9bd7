// Ordinary programs that are hard to park, or to save at one moment.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <ucontext.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "scenario.hpp"

namespace {

using namespace scenario;

bool exists(const char* name) { return access(name, F_OK) == 0; }

void say(const char* word) {
  std::printf("%s rank=%d\n", word, world_rank);
  std::fflush(stdout);
}

// Rank 1 cannot be parked while MPI has called it back. It stays there until rank 0 stands still,
// and then changes the file that both have mapped.
void late_writer() {
  static volatile long* shared = nullptr;  // Rank 0's steps, and rank 1's writes.
  static long writes = 0;
  shared = static_cast<long*>(
      mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open("counters", O_RDWR), 0));
  if (world_rank == 0) {
    for (; !exists("stop"); usleep(1000)) shared[0] = shared[0] + 1;
    return;
  }
  const auto write_late = [](void*, void*, int*, MPI_Datatype*) {
    say("ready");
    for (long seen = -1; seen != shared[0] || !exists("asked"); usleep(500'000)) seen = shared[0];
    shared[1] = ++writes;
  };
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(write_late, 1, &op);
  int values[2] = {};
  MPI_Reduce_local(&values[0], &values[1], 1, MPI_INT, op);
  await_file("stop");
  CHECK_EQ(shared[1], writes);
}

// Every open stops for the tracer, which must get round to rank 0 all the same.
void polling() {
  MPI_Barrier(MPI_COMM_WORLD);
  if (world_rank == 0) {
    for (int line = 0; line < 200; ++line) signal_file("draft");
    CHECK(rename("draft", "mesh") == 0);
  }
  while (open("mesh", O_RDONLY) < 0) continue;
}

void idle() {
  while (!exists("stop")) usleep(100'000);
}

// The odd ranks leave the links that the even ones have asked for unread in their channels.
void late_half() {
  if (world_rank % 2 == 1) await_file("stop");
  std::vector<int> numbers(world_size);
  std::vector<MPI_Request> requests(2 * world_size);
  for (int peer = 0; peer < world_size; ++peer) {
    MPI_Irecv(&numbers[peer], 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[peer]);
    MPI_Isend(&world_rank, 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[world_size + peer]);
  }
  say("ready");
  MPI_Waitall(2 * world_size, requests.data(), MPI_STATUSES_IGNORE);
  for (int peer = 0; peer < world_size; ++peer) CHECK_EQ(numbers[peer], peer);
}

// Like gfortran's handler, it reports the signal for a while, and then dies of it.
void crash_handler() {
  struct sigaction action {};
  action.sa_flags = static_cast<int>(numbers.at(0));
  action.sa_handler = [](int number) {
    say("reporting");
    await_file("reported");
    std::signal(number, SIG_DFL);
    std::raise(number);
  };
  sigaction(SIGABRT, &action, nullptr);
  say("ready");
  idle();
}

// Rank 1 keeps the checkpoint open, with rank 0 parked, until the file `parked` exists.
void slow_to_park() {
  const auto wait = [](void*, void*, int*, MPI_Datatype*) {
    say("ready");
    await_file("parked");
  };
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(wait, 1, &op);
  int values[2] = {};
  if (world_rank == 1) MPI_Reduce_local(&values[0], &values[1], 1, MPI_INT, op);
  idle();
}

void call_mpi_until_stopped() {
  for (int stops = 0; stops == 0; usleep(1000)) {
    stops = exists("stop") ? 1 : 0;
    CHECK_OK(MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD));
  }
}

// The main thread goes on calling MPI, while another is held in the kernel until "released" exists.
// A thread that waits for a child of vfork is held as it would be by a file server that stalls.
void held_thread() {
  std::thread held([] {
    static std::array<char, 64 << 10> stack;
    const auto wait = [](void*) {
      while (!exists("released")) usleep(10'000);
      return 0;
    };
    // A child of its own would be an obstacle too.
    CHECK(clone(wait, stack.end(), CLONE_VFORK | CLONE_PARENT | SIGCHLD, nullptr) > 0);
  });
  say("ready");
  call_mpi_until_stopped();
  held.join();
}

void deaf_thread() {
  std::thread([] {
    const std::uint64_t all = ~0ULL;
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all, nullptr, sizeof all);
    while (true) pause();
  }).detach();
  call_mpi_until_stopped();
}

// A handler that returns is no crash, though its frame stays behind in the program's stack.
[[gnu::noinline]] void wait_over_old_frames() {
  std::array<char, 64 << 10> unfilled;
  asm volatile("" : : "r"(unfilled.data()) : "memory");
  say("ready");
  idle();
}

void handled_signal() {
  std::signal(SIGINT, [](int) {});
  std::raise(SIGINT);
  wait_over_old_frames();
}

// Notes a request to end, and obeys it only at the end of its step.
void deferred_death() {
  static volatile std::sig_atomic_t received = 0;
  std::signal(SIGTERM, [](int number) { received = number; });
  say("ready");
  while (received == 0 && !exists("stop")) usleep(1000);
  if (received == 0) return;
  say("flagged");
  while (!exists("stepped")) usleep(1000);
  std::signal(SIGTERM, SIG_DFL);
  kill(getpid(), SIGTERM);
}

// The same, by a thread that waits for the signal. The job's command has blocked it.
void awaited_death() {
  static std::atomic<bool> is_asked = false;
  std::thread([] {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    for (int number = 0; sigwait(&signals, &number) == 0;) is_asked = true;
  }).detach();
  say("ready");
  while (!is_asked && !exists("stop")) usleep(1000);
  if (!is_asked) return;
  say("flagged");
  while (!exists("stepped")) usleep(1000);
  std::raise(SIGKILL);
}

// Says how long each wait took, in milliseconds. The scenario's number is their timeout in seconds.
void timed_waits() {
  const auto time = [](const char* name, const auto& wait) {
    const double began = MPI_Wtime();
    wait();
    std::printf("took %s=%ld\n", name, static_cast<long>(1000 * (MPI_Wtime() - began)));
  };
  const std::jthread other([&] {
    sigset_t none;
    sigemptyset(&none);
    const timespec timeout{numbers[0]};
    time("sigtimedwait",
         [&] { CHECK(sigtimedwait(&none, nullptr, &timeout) < 0 && errno == EAGAIN); });
  });
  const int set = epoll_create1(0);
  epoll_event event{};
  say("ready");
  time("epoll_wait",
       [&] { CHECK_EQ(epoll_wait(set, &event, 1, 1000 * static_cast<int>(numbers[0])), 0); });
}

// Signals that it ignores keep coming while the main thread waits, and while it fills a pipe.
void ignored_signals() {
  std::array<int, 2> ends{};
  CHECK(pipe(ends.data()) == 0);
  std::string sent(1 << 20, '\0');
  std::ranges::generate(sent, [count = 0]() mutable { return ++count % 251; });
  std::string received;
  std::atomic<int> stage = 0;
  std::thread reader([&, writer = pthread_self()] {
    for (; stage == 0; usleep(1000)) pthread_kill(writer, SIGWINCH);
    std::array<char, 16 << 10> piece{};
    for (ssize_t size = 0; (size = read(ends[0], piece.data(), piece.size())) > 0; usleep(200)) {
      received.append(piece.data(), size);
      pthread_kill(writer, SIGWINCH);
    }
  });
  epoll_event event{};
  CHECK_EQ(epoll_wait(epoll_create1(0), &event, 1, 500), 0);
  sigset_t none;
  sigemptyset(&none);
  const timespec timeout{.tv_nsec = 500'000'000};
  CHECK(sigtimedwait(&none, nullptr, &timeout) < 0 && errno == EAGAIN);
  stage = 1;
  CHECK_EQ(write(ends[1], sent.data(), sent.size()), std::ssize(sent));
  const std::array<iovec, 2> pieces{
      {{sent.data(), 300'000}, {&sent[300'000], sent.size() - 300'000}}};
  CHECK_EQ(writev(ends[1], pieces.data(), pieces.size()), std::ssize(sent));
  close(ends[1]);
  reader.join();
  CHECK(received == sent + sent);
}

void await_two_slow_bytes(int set) {
  std::array<int, 2> ends{};
  epoll_event event{.events = EPOLLIN};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0 &&
        epoll_ctl(set, EPOLL_CTL_ADD, ends[0], &event) == 0);
  std::thread sender([&] {
    for (int count = 0; count < 2; ++count) usleep(10'000), send(ends[1], "", 1, 0);
  });
  std::array<char, 2> bytes{};
  CHECK_EQ(epoll_wait(set, &event, 1, -1), 1);
  CHECK_EQ(recv(ends[0], bytes.data(), bytes.size(), MSG_WAITALL), 2);
  sender.join();
  std::ranges::for_each(ends, close);
}

// The same signals go to the whole process, and a thread that keeps stopping for the tracer takes
// some after they have woken the main thread.
void stolen_signals() {
  std::array<int, 2> ends{};
  CHECK(pipe(ends.data()) == 0);
  std::atomic<bool> is_done = false;
  const std::jthread thief([&] {
    while (!is_done) kill(getpid(), SIGWINCH), close(open("/dev/null", O_RDONLY)), usleep(100);
  });
  const std::jthread reader([&] {
    std::array<char, 16 << 10> piece{};
    while (read(ends[0], piece.data(), piece.size()) > 0) kill(getpid(), SIGWINCH), usleep(100);
  });
  const std::string block(256 << 10, 'x');
  const int set = epoll_create1(0);
  sigset_t none;
  sigemptyset(&none);
  for (int round = 0; round < 40; ++round) {
    CHECK_EQ(write(ends[1], block.data(), block.size()), std::ssize(block));
    epoll_event event{};
    CHECK_EQ(epoll_wait(set, &event, 1, 10), 0);
    const timespec timeout{.tv_nsec = 10'000'000};
    CHECK(sigtimedwait(&none, nullptr, &timeout) < 0 && errno == EAGAIN);
    await_two_slow_bytes(set);
  }
  is_done = true;
  close(ends[1]);
}

// A change of the sender's mask takes the signal away from the thread that it has woken.
void stolen_signals_in_reads() {
  const std::jthread thief([](const std::stop_token& stop) {
    sigset_t other;
    sigemptyset(&other);
    sigaddset(&other, SIGUSR1);
    for (; !stop.stop_requested(); usleep(20)) {
      kill(getpid(), SIGWINCH);
      pthread_sigmask(SIG_BLOCK, &other, nullptr);
      pthread_sigmask(SIG_UNBLOCK, &other, nullptr);
    }
  });
  std::string noise(256 << 10, '\0');
  const std::array<iovec, 2> pieces{{{noise.data(), 99}, {&noise[99], noise.size() - 99}}};
  const int source = open("/dev/urandom", O_RDONLY);
  for (int round = 0; round < 300; ++round) {
    CHECK_EQ(read(source, noise.data(), noise.size()), std::ssize(noise));
    CHECK_EQ(readv(source, pieces.data(), pieces.size()), std::ssize(noise));
    CHECK_EQ(preadv2(source, pieces.data(), pieces.size(), -1, 0), std::ssize(noise));
    CHECK_EQ(getrandom(noise.data(), noise.size(), 0), std::ssize(noise));
    CHECK_EQ(syscall(SYS_read, source, noise.data(), noise.size()), std::ssize(noise));
    CHECK_EQ(syscall(SYS_getrandom, noise.data(), noise.size(), 0), std::ssize(noise));
    const int copy = round % 2 == 0 ? dup(source) : fcntl(source, F_DUPFD, 100);
    CHECK_EQ(syscall(SYS_pread64, copy, noise.data(), noise.size(), 0), std::ssize(noise));
    close(copy);
  }
  // Another thread opens the device, and makes no further call.
  std::atomic<int> opened = -1;
  const std::jthread opener([&](const std::stop_token& stop) {
    open("/dev/null", O_RDONLY);  // It takes the number that the copies have had.
    opened = open("/dev/urandom", O_RDONLY);
    while (!stop.stop_requested()) continue;
  });
  while (opened < 0) continue;
  for (int round = 0; round < 300; ++round)
    CHECK_EQ(syscall(SYS_read, opened.load(), noise.data(), noise.size()), std::ssize(noise));
}

// The same for the other transfers that only a signal can cut short.
void ignored_signals_in_transfers() {
  std::array<int, 2> ends{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
  std::string sent(1 << 20, '\0');
  std::ranges::generate(sent, [count = 0]() mutable { return ++count % 251; });
  std::string received;
  std::atomic<bool> is_done = false;
  std::thread reader([&, writer = pthread_self()] {
    std::array<char, 16 << 10> piece{};
    for (ssize_t size = 0; (size = read(ends[0], piece.data(), piece.size())) > 0; usleep(200)) {
      received.append(piece.data(), size);
      kill(getpid(), SIGWINCH);
    }
    for (; !is_done; usleep(200)) pthread_kill(writer, SIGWINCH);
  });
  CHECK_EQ(send(ends[1], sent.data(), sent.size(), 0), std::ssize(sent));
  std::array<iovec, 2> pieces{{{sent.data(), 300'000}, {&sent[300'000], sent.size() - 300'000}}};
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  CHECK_EQ(sendmsg(ends[1], &message, 0), std::ssize(sent));
  close(ends[1]);
  std::string noise(16 << 20, '\0');
  const int source = open("/dev/urandom", O_RDONLY);
  for (int round = 0; round < 3; ++round) {
    CHECK_EQ(read(source, noise.data(), noise.size()), std::ssize(noise));
    CHECK_EQ(getrandom(noise.data(), noise.size(), 0), std::ssize(noise));
  }
  is_done = true;
  reader.join();
  CHECK(received == sent + sent);
}

// As awaited_death, by a signalfd. It reads a duplicate of that if the scenario's number is 1.
void reads_request_to_end() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  const int made = signalfd(-1, &signals, SFD_NONBLOCK);
  const int requests = numbers.at(0) == 1 ? fcntl(made, F_DUPFD, 100) : made;
  say("ready");
  for (std::array<signalfd_siginfo, 3> found{}; read(requests, &found, sizeof found) < 0;) {
    if (exists("stop")) return;
    usleep(1000);
  }
  say("flagged");
  while (!exists("stepped")) usleep(1000);
  std::raise(SIGKILL);
}

// Takes a signalfd that can be read for a request to end, and then stops short with no error.
// First it closes the descriptor if the scenario's number is 1, and unblocks the signal if that
// is 2.
void polls_signalfd() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pollfd requests{.fd = signalfd(-1, &signals, 0), .events = POLLIN};
  say("ready");
  for (bool is_last = false; !is_last;) {
    is_last = exists("stop");
    if (poll(&requests, 1, 1) <= 0) continue;
    if (numbers.at(0) == 1) close(requests.fd);
    if (numbers.at(0) == 2) sigprocmask(SIG_UNBLOCK, &signals, nullptr);
    return say("flagged");
  }
}

// Reads a signal of its own from the last of a chain of duplicates, which it makes only at its end.
void duplicates_signalfd() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR2);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  const int made = signalfd(-1, &signals, SFD_NONBLOCK);
  say("ready");
  idle();
  const int last = fcntl(fcntl(dup3(dup2(dup(made), 100), 101, 0), F_DUPFD, 0), F_DUPFD_CLOEXEC, 0);
  std::raise(SIGUSR2);
  signalfd_siginfo info{};
  CHECK(read(last, &info, sizeof info) > 0);
  CHECK_EQ(static_cast<pid_t>(info.ssi_pid), getpid());
}

// Doubles a file again and again. Every other time it asks for more than the file has, and leaves a
// hole.
void copies_within_file() {
  constexpr off_t size = 16 << 20;
  const int file = memfd_create("data", 0);
  const std::string bytes(size, 'x');
  CHECK(write(file, bytes.data(), size) == size);
  say("ready");
  for (int round = 0; !exists("stop"); ++round) {
    const off_t asked = size + round % 2 * 4096;
    off_t from = 0;
    off_t to = asked;
    CHECK(copy_file_range(file, &from, file, &to, asked, 0) == size);
    CHECK(ftruncate(file, size) == 0);
  }
}

// Looks for SIGTERM, which the job's command has blocked, without asking who has sent it.
void polls_for_sigterm() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  say("ready");
  const timespec timeout{.tv_nsec = 1'000'000};
  for (bool is_last = false; !is_last;) {
    is_last = exists("stop");
    CHECK(sigtimedwait(&signals, nullptr, &timeout) < 0);
  }
}

// The same without taking it. It must still see the job's own.
void peeks_at_sigterm() {
  const auto is_pending = [] {
    sigset_t signals;
    return sigpending(&signals) == 0 && sigismember(&signals, SIGTERM) == 1;
  };
  say("ready");
  idle();
  CHECK(!is_pending());
  raise(SIGTERM);
  CHECK(is_pending());
}

// The same with a signalfd, which must still show the job's own SIGTERM.
void reads_sigterm() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  const int requests = signalfd(-1, &signals, SFD_NONBLOCK);
  signalfd_siginfo request{};
  // Helpers share the descriptor. One reads its own SIGTERM there, and the others know nothing of
  // it.
  const pid_t helper = fork();
  if (helper == 0) {
    while (read(requests, &request, sizeof request) < 0) usleep(1000);
    _exit(0);
  }
  CHECK(kill(helper, SIGTERM) == 0 && waitpid(helper, nullptr, 0) == helper);
  CHECK(std::system("kill $$") >= 0);
  say("ready");
  for (bool is_last = false; !is_last; usleep(1000)) {
    is_last = exists("stop");
    CHECK(read(requests, &request, sizeof request) < 0);
  }
  raise(SIGTERM);
  CHECK(read(requests, &request, sizeof request) > 0 && request.ssi_signo == SIGTERM);
}

// The coroutine computes, and then sleeps, with a kilobyte of stack to spare.
void small_stack() {
  static struct {
    std::array<char, 32 << 10> data;
    std::array<char, 1 << 10> stack;
  } task;
  ucontext_t outer;
  ucontext_t inner;
  getcontext(&inner);
  inner.uc_stack = {.ss_sp = task.stack.data(), .ss_size = task.stack.size()};
  inner.uc_link = &outer;
  const auto work = [] {
    while (!exists("sleep")) continue;
    idle();
    close(open("sleep", O_RDONLY));  // After a rollback, this call is diverted.
  };
  makecontext(&inner, work, 0);
  // The dynamic linker needs more stack than that, to bind these calls.
  exists("sleep");
  close(open(".", O_RDONLY));
  usleep(1);
  task.data.fill('d');
  say("ready");
  swapcontext(&outer, &inner);
  CHECK_EQ(std::ranges::count(task.data, 'd'), task.data.size());
}

// A checkpoint holds the library's lock while it waits for the first child, and the others come.
void forking() {
  const pid_t first = fork();
  if (first == 0) {
    idle();
    _exit(0);
  }
  say("ready");
  while (!exists("stop")) {
    const pid_t child = fork();
    if (child == 0) _exit(rank_in(MPI_COMM_WORLD));
    waitpid(child, nullptr, 0);
    usleep(1000);
  }
  waitpid(first, nullptr, 0);
}

void window_with_new_child() {
  MPI_Comm other = MPI_COMM_NULL;
  MPI_Comm_get_parent(&other);
  const bool is_child = other != MPI_COMM_NULL;
  if (!is_child) {
    say("ready");
    idle();
    std::string name = "window_with_new_child";
    std::array<char*, 2> arguments{name.data()};
    CHECK_OK(MPI_Comm_spawn(program_invocation_name, arguments.data(), 1, MPI_INFO_NULL, 0,
                            MPI_COMM_WORLD, &other, MPI_ERRCODES_IGNORE));
  }
  MPI_Comm both = MPI_COMM_NULL;
  CHECK_OK(MPI_Intercomm_merge(other, is_child ? 1 : 0, &both));
  int* memory = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  CHECK_OK(MPI_Win_allocate(4, 4, MPI_INFO_NULL, both, &memory, &window));
  CHECK_OK(MPI_Win_free(&window));
}

// Spawns one pair of workers after another, and checks each answer.
void spawning() {
  MPI_Comm other = MPI_COMM_NULL;
  MPI_Comm_get_parent(&other);
  if (other != MPI_COMM_NULL) {
    int number = 0;
    CHECK_OK(MPI_Recv(&number, 1, MPI_INT, 0, 0, other, MPI_STATUS_IGNORE));
    CHECK_OK(MPI_Send(&number, 1, MPI_INT, 0, 0, other));
    CHECK_OK(MPI_Comm_disconnect(&other));
    return;
  }
  std::string name = "spawning";
  std::array<char*, 2> arguments{name.data()};
  say("ready");
  for (int round = 0; !exists("stop"); ++round) {
    CHECK_OK(MPI_Comm_spawn(program_invocation_name, arguments.data(), 2, MPI_INFO_NULL, 0,
                            MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE));
    for (const int worker : {0, 1}) {
      int answer = -1;
      CHECK_OK(MPI_Sendrecv(&round, 1, MPI_INT, worker, 0, &answer, 1, MPI_INT, worker, 0, other,
                            MPI_STATUS_IGNORE));
      CHECK_EQ(answer, round);
    }
    CHECK_OK(MPI_Comm_disconnect(&other));
  }
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(argc, argv,
                      {SCENARIO(late_writer),
                       SCENARIO(spawning),
                       SCENARIO(polling),
                       SCENARIO(idle),
                       SCENARIO(late_half),
                       SCENARIO(crash_handler),
                       SCENARIO(slow_to_park),
                       SCENARIO(handled_signal),
                       SCENARIO(deferred_death),
                       SCENARIO(awaited_death),
                       SCENARIO(timed_waits),
                       SCENARIO(ignored_signals),
                       SCENARIO(stolen_signals),
                       SCENARIO(stolen_signals_in_reads),
                       SCENARIO(polls_for_sigterm),
                       SCENARIO(reads_sigterm),
                       SCENARIO(small_stack),
                       SCENARIO(forking),
                       SCENARIO(copies_within_file),
                       SCENARIO(polls_signalfd),
                       SCENARIO(duplicates_signalfd),
                       SCENARIO(peeks_at_sigterm),
                       SCENARIO(ignored_signals_in_transfers),
                       SCENARIO(reads_request_to_end),
                       SCENARIO(held_thread),
                       SCENARIO(deaf_thread),
                       SCENARIO(window_with_new_child)});
}
