#include "snapshot/image/priority_futex.hpp"

#include <linux/futex.h>

#include <atomic>
#include <cerrno>
#include <tuple>

#include "snapshot/image/old_ids.hpp"
#include "snapshot/image/unblocked_call.hpp"

namespace tocsin::image {
namespace {

// The kernel wakes nobody when it marks such a futex as abandoned, so a waiter looks again.
constexpr long wait_max_ns = 20'000'000;

bool has_passed(clockid_t clock, const timespec& deadline) {
  timespec now{};
  ::clock_gettime(clock, &now);
  return std::tie(now.tv_sec, now.tv_nsec) >= std::tie(deadline.tv_sec, deadline.tv_nsec);
}

}  // namespace

long use_priority_futex(const SystemCall& call, Caller caller) {
  auto& word = *reinterpret_cast<std::atomic<std::uint32_t>*>(call.arguments[0]);
  const auto operation = static_cast<int>(call.arguments[1]);
  const int command = operation & FUTEX_CMD_MASK;
  const std::uint64_t privacy = operation & FUTEX_PRIVATE_FLAG;
  const auto own_id = static_cast<std::uint32_t>(own_known_id());
  if (command == FUTEX_UNLOCK_PI) {
    if ((word & FUTEX_TID_MASK) != own_id) return -EPERM;
    word = 0;
    system_call(SYS_futex, &word, FUTEX_WAKE | privacy, 1);
    return 0;
  }

  const auto* deadline = reinterpret_cast<const timespec*>(call.arguments[3]);
  const bool is_monotonic = command == futex_lock_pi2 && (operation & FUTEX_CLOCK_REALTIME) == 0;
  while (true) {
    std::uint32_t value = word;
    const std::uint32_t owner = value & FUTEX_TID_MASK;
    if (owner == own_id) return -EDEADLK;
    if (owner != 0 && command == FUTEX_TRYLOCK_PI) return -EAGAIN;
    // A new owner sets that flag too, since others may still wait.
    const std::uint32_t wanted = value | FUTEX_WAITERS | (owner == 0 ? own_id : 0);
    if (!word.compare_exchange_strong(value, wanted)) continue;
    if (owner == 0) return 0;
    if (deadline != nullptr &&
        has_passed(is_monotonic ? CLOCK_MONOTONIC : CLOCK_REALTIME, *deadline))
      return -ETIMEDOUT;
    const timespec timeout{.tv_nsec = wait_max_ns};
    std::ignore = call_unblocked(
        {SYS_futex, {as_argument(&word), FUTEX_WAIT | privacy, wanted, as_argument(&timeout)}},
        caller.blocked, caller.stack_pointer);
  }
}

}  // namespace tocsin::image
