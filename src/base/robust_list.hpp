// Each thread lists the robust mutexes that it holds. When it ends, the kernel marks those whose
// lock word has its id as abandoned. See set_robust_list(2).
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstddef>
#include <cstdint>

namespace tocsin {

// Calls `visit(address)` for the lock word of each mutex on the list at `head`, which may be zero.
// `read_word(address)` gives eight bytes of the thread's memory, or zero if they are not mapped.
void for_each_robust_lock(std::uint64_t head, const auto& read_word, const auto& visit) {
  if (head == 0) return;
  // The lowest bit of a link marks a mutex that inherits priority.
  const auto follow = [&](std::uint64_t link) { return read_word(link) & ~std::uint64_t{1}; };
  const std::uint64_t offset = read_word(head + offsetof(robust_list_head, futex_offset));
  std::uint64_t entry = follow(head);
  for (int count = 0; entry != head && entry != 0 && count < ROBUST_LIST_LIMIT; ++count) {
    const std::uint64_t next = follow(entry);  // A new owner overwrites the link.
    visit(entry + offset);
    entry = next;
  }
}

// The same for the calling thread, with a reference to each word.
void for_each_own_robust_lock(const auto& visit) {
  std::uint64_t head = 0;
  std::size_t size = 0;
  ::syscall(SYS_get_robust_list, 0, &head, &size);
  // The program may have unmapped a mutex that it holds. The kernel reads this call's set before it
  // finds that the request is invalid.
  const auto can_read = [](std::uint64_t address) {
    return ::syscall(SYS_rt_sigprocmask, -1, address, nullptr, sizeof address) == 0 ||
           errno != EFAULT;
  };
  const auto read_word = [&](std::uint64_t address) {
    return can_read(address) ? *reinterpret_cast<const std::uint64_t*>(address) : 0;
  };
  for_each_robust_lock(head, read_word, [&](std::uint64_t address) {
    if (can_read(address)) visit(*reinterpret_cast<std::atomic<std::uint32_t>*>(address));
  });
}

}  // namespace tocsin
