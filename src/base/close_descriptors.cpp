#include "base/close_descriptors.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "base/raw_system_call.hpp"

namespace tocsin {
namespace {

// Old headers lack both.
constexpr long close_range_call = 436;
constexpr long close_range_unshare = 2;

// Returns -1 for "." and "..".
TOCSIN_FREESTANDING long descriptor_named(const char* name) {
  if (*name == '.') return -1;
  long number = 0;
  for (; *name != '\0'; ++name) number = 10 * number + (*name - '0');
  return number;
}

// Returns false if /proc cannot list them, as when no descriptor is free to read it with.
TOCSIN_FREESTANDING bool close_those_listed(long first, long last) {
  const long folder = raw_system_call(SYS_open, pointer_argument("/proc/thread-self/fd"),
                                      O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) return false;
  alignas(dirent64) char entries[1024];
  long size = 0;
  long number = -1;
  // The list is in rising order.
  while (number < last && (size = raw_system_call(SYS_getdents64, folder, pointer_argument(entries),
                                                  sizeof entries)) > 0) {
    for (long offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries + offset);
      number = descriptor_named(entry->d_name);
      if (first <= number && number <= last && number != folder) raw_system_call(SYS_close, number);
      offset += entry->d_reclen;
    }
  }
  raw_system_call(SYS_close, folder);
  return size >= 0;
}

// The last resort, because the limit may be a million.
TOCSIN_FREESTANDING void close_up_to_limit(long first, long last) {
  rlimit limit{};
  raw_system_call(SYS_getrlimit, RLIMIT_NOFILE, pointer_argument(&limit));
  for (long number = first; number <= last && number < static_cast<long>(limit.rlim_max);
       ++number) {
    raw_system_call(SYS_close, number);
  }
}

}  // namespace

TOCSIN_FREESTANDING void close_descriptors(int first, int last) {
  if (first > last || raw_system_call(close_range_call, first, last) == 0) return;
  if (!close_those_listed(first, last)) close_up_to_limit(first, last);
}

bool unshare_and_close_descriptors() {
  if (raw_system_call(close_range_call, 0, INT_MAX, close_range_unshare) == 0) return true;
  if (::unshare(CLONE_FILES) < 0) return false;
  close_descriptors(0);
  return true;
}

}  // namespace tocsin
