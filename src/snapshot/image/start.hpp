// What a process was given by whoever started it. None of it is saved: a restored process takes
// over what the new process was given.
#pragma once

#include <sched.h>

#include <boost/container/static_vector.hpp>

#include "snapshot/image/draft.hpp"
#include "snapshot/image/host.hpp"
#include "snapshot/image/old_pids.hpp"

namespace tocsin::image {

// The tracer refuses to save a family that has inherited this many descriptors.
inline constexpr std::size_t inherited_count_limit = 1024;

// A descriptor through which a member of the family has locked a file that some member maps.
struct LockHolder {
  static constexpr std::size_t count_max = 256;

  pid_t process = 0;
  int descriptor = 0;
};

struct Start {
  struct Inherited {
    int number = 0;
    Inode inode;
    bool has_heir = false;  // In a restore, a descriptor of some image has taken over its offset.
  };

  // The number under which the process was started with this file, or -1. A terminal is inherited
  // under several, and then `preferred` wins.
  [[nodiscard]] int inherited_as(Inode inode, int preferred) const;

  boost::container::static_vector<Inherited, inherited_count_limit> descriptors;
  boost::container::static_vector<pid_t, relatives_max> relatives;  // As of the newest save.
  boost::container::static_vector<LockHolder, LockHolder::count_max> lock_holders;  // Likewise.
  cpu_set_t cores{};
  Processor processor;
  Range vdso;  // Its code.
  pid_t pid = 0;
};

// Its pid is zero until note_start().
extern Start start;

}  // namespace tocsin::image
