#include "board/doorbell.hpp"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/error.hpp"

namespace tocsin::board {

void Doorbell::sleep_on_futex(Duration limit) {
  const timespec timeout{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s) / 1ns};
  syscall(SYS_futex, &word_, FUTEX_WAIT, at_stage(word_, asleep), &timeout);
}

void Doorbell::summon() {
  std::uint32_t word = word_;
  while (stage_of(word) != awake && !word_.compare_exchange_weak(word, at_stage(word, summoned))) {
  }
}

void Doorbell::summon_unless_seen(std::uint64_t news) {
  if (news_seen_ < news) summon();
}

void Doorbell::serve_summons_on_futex() {
  std::uint32_t word = word_;
  if (stage_of(word) != summoned || way_ != Sleep::on_futex) return;
  syscall(SYS_futex, &word_, FUTEX_WAKE, 1);
  word_.compare_exchange_strong(word, at_stage(word, awake));
}

bool Doorbell::serve_summons_on_descriptor() {
  std::uint32_t word = word_;
  return stage_of(word) == summoned && way_ == Sleep::on_descriptor &&
         word_.compare_exchange_strong(word, at_stage(word, awake));
}

void Doorbell::wake(int eventfd) {
  if (way_.load() == Sleep::on_descriptor) {
    strike_bell(eventfd);
  } else {
    syscall(SYS_futex, &word_, FUTEX_WAKE, 1);
  }
}

int make_bell() { return checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make a doorbell"); }

void strike_bell(int eventfd) { eventfd_write(eventfd, 1); }

}  // namespace tocsin::board
