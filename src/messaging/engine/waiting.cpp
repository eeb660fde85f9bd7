// How the engine waits: by spinning, yielding or sleeping, as WaitPolicy decides.
#include <sched.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/error.hpp"
#include "base/scoped_value.hpp"
#include "base/unwatched.hpp"
#include "board/wakeups.hpp"
#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {
namespace {

void relax_core() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#endif
}

// Consecutive for the ranks of one machine. Two jobs on it are likely to start at different cores.
std::size_t home_core_number(const board::StartupInfo& job) {
  std::size_t number = static_cast<std::uint16_t>(job.job) + job.self.serial;
  for (const board::RankBlock& block : job.world) {
    if (block.node == job.self.node) break;
    number += block.count;
  }
  return number;
}

}  // namespace

void Engine::poll() {
  if (in_callback_) return;
  thread_gate_
      .give_way();  // The caller may be polling for a process that a checkpoint has stopped.
  const bool moved = progress();
  if (take_turn() || moved) return;
  board::wakeups::acknowledge(agent_client_->board(), agent_client_->slot());
  board::wakeups::drop_boost(agent_client_->slot());
  if (allows_threads_ || agent_client_->board().oversubscribed())
    thread_gate_.run_unlocked(sched_yield);
}

void Engine::wake(ProcessId process) {
  const Peer* known = find_peer(process);
  if (known != nullptr && known->link().was_opened()) return known->link().wake_peer();
  // The peer's own eventfd is known only through a link, so use the node's broadcast eventfd.
  agent_client_->slot_of(process).doorbell.ring(agent_client_->board().broadcast_descriptor());
}

void Engine::yield_if_single_core() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) == 0 && CPU_COUNT(&cores) == 1) sched_yield();
}

std::vector<Engine::Turn>::iterator Engine::find_own_turn() {
  return std::ranges::find_if(turns_, [](const Turn& turn) {
    return !turn.thread || *turn.thread == std::this_thread::get_id();
  });
}

bool Engine::take_turn() {
  const auto turn = find_own_turn();
  if (turn == turns_.end()) return false;
  const std::function<void()> run = std::move(turn->run);
  turns_.erase(turn);
  run();
  return true;
}

void Engine::block(const std::function<bool()>& condition) {
  TOCSIN_ASSERT(!in_callback_);
  thread_gate_.wake_sleeper();  // This thread may have satisfied the sleeper's condition.
  ++blocked_threads_;
  std::optional<Instant> idle_since;
  std::optional<Instant> stalled_since;  // Unlike `idle_since`, a checkpoint does not reset it.
  std::optional<Instant> began;
  bool has_slept = false;
  Instant counted_until;
  std::uint64_t calls_seen = calls_ended_;
  Instant others_ended;
  // A caller that retries may find each of its waits over at once, and would never get to sleep.
  thread_gate_.give_way();
  for (bool moved = progress(); !condition();) {
    if (thread_gate_.give_way()) moved = was_nudged_ = true;
    moved |= take_turn();
    if (moved) {
      thread_gate_.wake_sleeper();
      idle_since.reset();
      if (!was_nudged_) stalled_since.reset();
      moved = progress();
      continue;
    }
    const Instant now = Clock::now();
    if (!idle_since) {
      idle_since = now;
      if (!stalled_since) stalled_since = now;
      if (!began) began = counted_until = now;
      board::wakeups::acknowledge(agent_client_->board(), agent_client_->slot());
      if (!wait_policy_.follows_failure(now)) board::wakeups::restore_slice();
    }
    agent_client_->slot().count_wait(now - std::exchange(counted_until, now));
    // A thread holds the lock while it spins, so it must not spin while another needs that.
    const bool is_lock_shared =
        allows_threads_ && (blocked_threads_ > 1 || thread_gate_.is_contended());
    const bool oversubscribed = is_lock_shared || agent_client_->board().oversubscribed();
    const WaitPolicy::Step step =
        wait_policy_.next_step(now, now - *idle_since, oversubscribed, now - *began);
    if (step != WaitPolicy::Step::sleep) board::wakeups::drop_boost(agent_client_->slot());
    switch (step) {
      case WaitPolicy::Step::spin:
        moved = spin_on_memory(condition) || progress();
        break;
      case WaitPolicy::Step::yield:
        yield_core(now, oversubscribed);
        moved = progress();
        break;
      case WaitPolicy::Step::sleep:
        // After a restore on another host, only the coarse clock is still the agent's too.
        note_call(coarse_now(), now - *began);
        // The record stands for the whole rank, and another thread's calls may move no message.
        if (std::exchange(calls_seen, calls_ended_) != calls_ended_) others_ended = now;
        note_sleep(now, std::max(*stalled_since, others_ended));
        was_nudged_ = false;
        has_slept = true;
        moved =
            sleep_unless(condition, wait_policy_.is_urgent(now, now - *idle_since)) || progress();
        break;
    }
  }
  if (has_slept) {  // A wait that only spun is spared this last reading of the clock.
    agent_client_->slot().count_wait(Clock::now() - counted_until);
    note_wait_ended();
  }
  --blocked_threads_;
  end_call();
}

