#include "board/doorbell.hpp"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/error.hpp"

namespace tocsin::board {

void Doorbell::sleep_on_futex(Duration limit) {
  const timespec timeout{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s) / 1ns};
  syscall(SYS_futex, &unrung_, FUTEX_WAIT, 1, &timeout);
}

void Doorbell::wake_if_on_futex() {
  if (way_.load() != Sleep::on_futex) return;
  unrung_.store(0);
  syscall(SYS_futex, &unrung_, FUTEX_WAKE, 1);
}

void Doorbell::wake(int eventfd) {
  if (way_.load() == Sleep::on_descriptor) {
    strike_bell(eventfd);
  } else {
    syscall(SYS_futex, &unrung_, FUTEX_WAKE, 1);
  }
}

int make_bell() { return checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make a doorbell"); }

void strike_bell(int eventfd) { eventfd_write(eventfd, 1); }

}  // namespace tocsin::board
