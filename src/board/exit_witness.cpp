#include "board/exit_witness.hpp"

#include <dlfcn.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <thread>

#include "base/detached_thread.hpp"
#include "base/error.hpp"
#include "base/raw_system_call.hpp"
#include "base/thread_id.hpp"
#include "board/agent_client.hpp"

namespace tocsin::board {
namespace {

using Ending = ProcessSlot::Ending;

AgentClient* watched_client = nullptr;
pid_t watched_pid = 0;  // A forked child shares the slot, and must leave it alone.

void before_exit() {
  if (::getpid() == watched_pid) watched_client->slot().ending = Ending::exited;
}

// The kernel lets no tracer attach during an exec, and the new program may be killed right after
// it. So the agent attaches first. It can do so only for the main thread, whose id survives exec.
void before_exec() {
  if (::getpid() != watched_pid) return;
  ProcessSlot& slot = watched_client->slot();
  slot.ending = Ending::executing;
  if (thread_id() != watched_pid || slot.may_execute) return;
  try {
    for (watched_client->send(Executing{}); !slot.may_execute; std::this_thread::sleep_for(1ms))
      watched_client->check_agent();
  } catch (const Error&) {
    return;  // The agent no longer listens, and will attach after the exec if it can.
  }
}

// exit(3) runs a handler that is added this late after all other libraries' destructors, in which
// Fortran closes its units. Only the flush of stdio would be left, which is what fcloseall does.
[[gnu::destructor]] void mark_end_of_exit() {
  if (::getpid() != watched_pid) return;
  ::on_exit(
      [](int /*status*/, void* /*unused*/) {
        ::fcloseall();
        before_exit();
      },
      nullptr);
}

void observe_end(AgentClient& agent_client) {
  watched_client = &agent_client;
  watched_pid = ::getpid();
  agent_client.slot().ending = Ending::running;
  std::ignore = std::at_quick_exit(before_exit);
  observe_exit_and_exec(before_exit, before_exec);
}

TOCSIN_FREESTANDING int wait_for_ever(void* /*unused*/) {
  while (true) raw_system_call(SYS_pause);
}

}  // namespace

void observe_exit_and_exec(EndObserver of_exit, EndObserver of_exec) {
  if (void* const observe = ::dlsym(RTLD_DEFAULT, "tocsin_observe_end"))
    reinterpret_cast<void (*)(EndObserver, EndObserver)>(observe)(of_exit, of_exec);
}

// The C library is not told of the thread. It would wait for it once main had called pthread_exit,
// and signal it in setuid.
pid_t start_exit_witness(AgentClient& agent_client) {
  observe_end(agent_client);
  alignas(16) static std::array<std::byte, 4 << 10> stack;
  constexpr int as_thread = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
  const std::uint64_t all = ~std::uint64_t{0};
  std::uint64_t blocked = 0;
  raw_system_call(SYS_rt_sigprocmask, SIG_SETMASK, pointer_argument(&all),
                  pointer_argument(&blocked), sizeof all);
  const pid_t thread =
      unintercepted_clone(wait_for_ever, stack.data() + stack.size(), as_thread, nullptr);
  raw_system_call(SYS_rt_sigprocmask, SIG_SETMASK, pointer_argument(&blocked), 0, sizeof all);
  if (thread > 0) count_lasting_thread();
  return std::max(thread, 0);
}

}  // namespace tocsin::board
