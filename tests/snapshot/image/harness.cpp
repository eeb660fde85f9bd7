#include "harness.hpp"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "base/close_descriptors.hpp"
#include "base/error.hpp"
#include "snapshot/image/socket_pairs.hpp"
#include "snapshot/image/staged_memory.hpp"
#include "snapshot/image/tracer_hooks.hpp"

namespace tocsin::image {
namespace {

constexpr int image_number = 100;
constexpr int crash_status = 42;
constexpr int move_status = 43;
constexpr const char* role_variable = "IMAGE_TEST_ROLE";

std::uint64_t newest_size = 0;

// Stops each socketpair and each PeerQuery for the tracer.
void trap_socket_pairs() {
  std::array<sock_filter, 7> code{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socketpair, 3, 0),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_write, 0, 3),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(PeerQuery::address), 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{code.size(), code.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  checked(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), "install a seccomp filter");
}

// Returns the program's exit status, or 128 plus its fatal signal.
int run_traced(char** arguments, const char* role) {
  std::array<int, 2> gate{};
  checked(::pipe(gate.data()), "make a pipe");
  const pid_t child = checked(::fork(), "fork");
  if (child == 0) {
    ::close(gate[1]);
    char byte = 0;
    if (::read(gate[0], &byte, 1) < 0) ::_exit(1);
    ::close(gate[0]);
    ::dup2(::open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
    ::dup2(::open("/proc/self/exe", O_RDONLY | O_CLOEXEC), inherited_file);
    ::setenv(role_variable, role, 1);
    trap_socket_pairs();
    ::execv("/proc/self/exe", arguments);
    ::_exit(1);
  }
  checked(::ptrace(PTRACE_SEIZE, child, nullptr,
                   PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK |
                       PTRACE_O_TRACESECCOMP | PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL),
          "trace the tests");
  ::close(gate[0]);
  ::close(gate[1]);
  SocketPairs socket_pairs;
  while (true) {
    int status = 0;
    const pid_t thread = checked(::waitpid(-1, &status, __WALL), "wait for the tests");
    if (!WIFSTOPPED(status)) {
      if (thread == child) return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
      continue;
    }
    const int event = status >> 16;
    int signal = event == 0 ? WSTOPSIG(status) : 0;
    user_regs_struct call{};
    ::ptrace(PTRACE_GETREGS, thread, nullptr, &call);
    if (event == PTRACE_EVENT_SECCOMP) {
      unsigned long data = 0;
      ::ptrace(PTRACE_GETEVENTMSG, thread, nullptr, &data);
      std::ignore = on_seccomp_stop(thread, data);
      if (call.orig_rax == SYS_write) socket_pairs.answer(thread, call.rsi);
    } else if (signal == (SIGTRAP | 0x80)) {
      socket_pairs.on_made(thread, call);
      signal = 0;
    } else if (event == 0) {
      on_signal_stop(thread, signal);
      const Mailbox own = read_mailbox(thread).value_or(Mailbox{});
      show_known_sender(thread,
                        [&](pid_t real) { return real == own.real_pid ? own.known_pid : real; });
    }
    const bool needs_result = event == PTRACE_EVENT_SECCOMP && call.orig_rax == SYS_socketpair;
    ::ptrace(needs_result ? PTRACE_SYSCALL : PTRACE_CONT, thread, nullptr, signal);
  }
}

// By a time namespace. False if this user or this kernel cannot make one.
bool shift_clocks_of_children(int seconds) {
  constexpr int new_time_namespace = 0x80;  // CLONE_NEWTIME.
  if (::unshare(new_time_namespace) < 0) return false;
  std::ofstream offsets("/proc/self/timens_offsets");
  return static_cast<bool>(offsets
                           << fmt::format("monotonic {} 0\nboottime {} 0\n", seconds, 2 * seconds)
                           << std::flush);
}

int supervise(char** arguments) {
  close_descriptors(STDERR_FILENO + 1, INT_MAX);  // A test runner's pipes could not be saved.
  const int file = checked(::memfd_create("image", MFD_CLOEXEC), "make a memory file");
  checked(::dup2(file, image_number), "renumber the memory file");
  int status = run_traced(arguments, "first");
  for (int moves = 0; status == crash_status || status == move_status;) {
    if (status == move_status) shift_clocks_of_children(++moves % 2 * 30 * 86'400);
    status = run_traced(arguments, "restored");
  }
  return status;
}

std::string save_from_thread(const Exclusions& exclusions,
                             const std::function<void()>& if_written) {
  std::string text;
  std::thread([&] {
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
    std::optional<Obstacle> obstacle = park();
    // On a busy machine, a thread may not get to run for longer than park() waits.
    while (obstacle && obstacle->text.starts_with("has a thread")) {
      resume();
      obstacle = park();
    }
    if (!obstacle) {
      const Saved saved = save({.image = {image_number}}, exclusions);
      if (saved.kind == Saved::Kind::restored) {
        ::dup2(saved.passed[0], image_number);
        ::close(saved.passed[0]);
      }
      if (saved.kind == Saved::Kind::refused) obstacle = saved.obstacle;
      if (saved.kind == Saved::Kind::written) {
        newest_size = saved.tally.end;
        if_written();
      }
    }
    resume();
    if (obstacle) text = obstacle->text;
  }).join();
  return text;
}

}  // namespace

void ImageTest::SetUp() {
  if (!can_be_saved) GTEST_SKIP() << "a sanitizer's memory cannot be saved";
  std::string name = std::filesystem::temp_directory_path() / "tocsin-image-XXXXXX";
  folder = ::mkdtemp(name.data());
}

void ImageTest::TearDown() {
  if (!folder.empty()) std::filesystem::remove_all(folder);
}

int image_file() { return image_number; }

std::uint64_t image_size() { return newest_size; }

std::string checkpoint(const Exclusions& exclusions) {
  return save_from_thread(exclusions, [] {});
}

void crash_and_restore(const std::function<void()>& while_parked, const Exclusions& exclusions) {
  const pid_t pid = real_pid();
  const std::string obstacle = save_from_thread(exclusions, [&] {
    if (while_parked) while_parked();
    ::_exit(crash_status);
  });
  EXPECT_EQ(obstacle, "");
  EXPECT_NE(real_pid(), pid);
}

void crash_and_restore_by_staging() {
  ::fcntl(image_number, F_SETSIG, SIGIO);  // The next process has the same open file description.
  crash_and_restore();
  ::fcntl(image_number, F_SETSIG, 0);
}

bool can_move_to_another_host() {
  const pid_t child = checked(::fork(), "fork");
  if (child == 0) ::_exit(shift_clocks_of_children(1) ? 0 : 1);
  int status = 1;
  ::waitpid(child, &status, 0);
  return status == 0;
}

void move_to_another_host() {
  crash_and_restore([] { ::_exit(move_status); });
}

void await_sleep(pid_t thread) {
  for (std::string line; line.find(") S ") == std::string::npos; std::this_thread::yield()) {
    std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread)), line);
  }
}

}  // namespace tocsin::image

int main(int count, char** arguments) {
  using namespace tocsin;
  using namespace tocsin::image;
  const char* role = std::getenv(role_variable);
  // LeakSanitizer cannot work under a tracer.
  if (role == nullptr && can_be_saved) return supervise(arguments);
  note_start();
  if (role != nullptr && std::string_view(role) == "restored") {
    std::thread(::pause).detach();  // As a library's constructor might.
    std::optional<StagedMemory> staged;
    if (::fcntl(image_number, F_GETSIG) != 0) {
      staged.emplace(Description::read(image_number, 0));
      TOCSIN_ASSERT(staged->area().size() > 0 && staged->load({image_number}));
    }
    const int node_memory = ::memfd_create("tocsin-regions", MFD_CLOEXEC);
    restore({image_number, -1, node_memory}, 0, std::array{image_number}, {},
            staged ? &*staged : nullptr);
  }
  testing::InitGoogleMock(&count, arguments);
  return RUN_ALL_TESTS();
}
