#pragma once

#include <fcntl.h>

#include <csignal>

namespace tocsin::snapshot::files {

// Takes a write lease (fcntl(2)) on a file of a local disk. The kernel grants it only to the file's
// owner, and only if `file` is its one open descriptor on the host, of any user. Every other `open`
// then waits until `file` is closed, even one by this process. A read lease excludes only writers.
[[nodiscard]] inline bool try_to_lease(int file, int kind = F_WRLCK) {
  // Such an `open` signals the holder. SIGURG is ignored by default, unlike SIGIO.
  return ::fcntl(file, F_SETSIG, SIGURG) == 0 && ::fcntl(file, F_SETLEASE, kind) == 0;
}

}  // namespace tocsin::snapshot::files
