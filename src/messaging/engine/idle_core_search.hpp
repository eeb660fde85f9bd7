// Gets a rank off a core that it shares with another, when there are cores enough for all.
//
// The kernel tends to wake a process on its waker's core. Two ranks that meet like this then yield
// to each other and never sleep, so they stay together while another core is idle, for tenths of a
// second or for good. The whole job waits for them: a halo exchange took up to three times as long
// (journal/idle-cores.md). Binding would prevent that, but a bound rank cannot escape from another
// program. So a rank whose yields are taken goes to its home core, which no other rank of the job
// has. If they keep being taken, it tries the other cores in turn.
#pragma once

#include <cstddef>
#include <optional>

#include "base/time.hpp"

namespace tocsin::messaging {

class IdleCoreSearch {
 public:
  // Returns whether the thread should now call `move_to_next_core`. `was_taken` says that another
  // process ran during the yield.
  [[nodiscard]] bool on_yielded(Instant now, bool was_taken);
  // Ask it first. `lost` is how long another process ran during the yield, or zero.
  [[nodiscard]] bool should_go_home(Instant now, Duration lost);
  void on_went_home(Instant now);

 private:
  int taken_in_a_row_ = 0;
  // Another program may be using the home core, so a rank that keeps going there waits ever longer.
  Duration home_backoff_{};
  Instant not_home_until_;

  int contention_ = 0;  // Rises with each yield that is taken, and falls with each other.
  std::optional<Instant> began_;
  // After a search that found no idle core.
  Duration backoff_{};
  Instant no_search_until_;
};

// Moves the calling thread to the next core that it may use. Its affinity stays as it was.
void move_to_next_core();
// The same for the core with this place among those that it may use, modulo their count. Returns
// false if it is there already.
[[nodiscard]] bool move_to_core(std::size_t number);

}  // namespace tocsin::messaging
