// Bytes that the reader of a ring copies straight out of the writer's memory.
//
// The writer must be able to take its buffer back at any time, and know that nobody reads it again.
// One word decides: the reader may read only after it has changed `open` to `reading`, and the
// writer recalls by changing `open` to `closed`. A writer that finds `reading` waits for the end
// of that one system call. It is the kernel that ends the wait, by copying the writer's token over
// the word as the call's last step, so a reader that is stopped on its way out holds up nobody.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>

namespace tocsin::transport {

// Whose memory the loans of a ring are in.
struct Lender {
  pid_t pid;
  // A random word, which shows that `pid` still means this process, in the reader's namespace too.
  std::uint64_t token;
  const std::uint64_t* token_address;

  // Also lets the other children of its parent read it, where the system forbids that by default.
  [[nodiscard]] static const Lender& this_process();
};

// Lies in shared memory.
class Loan {
 public:
  enum class Outcome { collected, recalled, refused };

  void offer(const std::byte* bytes) {
    bytes_ = bytes;
    state_.store(open, std::memory_order_relaxed);
  }
  // Once this returns, the bytes are not read again.
  void recall(const std::function<bool()>& reader_is_dead);

  // It is refused if the lender is gone, or the system does not allow it.
  [[nodiscard]] Outcome collect(const Lender& lender, std::byte* to, std::size_t size);

 private:
  static constexpr std::uint64_t open = 0;
  static constexpr std::uint64_t reading = 1;
  static constexpr std::uint64_t closed = 2;

  const std::byte* bytes_;
  std::atomic<std::uint64_t> state_;
};

}  // namespace tocsin::transport
