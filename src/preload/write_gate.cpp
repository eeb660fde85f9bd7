// Stands in for the C library's functions that change a file, to hold them back while the node may
// have been evicted (board/write_gate.hpp). Those that open or rename a file are in
// opened_scripts.cpp.
#include "preload/write_gate.hpp"

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>

#include "base/lease_gate.hpp"
#include "preload/kernel_calls.hpp"
#include "preload/refused_writes.hpp"
#include "preload/stand_in.hpp"

namespace tocsin::preload {
namespace {

using Gate = void (*)();

constexpr long write_size_max = 0x7ffff000;  // Linux transfers no more in one call.

std::atomic<Gate> gate = nullptr;
const std::atomic<Instant>* lease = nullptr;

// Null unless the path leads to the board. ssh or srun may have taken the variable to another host.
const std::atomic<Instant>* map_lease(const char* locator) {
  char* path = nullptr;
  const ino_t inode = std::strtoull(locator, &path, 10);
  struct stat status {};
  if (*path++ != ' ' || !kernel::get_status(path, status) || status.st_ino != inode) return nullptr;
  const std::span<char> board = kernel::map(path, lease_offset + sizeof(Instant));
  return board.empty() ? nullptr : reinterpret_cast<std::atomic<Instant>*>(&board[lease_offset]);
}

void on_stream_failure() { report_if_refused(-1); }

// For wrappers, the commands that a rank runs, and a rank before MPI_Init.
[[gnu::constructor]] void install_gate() {
  const int saved_errno = errno;
  if (const char* locator = std::getenv(lease_variable)) lease = map_lease(locator);
  if (lease != nullptr) gate = [] { await_lease(*lease); };
  if (begin_reporting_refusals() || lease != nullptr)
    gate_streams<pass_write_gate, on_stream_failure>();
  errno = saved_errno;
}

long call_behind_gate(Next& next, auto... arguments) {
  pass_write_gate();
  return next(arguments...);
}

long transfer_behind_gate(Next& next, auto... arguments) {
  return report_if_refused(call_behind_gate(next, arguments...));
}

long write_behind_gate(Next& next, long file, long bytes, long size, auto... rest) {
  const long written = transfer_behind_gate(next, file, bytes, size, rest...);
  if (written >= 0 && written < std::min(size, write_size_max))
    report_if_regular(static_cast<int>(file));
  return written;
}

}  // namespace

void pass_write_gate() {
  if (const Gate wait = gate.load(std::memory_order_acquire)) wait();
}

#define TOCSIN_GATED(name) TOCSIN_STAND_IN(name, call_behind_gate)

TOCSIN_STAND_IN(write, write_behind_gate)
TOCSIN_STAND_IN(writev, transfer_behind_gate)
TOCSIN_STAND_IN(pwrite, write_behind_gate)
TOCSIN_STAND_IN(pwrite64, write_behind_gate)
TOCSIN_STAND_IN(pwritev, transfer_behind_gate)
TOCSIN_STAND_IN(pwritev64, transfer_behind_gate)
TOCSIN_STAND_IN(pwritev2, transfer_behind_gate)
TOCSIN_STAND_IN(pwritev64v2, transfer_behind_gate)
TOCSIN_STAND_IN(sendfile, transfer_behind_gate)
TOCSIN_STAND_IN(sendfile64, transfer_behind_gate)
TOCSIN_STAND_IN(splice, transfer_behind_gate)
TOCSIN_STAND_IN(copy_file_range, transfer_behind_gate)
TOCSIN_GATED(truncate)
TOCSIN_GATED(truncate64)
TOCSIN_GATED(ftruncate)
TOCSIN_GATED(ftruncate64)
TOCSIN_GATED(fallocate)
TOCSIN_GATED(fallocate64)
TOCSIN_GATED(posix_fallocate)
TOCSIN_GATED(posix_fallocate64)
TOCSIN_GATED(unlink)
TOCSIN_GATED(unlinkat)
TOCSIN_GATED(remove)

}  // namespace tocsin::preload

extern "C" [[gnu::visibility("default")]] void tocsin_set_write_gate(void (*wait)()) {
  tocsin::preload::gate = wait;
}
