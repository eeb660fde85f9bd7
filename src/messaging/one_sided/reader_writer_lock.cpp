#include "messaging/one_sided/reader_writer_lock.hpp"

#include <bit>

namespace tocsin::messaging::one_sided {

static_assert(std::atomic<Instant>::is_always_lock_free, "processes share it");

void ReaderWriterLock::claim(Instant since) {
  for (Instant seen = claim_; seen != since && !is_claimed_before(seen, since);) {
    if (claim_.compare_exchange_weak(seen, since)) return;
  }
}

void LockRequest::on_refused() {
  const Instant now = Clock::now();
  if (since_ == Instant::max()) since_ = now;
  if (std::bit_width(static_cast<std::uint64_t>((now - since_) / 1ms)) % 2 == 1) {
    is_claiming_ = true;
    for (ReaderWriterLock& lock : locks_) lock.claim(since_);
  } else if (is_claiming_) {
    withdraw_claims();
  }
}

void LockRequest::withdraw_claims() {
  is_claiming_ = false;
  for (ReaderWriterLock& lock : locks_) lock.withdraw_claim(since_);
}

}  // namespace tocsin::messaging::one_sided
