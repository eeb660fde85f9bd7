// How the engine passes the time until something happens.
#include <sched.h>
#include <sys/resource.h>

#include <optional>

#include "base/error.hpp"
#include "base/scoped_value.hpp"
#include "messaging/engine/engine.hpp"
#include "messaging/engine/short_slice.hpp"

namespace tocsin::messaging {
namespace {

// A wait this long is noted for `tocsin status`. Shorter ones cost nothing for it.
constexpr Duration long_wait = 500ms;

void yield() { sched_yield(); }

long turns_given_up() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

void relax_core() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#endif
}

}  // namespace

void Engine::poll() {
  if (make_progress() || calling_out_) return;
  attachment_.note_risen();
  attachment_.return_priority();
  if (gate_.enabled() || attachment_.board().crowded()) gate_.step_aside(yield);
}

void Engine::wake(ProcessId process) {
  const auto near = peers_.find(process);
  if (near != peers_.end() && near->second.link().was_opened()) {
    return near->second.link().wake_peer();
  }
  // Its own eventfd comes only with a link. The node's bell does as well.
  const board::Board& board = attachment_.board();
  board.seat(board::Board::seat_of(process)).doorbell.ring(board.bell_descriptor());
}

void Engine::give_way() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) == 0 && CPU_COUNT(&cores) == 1) yield();
}

void Engine::block(const std::function<bool()>& condition) {
  TOCSIN_ASSERT(!calling_out_);
  gate_.wake_sleeper();  // For what this thread did before it came to wait.
  const bool crowded = gate_.enabled() || attachment_.board().crowded();
  std::optional<Instant> idle_since;
  bool noted = false;
  for (bool moved = make_progress(); !condition();) {
    if (moved) {
      gate_.wake_sleeper();
      idle_since.reset();
      moved = make_progress();
      continue;
    }
    const Instant now = Clock::now();
    if (!idle_since) {
      idle_since = now;
      attachment_.note_risen();
      if (!patience_.is_alarmed(now)) restore_slice();
    }
    const Patience::Step step = patience_.next_step(now, now - *idle_since, crowded);
    if (step != Patience::Step::sleep) attachment_.return_priority();
    switch (step) {
      case Patience::Step::spin:
        moved = spin_on_memory(condition) || make_progress();
        break;
      case Patience::Step::yield:
        patience_.on_yielded(now, offer_core(crowded) ? Clock::now() : now);
        moved = make_progress();
        break;
      case Patience::Step::sleep:
        if (now - *idle_since > long_wait) {
          note_wait(now, now - *idle_since);
          noted = true;
        }
        moved =
            sleep_unless(condition, patience_.is_urgent(now, now - *idle_since)) || make_progress();
        break;
    }
  }
  if (noted) attachment_.seat().wait.erase();
}

// Yields, and returns whether another process may have run. The time that it took cannot tell that,
// since a virtual machine's host also takes the core away, and sleeping would not help against it.
bool Engine::offer_core(bool crowded) {
  const long before = crowded ? 0 : turns_given_up();
  gate_.step_aside(yield);
  return crowded || turns_given_up() != before;
}

// Polls only memory for a moment, so that its latency does not include a whole round's. Observers
// may be watching memory of their own.
bool Engine::spin_on_memory(const std::function<bool()>& condition) {
  if (!network_.has_memory_links() || !busy_peers_.empty()) return false;
  for (int round = 0; round < 16; ++round) {
    if (const bool arrived = network_.poll_memory(); arrived || !observers_.empty()) {
      {
        const ScopedValue scope(calling_out_, true);
        finish_round();
      }
      if (arrived || condition()) return true;
    }
    relax_core();
  }
  return false;
}

// Returns true if it found a reason not to sleep.
bool Engine::sleep_unless(const std::function<bool()>& condition, bool urgent) {
  if (gate_.has_sleeper()) {
    gate_.await_sleeper();
    return false;
  }
  network_.prepare_to_sleep(news_seen_);
  const bool has_work = make_progress() || condition() || !network_.may_sleep();
  if (!has_work) {
    gate_.be_sleeper([this, urgent] {
      if (urgent) shorten_slice();
      network_.sleep(urgent ? Duration::max() : Patience::urgent_after);
      attachment_.board().help_to_wake();
    });
    // With news to act on, this is no time to lose the core. The next ordinary wait restores it.
    if (!has_news() && !patience_.is_alarmed(Clock::now())) restore_slice();
  }
  network_.finish_sleep();
  return has_work;
}

}  // namespace tocsin::messaging
