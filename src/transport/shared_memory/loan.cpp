#include "transport/shared_memory/loan.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <random>

namespace tocsin::transport {

const Lender& Lender::this_process() {
  static Lender self = [] {
    prctl(PR_SET_PTRACER, getppid(), 0, 0, 0);
    std::random_device random;
    // No byte of it is small, so that half of it cannot be taken for a state.
    const std::uint64_t word = std::uint64_t{random()} << 32 | random() | 0x8080808080808080;
    return Lender{getpid(), word, &self.token};
  }();
  return self;
}

void Loan::recall(const std::function<bool()>& reader_is_dead) {
  std::uint64_t expected = open;
  if (state_.compare_exchange_strong(expected, closed)) return;
  while (state_.load() == reading && !reader_is_dead()) sched_yield();
}

Loan::Outcome Loan::collect(const Lender& lender, std::byte* to, std::size_t size) {
  const std::array<iovec, 2> here{{{to, size}, {&state_, sizeof state_}}};
  const std::array<iovec, 2> there{
      {{const_cast<std::byte*>(bytes_), size},
       {const_cast<std::uint64_t*>(lender.token_address), sizeof state_}}};
  std::uint64_t expected = open;
  if (!state_.compare_exchange_strong(expected, reading)) return Outcome::recalled;
  // The parts are copied in order, and none after one that failed.
  process_vm_readv(lender.pid, here.data(), here.size(), there.data(), there.size(), 0);
  return state_.exchange(closed) == lender.token ? Outcome::collected : Outcome::refused;
}

}  // namespace tocsin::transport
