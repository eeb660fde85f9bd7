#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "base/time.hpp"
#include "messaging/one_sided/window.hpp"

namespace tocsin::messaging::one_sided {

// A lock that nobody sleeps on. It may be in shared memory, where zeros mean that it is free.
//
// Only the holder releases a lock. A dead process's lock stays held, so other ranks wait until they
// learn of the death, and never see half-written data. File locks would not work: the kernel
// releases them before the agent has reported the death.
class alignas(64) ReaderWriterLock {
 public:
  void unlock(LockMode mode) {
    if (mode == LockMode::shared) {
      holders_.fetch_sub(1, std::memory_order_release);
    } else {
      holders_.store(0, std::memory_order_release);
    }
  }

 private:
  friend class LockRequest;

  static constexpr std::int32_t held_exclusively = -1;
  static constexpr Instant unclaimed{};

  // `since` is when the request was first refused. A claim by an older one keeps it out.
  [[nodiscard]] bool try_lock(LockMode mode, Instant since) {
    if (is_claimed_before(claim_, since)) return false;
    const bool shared = mode == LockMode::shared;
    for (std::int32_t seen = holders_; shared ? seen != held_exclusively : seen == 0;) {
      if (holders_.compare_exchange_weak(seen, shared ? seen + 1 : held_exclusively)) return true;
    }
    return false;
  }
  [[nodiscard]] static bool is_claimed_before(Instant claim, Instant since) {
    return claim != unclaimed && claim < since;
  }
  void claim(Instant since);
  void withdraw_claim(Instant since) { claim_.compare_exchange_strong(since, unclaimed); }

  std::atomic<std::int32_t> holders_ = 0;  // The number of readers, or `held_exclusively`.
  std::atomic<Instant> claim_ = unclaimed;
};

// One wait for some locks, which are taken all together or not at all. So it cannot deadlock with a
// process that takes them one by one.
//
// A request that has waited a millisecond claims its locks, and none that is younger gets them
// first, as in the starvation mode of Go's mutex. But a reader may hold a lock until another reader
// has had it too, and a waiting writer must not deadlock those two. So a claim stands only from 1
// to 2 ms into the wait, from 4 to 8, and so on. Some such span outlasts the holders, if they ever
// go.
class LockRequest {
 public:
  LockRequest(std::span<ReaderWriterLock> locks, LockMode mode) : locks_(locks), mode_(mode) {}
  LockRequest(const LockRequest&) = delete;
  LockRequest& operator=(const LockRequest&) = delete;
  ~LockRequest() {
    if (is_claiming_) withdraw_claims();
  }

  // Call it until it succeeds, and then destroy the request.
  [[nodiscard]] bool try_lock() {
    std::size_t taken = 0;
    while (taken < locks_.size() && locks_[taken].try_lock(mode_, since_)) ++taken;
    if (taken == locks_.size()) return true;
    for (ReaderWriterLock& lock : locks_.first(taken)) lock.unlock(mode_);
    on_refused();
    return false;
  }

 private:
  void on_refused();
  void withdraw_claims();

  std::span<ReaderWriterLock> locks_;
  LockMode mode_;
  Instant since_ = Instant::max();  // When it was first refused.
  bool is_claiming_ = false;
};

}  // namespace tocsin::messaging::one_sided
