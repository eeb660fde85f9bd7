#include "board/exit_witness.hpp"

#include <sched.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstddef>
#include <cstdint>

#include "base/detached_thread.hpp"
#include "base/raw_system_call.hpp"

namespace tocsin::board {
namespace {

TOCSIN_FREESTANDING int wait_for_ever(void* /*unused*/) {
  while (true) raw_system_call(SYS_pause);
}

}  // namespace

// The C library is not told of the thread. It would wait for it once main had called pthread_exit,
// and signal it in setuid.
pid_t start_exit_witness() {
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
