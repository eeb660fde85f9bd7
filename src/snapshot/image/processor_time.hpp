// A new process and its threads have used no processor time. Programs subtract one reading from
// another, so a restored process adds what it had used, by diverting the calls (diversion.hpp).
#pragma once

#include <sys/time.h>
#include <sys/types.h>

#include <cstdint>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

struct ProcessorTime {
  // Of the calling thread, as the program sees it.
  [[nodiscard]] static ProcessorTime of_thread();

  std::int64_t total_ns = 0;
  timeval user{};
  timeval system{};
};

void save_processor_time();
// In a restored process, before any thread goes on. The second is for each thread, by its real id.
void restore_processor_time();
void restore_processor_time(pid_t thread, const ProcessorTime& used);

// Makes a call of clock_gettime, getrusage or times, whose ids are real, and adds to its result.
[[nodiscard]] long read_clock(const SystemCall& call);

}  // namespace tocsin::image
