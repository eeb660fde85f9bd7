#include "messaging/engine/idle_core_search.hpp"

#include <sched.h>

#include <algorithm>

namespace tocsin::messaging {
namespace {

// The agent and the kernel's threads take a yield now and then, but not this many in a row.
constexpr int contention_to_move = 12;
// A rank that has just moved gives way sooner than the rank that it has joined.
constexpr int contention_after_move = contention_to_move - 2;

// A move to a core on which a process computes loses a time slice, and so soon ends the search.
constexpr Duration search_time_max = 10ms;
constexpr Duration backoff_min = 100ms;
constexpr Duration backoff_max = 100s;

constexpr int taken_to_go_home = 3;
constexpr Duration lost_to_go_home = 500us;  // The agent seldom runs for as long.
constexpr Duration home_backoff_min = 1ms;
constexpr Duration home_backoff_memory = 1s;

void move_within(const cpu_set_t& allowed, int core) {
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(core, &one);
  if (sched_setaffinity(0, sizeof one, &one) == 0) sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace

bool IdleCoreSearch::should_go_home(Instant now, Duration lost) {
  taken_in_a_row_ = lost > Duration::zero() ? std::min(taken_in_a_row_ + 1, taken_to_go_home) : 0;
  // A search that is under way has left the home core for a reason.
  return (taken_in_a_row_ == taken_to_go_home || lost > lost_to_go_home) && !began_ &&
         now >= not_home_until_;
}

void IdleCoreSearch::on_went_home(Instant now) {
  taken_in_a_row_ = 0;
  const bool is_repeated = now - not_home_until_ < home_backoff_memory;
  home_backoff_ = std::clamp(is_repeated ? 4 * home_backoff_ : 0s, home_backoff_min, backoff_max);
  not_home_until_ = now + home_backoff_;
}

bool IdleCoreSearch::on_yielded(Instant now, bool was_taken) {
  contention_ = std::clamp(contention_ + (was_taken ? 1 : -1), 0, contention_to_move);
  if (contention_ == 0 && began_) {
    began_.reset();
    backoff_ /= 2;
  }
  if (contention_ < contention_to_move || now < no_search_until_) return false;
  if (!began_) began_ = now;
  if (now - *began_ > search_time_max) {
    began_.reset();
    backoff_ = std::clamp(4 * backoff_, backoff_min, backoff_max);
    no_search_until_ = now + backoff_;
    return false;
  }
  contention_ = contention_after_move;
  return true;
}

void move_to_next_core() {
  cpu_set_t allowed;
  int core = sched_getcpu();
  if (core < 0 || sched_getaffinity(0, sizeof allowed, &allowed) != 0 || CPU_COUNT(&allowed) < 2)
    return;
  do {
    core = (core + 1) % CPU_SETSIZE;
  } while (!CPU_ISSET(core, &allowed));
  move_within(allowed, core);
}

bool move_to_core(std::size_t number) {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return false;
  number %= CPU_COUNT(&allowed);
  int core = 0;
  while (!CPU_ISSET(core, &allowed) || number-- > 0) ++core;
  if (core == sched_getcpu()) return false;
  move_within(allowed, core);
  return true;
}

}  // namespace tocsin::messaging
