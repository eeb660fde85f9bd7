#include "board/doorbell.hpp"

#include <sys/eventfd.h>

#include "base/error.hpp"
#include "base/unwatched.hpp"
#include "board/futex.hpp"

namespace tocsin::board {

void Doorbell::sleep_on_futex(Duration limit) {
  board::sleep_on_futex(word_, at_stage(word_, asleep), limit);
}

void Doorbell::request_wake() {
  std::uint32_t word = word_;
  while (stage_of(word) != awake &&
         !word_.compare_exchange_weak(word, at_stage(word, wake_requested))) {
  }
}

bool Doorbell::is_asleep_before(std::uint64_t event_generation) const {
  return stage_of(word_) != awake && generation_seen_ < event_generation;
}

void Doorbell::deliver_wake_on_futex() {
  std::uint32_t word = word_;
  if (stage_of(word) != wake_requested || mode_ != Sleep::on_futex) return;
  wake_futex(word_);
  word_.compare_exchange_strong(word, at_stage(word, awake));
}

bool Doorbell::deliver_wake_on_descriptor() {
  std::uint32_t word = word_;
  return stage_of(word) == wake_requested && mode_ == Sleep::on_descriptor &&
         word_.compare_exchange_strong(word, at_stage(word, awake));
}

void Doorbell::wake(int eventfd) {
  if (mode_.load() == Sleep::on_descriptor) {
    signal_eventfd(eventfd);
  } else {
    wake_futex(word_);
  }
}

int make_eventfd() { return checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd"); }

}  // namespace tocsin::board
