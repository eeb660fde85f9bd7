#include "board/wakeups.hpp"

#include <utility>
#include <vector>

#include "base/unwatched.hpp"
#include "board/futex.hpp"
#include "board/priority.hpp"
#include "board/real_pid.hpp"

namespace tocsin::board::wakeups {
namespace {

// If no process acknowledges for this long, the rest are computing or cannot get a core.
constexpr Duration acknowledgment_gap_max = 500us;
constexpr Duration await_max = 2ms;

// A wake-up costs more than writing a reply. So after this many replies of a batch, the agent wakes
// only one process in this many, which wakes the others while the agent goes on writing.
constexpr std::size_t batch_stride = 8;

void await_acknowledgments(std::atomic<std::int32_t>& pending_count, Instant deadline) {
  for (std::int32_t left = pending_count, before = 0;
       left > 0 && left != before && Clock::now() + acknowledgment_gap_max <= deadline;
       left = pending_count) {
    sleep_on_futex(pending_count, before = left, acknowledgment_gap_max);
  }
}

}  // namespace

void wake_all(Board& board) {
  const std::span slots = board.opened_slots();
  const std::uint64_t event_generation = board.event_generation();
  bool any_on_descriptor = false;
  for (ProcessSlot& slot : slots) {
    if (slot.doorbell.is_asleep_before(event_generation)) {
      ++board.wakeup_state().pending_count;
      slot.wakeup_pending = true;
      slot.doorbell.request_wake();
    }
    any_on_descriptor |= slot.doorbell.deliver_wake_on_descriptor();
  }
  board.wakeup_state().next_to_wake = 0;
  if (any_on_descriptor) signal_eventfd(board.broadcast_descriptor());
  help_to_wake(board);
  // A helper may have been stopped or killed after it claimed a slot.
  for (ProcessSlot& slot : slots) slot.doorbell.deliver_wake_on_futex();
}

bool wake_in_batch(Board& board, ProcessSlot& slot, int eventfd, std::size_t position) {
  if (position > batch_stride) {
    if (position % batch_stride != 0) {
      slot.doorbell.request_wake();
      return true;
    }
    board.wakeup_state().next_to_wake = 0;
  }
  slot.doorbell.ring(eventfd);
  return false;
}

void await_woken(Board& board, std::size_t core_count,
                 const std::function<pid_t(std::uint32_t)>& pid_of) {
  std::atomic<std::int32_t>& pending_count = board.wakeup_state().pending_count;
  const Instant deadline = Clock::now() + await_max;
  // If they outnumber the cores, a boost slows them unless ranks compute. So first try without.
  if (std::cmp_greater(pending_count.load(), core_count))
    await_acknowledgments(pending_count, deadline);
  std::vector<pid_t> boosted;
  for (std::uint32_t index = 0; pending_count > 0 && index < board.opened_slots().size(); ++index) {
    const pid_t pid = board.slot(index).wakeup_pending ? pid_of(index) : 0;
    if (pid == 0 || !boost(pid)) continue;
    board.slot(index).priority_boosted = true;
    boosted.push_back(pid);
  }
  await_acknowledgments(pending_count, deadline);
  for (const pid_t pid : boosted) end_boost(pid);
  pending_count = 0;  // Late or dead processes must not be waited for again.
}

void help_to_wake(Board& board) {
  const std::span slots = board.opened_slots();
  std::atomic<std::uint32_t>& next = board.wakeup_state().next_to_wake;
  for (std::uint32_t index = next; index < slots.size();) {
    if (next.compare_exchange_weak(index, index + 1))
      slots[index++].doorbell.deliver_wake_on_futex();
  }
}

void acknowledge(Board& board, ProcessSlot& own_slot) {
  std::atomic<bool>& pending = own_slot.wakeup_pending;
  if (!pending.load(std::memory_order_relaxed) || !pending.exchange(false)) return;
  if (--board.wakeup_state().pending_count == 0) wake_futex(board.wakeup_state().pending_count);
}

void drop_boost(ProcessSlot& own_slot) {
  std::atomic<bool>& boosted = own_slot.priority_boosted;
  if (boosted.load(std::memory_order_relaxed) && boosted.exchange(false)) end_boost(real_pid());
}

}  // namespace tocsin::board::wakeups
