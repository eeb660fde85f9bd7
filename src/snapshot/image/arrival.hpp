// The saved code's half of a restore. It runs once the memory and the descriptors are in place.
#pragma once

#include <boost/container/static_vector.hpp>

#include "snapshot/image/format.hpp"
#include "snapshot/image/old_pids.hpp"
#include "snapshot/image/process_state.hpp"
#include "snapshot/image/start.hpp"
#include "snapshot/image/thread_state.hpp"

namespace tocsin::image {

using PassedDescriptors = boost::container::static_vector<int, 64>;

// What the new process tells the saved one. Its layout is part of the image's format.
struct Arrival {
  Range script_area;  // To be unmapped. It holds this struct, and the stack that arrive() runs on.
  bool keeps_vdso = false;
  ClockValues clock_shifts{};
  std::span<const Block> blocks;  // Of the image. They are in the script's area.
  BlockKeys block_keys;
  Start start;
  PassedDescriptors passed;
  boost::container::static_vector<NewPid, relatives_max> pids;
};

// What save() leaves in memory for arrive(), and what arrive() leaves for save()'s second return.
struct Departure {
  ProcessState state;
  Thread* saver = nullptr;  // The first of a list of all threads.
  const Arrival* arrival = nullptr;
};
extern Departure departure;

// It runs with the saved main thread's storage, and with all signals blocked.
[[noreturn]] void arrive(const Arrival* arrival);

// Returns when no thread uses the script's area any more.
void await_restored_threads();

}  // namespace tocsin::image
