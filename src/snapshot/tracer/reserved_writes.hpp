// The old bytes under a `write` are saved for the offset that its descriptor has when the call
// stops. Another thread or process may then move that offset, by `lseek` or `read`, which do not
// stop. So where the write could hit bytes that are not saved, its thread is led through these
// calls in its place, with all signals blocked:
//
//   end = lseek(file, size, SEEK_CUR)               Reserves the range, atomically.
//   count = pwrite(file, bytes, size, end - size)   Stops, and is recorded like any other.
//   lseek(file, count - size, SEEK_CUR)             Only if it has fallen short.
//
// image/covered_writes.cpp does the same for the writes that do not stop.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <map>

namespace tocsin::snapshot::files {

class ReservedWrites {
 public:
  // For a trapped write of `size` bytes. If true, the thread has to stop as it returns.
  [[nodiscard]] bool begin(pid_t thread, std::uint64_t size);
  // Then each of its calls has to stop as it returns.
  [[nodiscard]] bool leads(pid_t thread) const { return writes_.contains(thread); }
  // For any trap. True if it is only the way to the last seek.
  [[nodiscard]] bool on_call(pid_t thread) const;

  enum class Next : std::uint8_t {
    goes_on,  // The thread has another call to make.
    returns,  // Its registers are those of the program's call, which has returned.
    stays,    // It has to stay stopped, for a rollback.
  };
  // For a thread that this leads. Throws Error.
  [[nodiscard]] Next on_returned(pid_t thread, long result);
  void forget(pid_t thread) { writes_.erase(thread); }

 private:
  struct Write {
    enum class Stage : std::uint8_t { reserving, writing, giving_back };

    user_regs_struct call;  // The program's.
    long reserved = 0;
    long offset = 0;
    std::uint64_t signal_mask = 0;
    Stage stage = Stage::reserving;

    [[nodiscard]] long written() const;
  };

  std::map<pid_t, Write> writes_;
};

}  // namespace tocsin::snapshot::files
