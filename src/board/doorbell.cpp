#include "board/doorbell.hpp"

#include <sys/eventfd.h>

#include "base/error.hpp"
#include "board/futex.hpp"

namespace tocsin::board {

void Doorbell::sleep_on_futex(Duration limit) {
  board::sleep_on_futex(word_, at_stage(word_, asleep), limit);
}

void Doorbell::summon() {
  std::uint32_t word = word_;
  while (stage_of(word) != awake && !word_.compare_exchange_weak(word, at_stage(word, summoned))) {
  }
}

bool Doorbell::sleeps_through(std::uint64_t news) const {
  return stage_of(word_) != awake && news_seen_ < news;
}

void Doorbell::serve_summons_on_futex() {
  std::uint32_t word = word_;
  if (stage_of(word) != summoned || way_ != Sleep::on_futex) return;
  wake_futex(word_);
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
    wake_futex(word_);
  }
}

int make_bell() { return checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make a doorbell"); }

void strike_bell(int eventfd) { eventfd_write(eventfd, 1); }

}  // namespace tocsin::board
