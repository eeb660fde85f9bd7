#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "base/death.hpp"
#include "board/blocked_call.hpp"
#include "board/doorbell.hpp"
#include "board/liveness_lock.hpp"

namespace tocsin::board {

// One process's part of the board. Parts with different writers have cache lines of their own.
class ProcessSlot {
 public:
  alignas(64) Doorbell doorbell;
  // See wakeups.hpp: an event has woken the process, and the agent may have boosted it.
  std::atomic<bool> wakeup_pending;
  std::atomic<bool> priority_boosted;
  // The agent adds one after each write to the channel, so that polling costs no system call.
  alignas(64) std::atomic<std::uint64_t> reply_count;
  LivenessLock liveness_lock;
  alignas(64) BlockedCallRecord wait;  // Since data last moved.
  // Since the call or the run of failed tests began. It names only peers on other nodes, and none
  // if it may be waiting for any.
  BlockedCallRecord network_call;
  // While the process sleeps in an MPI call: when it last got on, by its own clock. Otherwise zero.
  // Unlike `wait`, this is set from the first sleep on.
  std::atomic<Instant> blocked_since;
  // The value of `reply_count` when the process last emptied its channel.
  std::atomic<std::uint64_t> replies_read;
  // See lease_watchdog.hpp. The agent allows that only to a process that it could continue.
  std::atomic<bool> may_stop_itself;
  std::atomic<bool> has_stopped_itself;
  std::atomic<pid_t> supervisor;  // Set once the agent's death would kill the process.
  // Set as MPI_Init returns. Only then can the program choose how it handles errors.
  std::atomic<bool> is_initialized;
  // The process has ended all its sessions, and any MPI_Init. It may yet begin another.
  std::atomic<bool> is_outside_mpi;
  // Set by tocsin_start, if the program has no call of tocsin_restore.
  std::atomic<bool> never_restores;
  // What a wrapped program has done since it called MPI_Finalize. See exit_witness.hpp.
  enum class Ending : std::uint8_t { unwatched, running, executing, exited };
  std::atomic<Ending> ending;
  std::atomic<bool> may_execute;  // The agent's answer to Executing.
  // Counts the sends, receives and accesses to windows and files that the process has begun, and
  // the collectives that it has finished. A process that waits, polls or spins leaves it unchanged.
  alignas(64) std::atomic<std::uint64_t> operations;
  std::atomic<Duration> waited;  // In all, in blocking calls that had nothing to do.

  // Prepares the slot for a new process.
  void reset();

  // Called by the process, under the library's lock, so the additions need not be atomic.
  void count_operation() {
    operations.store(operations.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  void count_wait(Duration time) {
    waited.store(waited.load(std::memory_order_relaxed) + time, std::memory_order_relaxed);
  }
  // Called by the process after each collective.
  void record(CollectiveCount done) {
    count_operation();
    if (counters_[newest_].group.load(std::memory_order_relaxed) != done.group)
      switch_to(done.group);
    counters_[newest_].count.store(done.count, std::memory_order_release);
  }
  // Called by the agent once the process is dead.
  [[nodiscard]] CompletedCollectives completed_collectives() const;

 private:
  struct CollectiveCounter {
    alignas(8) std::atomic<ContextId> group;
    std::atomic<std::uint32_t> count;
    std::uint32_t last_used;  // When it last became the newest.
  };
  static_assert(std::atomic<ContextId>::is_always_lock_free);

  void switch_to(ContextId group);

  alignas(64) std::array<CollectiveCounter, std::tuple_size_v<CompletedCollectives>> counters_;
  std::uint32_t newest_;
};

}  // namespace tocsin::board
