#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "base/death.hpp"
#include "base/descriptor.hpp"
#include "base/mapping.hpp"
#include "base/time.hpp"
#include "board/seat.hpp"

namespace tocsin::board {

// An entry in the board's log of losses.
struct Loss {
  // Every process of `death.process.node` is dead, and there are no last words.
  bool whole_node = false;
  // A process is logged a second time, without last words, if those are withdrawn.
  Death death;
};

// The memory that an agent shares with the processes of one attempt: what is revoked, who is dead,
// and a seat for each. It has no name, so it cannot be left behind, and no lock: a change takes
// effect by one atomic store, so a process killed at any instruction leaves it whole.
class Board {
 public:
  static constexpr std::uint32_t seat_count = 1 << 16;
  static constexpr std::uint32_t seat_of(ProcessId process) { return process.serial % seat_count; }

  // The agent makes the board; a process maps it from the descriptors that it is sent.
  [[nodiscard]] static Board create(std::size_t node_count);
  Board(Descriptor memory, Descriptor bell);

  [[nodiscard]] int memory_descriptor() const { return memory_.get(); }
  // Struck for all news. A process that sleeps in epoll waits on it as well as on its doorbell.
  [[nodiscard]] int bell_descriptor() const { return bell_.get(); }

  // Changes whenever a revoke or a loss is posted, so that a waiting process watches one word.
  [[nodiscard]] std::uint64_t news() const { return header_->news.load(std::memory_order_acquire); }
  [[nodiscard]] bool is_revoked(GroupKey group) const;
  [[nodiscard]] std::span<const Loss> losses() const;

  // Posting wakes nobody, so that a batch of news costs one `wake_all`.
  void post_revoke(GroupKey group);
  void post_loss(const Loss& loss);  // The agent alone calls this.
  // Wakes those who sleep with news unread, and any other whose doorbell has a summons.
  void wake_all();
  // Called by a process that news has woken. Each wake-up costs the waker some microseconds, which
  // on a large node would add up to most of the time from a crash to the last rank.
  void help_to_wake();
  // Has whoever wakes next go through the seats, for the summonses issued so far.
  void ask_for_help() { header_->next_to_wake = 0; }
  [[nodiscard]] Risers& risers() { return header_->risers; }

  // Until when the agent vouches that the node has not been evicted.
  [[nodiscard]] Instant lease() const { return header_->lease.load(std::memory_order_relaxed); }
  void set_lease(Instant until) { header_->lease.store(until, std::memory_order_relaxed); }

  // Whether the job has more processes on this machine than cores, which makes spinning harmful.
  [[nodiscard]] bool crowded() const { return header_->crowded.load(std::memory_order_relaxed); }
  void set_crowded(bool crowded) { header_->crowded.store(crowded, std::memory_order_relaxed); }

  [[nodiscard]] Seat& seat(std::uint32_t index) const { return seats_[index]; }
  // The agent readies a seat for each new process. `wake_all` visits all that were ever opened.
  Seat& open_seat(std::uint32_t index);

 private:
  struct Header {
    std::uint64_t version;
    std::atomic<std::uint64_t> news;
    std::atomic<std::uint32_t> loss_count;
    std::atomic<std::uint32_t> seats_opened;
    std::atomic<bool> crowded;
    std::atomic<Instant> lease;
    std::atomic<GroupKey> last_revoke;
    alignas(64) std::atomic<std::uint32_t> next_to_wake;
    alignas(64) Risers risers;
  };

  Descriptor memory_;
  Descriptor bell_;
  Mapping mapping_;
  Header* header_ = nullptr;
  Seat* seats_ = nullptr;
  Loss* losses_ = nullptr;
  std::span<std::atomic<std::uint32_t>> revoked_epochs_;  // By group id.
};

}  // namespace tocsin::board
