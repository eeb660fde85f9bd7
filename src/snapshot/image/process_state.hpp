// What the kernel knows of a whole process, beyond its memory and its descriptors.
#pragma once

#include <linux/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>

#include <array>

#include "snapshot/image/obstacle.hpp"
#include "snapshot/image/thread_state.hpp"
#include "snapshot/image/timers.hpp"

namespace tocsin::image {

class ProcessState {
 public:
  // `saver` is the calling thread, and the first of a list of all.
  [[nodiscard]] MaybeObstacle save(Thread& saver);

  // The first comes before the threads are started again, and the second after.
  void restore_settings();
  void restore_timers(const Thread* threads) const { timers_.restore(threads); }

 private:
  [[nodiscard]] MaybeObstacle save_layout();

  prctl_mm_map layout_{};  // The bounds of the heap for brk(2), and of the arguments for ps(1).
  std::array<__u64, 64> auxiliary_vector_{};  // By which a debugger finds the program in a core.
  std::array<SignalAction, signal_count> actions_{};
  std::array<rlimit, RLIM_NLIMITS> limits_{};
  mode_t creation_mask_ = 0;
  std::uint64_t permitted_register_sets_ = 0;
  long barrier_registrations_ = 0;
  int future_locking_ = 0;
  int is_subreaper_ = 0;
  Timers timers_;
};

}  // namespace tocsin::image