// Elapsed time alone cannot show that another process ran during the yield: a
// hypervisor also takes the core away, and sleeping would not help against a hypervisor.
void Engine::yield_core(Instant now, bool oversubscribed) {
  const long before = oversubscribed ? 0 : involuntary_switches();
  thread_gate_.run_unlocked(sched_yield);
  const bool may_have_switched = oversubscribed || involuntary_switches() != before;
  const Instant after = may_have_switched ? Clock::now() : now;
  if (!oversubscribed && idle_core_search_.should_go_home(now, after - now) &&
      move_to_core(home_core_number(agent_client_->startup_info()))) {
    idle_core_search_.on_went_home(now);
    return wait_policy_.on_yielded(now, now);  // The yield says nothing of the new core.
  }
  wait_policy_.on_yielded(now, after);
  if (!oversubscribed && idle_core_search_.on_yielded(now, wait_policy_.is_core_wanted()))
    move_to_next_core();
}

// Briefly polls only shared memory, so that its latency does not include a whole round of progress.
// Observers are advanced too, since they may be waiting on shared memory of their own.
bool Engine::spin_on_memory(const std::function<bool()>& condition) {
  if (!links_->has_memory_links() || !busy_peers_.empty()) return false;
  for (int round = 0; round < 16; ++round) {
    if (const bool arrived = links_->poll_memory(); arrived || !observers_.empty()) {
      {
        const ScopedValue scope(in_callback_, true);
        finish_round();
      }
      if (arrived || condition()) return true;
    }
    relax_core();
  }
  return false;
}

// Returns true if a last check found work, so that the thread did not sleep.
bool Engine::sleep_unless(const std::function<bool()>& condition, bool urgent) {
  if (thread_gate_.has_sleeper()) {
    thread_gate_.wait_as_follower();
    return false;
  }
  links_->prepare_to_sleep(generation_seen_);
  // A sender in `send_at_once` has no fence between its message and its look at the doorbell. It
  // may have looked just before the doorbell was armed, while its message was still leaving its
  // core. So the first sleep is short. The doorbell stays armed for the second, so no other sender
  // can miss it.
  constexpr Duration nap_time = 1ms;
  bool has_work = false;
  for (bool is_nap = !agent_client_->board().oversubscribed();; is_nap = false) {
    has_work = progress() || condition() || find_own_turn() != turns_.end() || !links_->may_sleep();
    if (has_work) break;
    sleep(is_nap ? nap_time : urgent ? Duration::max() : WaitPolicy::urgent_after, urgent);
    if (!is_nap || !agent_client_->slot().doorbell.is_unrung()) break;
  }
  links_->finish_sleep();
  return has_work;
}

void Engine::sleep(Duration limit, bool urgent) {
  thread_gate_.sleep_as_leader([&] {
    if (urgent) board::wakeups::shorten_slice();
    links_->sleep(limit);
    board::wakeups::help_to_wake(agent_client_->board());
  });
  // Restoring the time slice can lose the core, which would delay the handling of a fault. In that
  // case the next ordinary wait restores it.
  if (!has_board_events() && !wait_policy_.follows_failure(Clock::now()))
    board::wakeups::restore_slice();
}

}  // namespace tocsin::messaging
