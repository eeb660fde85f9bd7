#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <string>

#include "base/death.hpp"
#include "base/descriptor.hpp"
#include "base/mapping.hpp"
#include "base/time.hpp"
#include "board/deferred_requests.hpp"
#include "board/process_slot.hpp"

namespace tocsin::board {

// An entry in the board's append-only log of failures.
struct FailureRecord {
  // Every process of `death.process.node` is dead, and their collective counts are unknown.
  bool whole_node = false;
  // No failure: a spawned process has disconnected, and has finished MPI_Finalize before the rest.
  bool has_departed = false;
  // If a process's collective counts are invalidated, it is logged again without them.
  Death death;
};

// Used by wakeups.cpp alone.
struct WakeupState {
  // The first slot that no waking process has claimed.
  alignas(64) std::atomic<std::uint32_t> next_to_wake;
  alignas(64) std::atomic<std::int32_t> pending_count;  // Woken processes yet to acknowledge.
};

// The memory that an agent shares with the processes of one attempt: revoked groups, failed
// processes, and a slot for each process. It is a memfd, so it cannot be left behind. It has no
// lock: each change takes effect by one atomic store, so a process may be killed at any instruction
// without corrupting it.
class Board {
 public:
  static constexpr std::uint32_t slot_count = 1 << 16;
  static constexpr std::uint32_t slot_of(ProcessId process) { return process.serial % slot_count; }

  // The agent makes the board; a process maps it from the descriptors that it is sent.
  [[nodiscard]] static Board create(std::size_t node_count, std::size_t ranks_per_node = 0);
  Board(Descriptor memory, Descriptor broadcast);

  // Maps another board of the same size at this one's address, so references into it stay valid.
  void replace(Descriptor memory, Descriptor broadcast);

  [[nodiscard]] std::span<const std::byte> memory() const { return mapping_.bytes(); }
  [[nodiscard]] int memory_descriptor() const { return memory_.get(); }
  // An eventfd that is signaled for events. A process in epoll waits on it and on its own
  // doorbell's.
  [[nodiscard]] int broadcast_descriptor() const { return broadcast_.get(); }

  // Changes with each event (a revoke or a failure), so that a waiting process polls one word.
  [[nodiscard]] std::uint64_t event_generation() const {
    return shared_->event_generation.load(std::memory_order_acquire);
  }
  [[nodiscard]] bool is_revoked(ContextId group) const;
  [[nodiscard]] std::span<const FailureRecord> failures() const;

  // Posting wakes nobody, so that a batch of events costs one `wakeups::wake_all`.
  void post_revoke(ContextId group);
  void post_failure(const FailureRecord& failure);  // The agent alone calls this.
  // How many nodes have joined the running job. Their ids follow those of its founders.
  [[nodiscard]] std::uint32_t newcomer_count() const { return shared_->newcomer_count; }
  void set_newcomer_count(std::uint32_t count) { shared_->newcomer_count = count; }
  [[nodiscard]] WakeupState& wakeup_state() { return shared_->wakeup_state; }

  // Until this time, the agent guarantees that the node has not been evicted.
  [[nodiscard]] Instant lease() const { return shared_->lease.load(std::memory_order_relaxed); }
  void set_lease(Instant until) { shared_->lease.store(until, std::memory_order_relaxed); }
  // Returns once the lease is valid. A signal handler may call it.
  void await_lease() const;
  // The entry of the environment by which the agent's descendants find the lease.
  [[nodiscard]] std::string lease_entry() const;

  // Until this time, processes must send nothing to other nodes: the agents are testing a port.
  [[nodiscard]] Instant traffic_held_until() const {
    return shared_->traffic_held_until.load(std::memory_order_relaxed);
  }
  void hold_traffic(Instant until) {
    shared_->traffic_held_until.store(until, std::memory_order_relaxed);
  }

  // What the processes have sent to other nodes or received, since the agent last took the count.
  void add_bytes_moved(std::uint64_t bytes) {
    if (bytes > 0) shared_->bytes_moved.fetch_add(bytes, std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t take_bytes_moved() {
    return shared_->bytes_moved.exchange(0, std::memory_order_relaxed);
  }

  // Whether the job has more processes on this machine than cores, which makes spinning harmful.
  [[nodiscard]] bool oversubscribed() const {
    return shared_->oversubscribed.load(std::memory_order_relaxed);
  }
  void set_oversubscribed(bool oversubscribed) {
    shared_->oversubscribed.store(oversubscribed, std::memory_order_relaxed);
  }

  [[nodiscard]] ProcessSlot& slot(std::uint32_t index) const { return shared_->slots[index]; }
  // Null beyond the first few hundred slots. Room for all would take 260 MiB of address space.
  [[nodiscard]] DeferredRequests* deferred_requests(const ProcessSlot& of) const {
    const auto index = static_cast<std::size_t>(&of - shared_->slots.data());
    return index < shared_->deferred_requests.size() ? &shared_->deferred_requests[index] : nullptr;
  }
  [[nodiscard]] bool has_deferred_requests() const;
  // The agent resets a slot for each new process. A slot stays open after its process has ended.
  ProcessSlot& open_slot(std::uint32_t index);
  [[nodiscard]] std::span<ProcessSlot> opened_slots() {
    return {shared_->slots.data(), shared_->slots_opened};
  }

 private:
  // The memory is sparse: only the pages that are used exist. `revoked_epochs_` follows this.
  struct Layout {
    std::uint64_t version;
    std::atomic<Instant> lease;
    std::atomic<std::uint64_t> event_generation;
    std::atomic<std::uint32_t> failure_count;
    std::atomic<std::uint32_t> slots_opened;
    std::atomic<std::uint32_t> newcomer_count;
    std::atomic<bool> oversubscribed;
    std::atomic<Instant> traffic_held_until;
    std::atomic<ContextId> last_revoke;
    alignas(64) std::atomic<std::uint64_t> bytes_moved;
    WakeupState wakeup_state;
    std::array<ProcessSlot, slot_count> slots;
    std::array<DeferredRequests, 512> deferred_requests;
    std::array<FailureRecord, 1 << 20> failures;
  };

  Descriptor memory_;
  Descriptor broadcast_;
  Mapping mapping_;
  Layout* shared_ = nullptr;
  std::span<std::atomic<std::uint32_t>> revoked_epochs_;  // By context id.
};

}  // namespace tocsin::board
