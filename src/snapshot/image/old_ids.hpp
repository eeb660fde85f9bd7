// Lets a restored process go on using its first thread ids, as old_pids.hpp does for processes.
//
// Held locks contain thread ids, and so may the registers of a thread that waits for one. File
// names contain the process id. None of these can be found and mended, and choosing a new process's
// ids takes privilege. So the C library is left believing in the old ids, and the few system calls
// that take or return one are translated (diversion.hpp).
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <string_view>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/thread_state.hpp"

namespace tocsin::image {

struct ThreadAlias {
  pid_t known = 0;
  pid_t real = 0;
};

// A restore calls the first once, and then the second for each thread that keeps its id.
void reset_old_ids();
void add_old_id(const Thread& thread);
[[nodiscard]] const std::span<ThreadAlias>& thread_aliases();

[[nodiscard]] pid_t real_thread_id(pid_t known);
// The calling thread's id, as the C library has it.
[[nodiscard]] pid_t& own_known_id();

// Empty unless `path` names the process or one of its threads in /proc.
[[nodiscard]] std::optional<ShortText> real_path(std::string_view path);

// For a thread that has just started. If its id is the old one of some restored thread on this
// host, it would pass for the owner of that thread's locks, and so it is given another.
void avoid_old_ids();

// For a thread that is about to exit. The kernel marks its robust mutexes as abandoned only if they
// hold its real id.
void put_real_id_in_robust_mutexes();

}  // namespace tocsin::image
