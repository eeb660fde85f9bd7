// Carries out NodeExchanges in memory that a communicator's ranks on one node share. A rank copies
// its data in once, however many ranks read it, and no rank forwards data for another.
//
// All ranks perform the same exchanges in the same order. An exchange takes one round, or several
// if its parts are long. In a round, a rank that posts writes a slot of one cache line. Short data
// lies in the slot, and longer data in the rank's own circular area. A rank that has done all of
// its reading announces that it has finished the round. A writer may run ahead of the readers,
// until it would overwrite something of a round that some rank has not finished.
//
// Memory ordering. `Slot::round` and `Member::finished` have one writer in each round.
//  - A rank writes its data, and then stores `Slot::round` with release. A reader loads that with
//    acquire before it reads the data. So a rank that is killed leaves a whole post or none.
//  - A rank reads, and then stores `Member::finished` with release. A writer loads every rank's
//    with acquire before it reuses a slot or a part of its area.
//  - A rank that is about to sleep records what it awaits, sets its bit in `Member::sleepers` of
//    the rank that it waits for, and then looks at that rank's word again. That rank stores its
//    word, and then loads `sleepers` and their records. Each has a sequentially consistent fence
//    between its stores and its loads. So either the sleeper sees the word, or the other rank sees
//    the sleeper.
//
// A program that gives the ranks unlike sizes can put them out of step. So each post is stamped
// with its collective's number, signature and first round, and a reader refuses any other stamp.
//
// There is no lock. If a rank dies, the others wait, as for a message, until they learn of the
// death. All later collectives on the communicator then fail, so an interrupted round needs no
// cleanup. The memory is never reused by another communicator, and no rank accesses another's
// buffers. journal/node-memory.md has the figures.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "messaging/collectives/node_exchange.hpp"
#include "messaging/collectives/signature.hpp"
#include "messaging/datatypes/reduction.hpp"
#include "transport/shared_memory/store_policy.hpp"

namespace tocsin::messaging::collectives {

class NodeMemory {
 public:
  // How the node's ranks sleep and wake.
  class Doorbells {
   public:
    // Whether this process has prepared to sleep, so that it may not look again unless it is rung.
    [[nodiscard]] virtual bool is_own_armed() const = 0;
    virtual void ring(int index) = 0;

   protected:
    ~Doorbells() = default;
  };

  enum class Progress : std::uint8_t {
    waiting,
    must_combine,  // It was not allowed to. Call again, as after `waiting`.
    done,
    truncated,  // Done, but the ranks' sizes or stamps did not match, and so the data is wrong.
  };

  // The collective that an exchange belongs to.
  struct Owner {
    std::uint32_t number = 0;
    Signature signature;
  };

  static constexpr int ranks_max = 1024;
  static constexpr std::size_t slot_count = 64;
  static constexpr std::size_t unit_max = 64;  // See NodeExchange.

  [[nodiscard]] static constexpr std::size_t area_size_min(int ranks) {
    return std::bit_ceil(ranks * unit_max * rounds_per_area);
  }
  [[nodiscard]] static constexpr std::size_t bytes_per_rank(std::size_t area_size) {
    return 256 + slot_count * 64 + area_size;
  }

  // Takes the page faults for the slots now. Otherwise all ranks meet each new page at once, and
  // sleep in turn on its lock, for as long as a hundred rounds take.
  static void fault_in_slots(const std::byte* memory, int size, int self);

  // `memory` has `bytes_per_rank` zeroes for each of `size` ranks, of which this is number `self`.
  // `area_size` is a power of two. A larger one takes long parts in fewer rounds.
  NodeMemory(std::byte* memory, std::size_t area_size, int size, int self, Doorbells& doorbells);

  // Makes the current or next exchange end as `truncated`, here and at the ranks that read from
  // here.
  void spoil_exchange() { is_truncated_ = true; }
  // Does as much of the exchange as it can. While the result is `waiting`, call it again with the
  // same arguments.
  [[nodiscard]] Progress advance(const NodeExchange& exchange, const Reduction& reduction,
                                 Owner owner, bool may_combine = true);

 private:
  struct Member;
  struct Slot;

  static constexpr std::size_t rounds_per_area = 4;  // An area holds at least this many posts.

  [[nodiscard]] Member& member(int index) const;
  [[nodiscard]] Slot& slot(int index, std::uint64_t round) const;
  [[nodiscard]] std::byte* area(int index) const;
  [[nodiscard]] std::size_t stride_for(const NodeExchange& exchange, std::size_t left) const;

  [[nodiscard]] Progress combine_once(const NodeExchange& exchange, const Reduction& reduction,
                                      bool may_combine);
  // These return false if they have to wait.
  [[nodiscard]] bool post(const NodeExchange& exchange);
  [[nodiscard]] bool await_room(std::uint64_t end);
  [[nodiscard]] bool await_sources(const NodeExchange& exchange);
  [[nodiscard]] bool await_post(int index);
  template <typename Condition>
  [[nodiscard]] bool await(int index, std::uint64_t event, Condition condition);

  void copy_parts(const NodeExchange& exchange) const;
  void combine_parts(const NodeExchange& exchange, const Reduction& reduction, Buffer whole);
  void finish_round();
  void wake_sleepers_of(int index, std::uint64_t event);

  std::byte* memory_;
  std::size_t area_size_;
  int size_;
  int self_;
  Doorbells& doorbells_;

  std::uint64_t round_ = 1;
  std::uint64_t finished_by_all_ = 0;  // When this rank last looked.
  std::uint64_t position_ = 0;         // In this rank's area, before wrapping.
  std::size_t area_allocated_ = 0;     // The bytes at its start that have their pages.
  // The value of `position_` at the start of each recent round.
  std::array<std::uint64_t, slot_count> round_starts_{};
  transport::StorePolicy store_policy_;

  // The state of the exchange in progress.
  std::uint32_t collective_ = 0;
  std::uint32_t first_round_ = 1;  // Of that collective.
  std::uint32_t stamp_ = 0;        // What this rank's posts carry, and those that it reads must.
  std::size_t offset_ = 0;         // The bytes of each part that earlier rounds have moved.
  bool has_posted_ = false;
  bool has_arrived_ = false;  // In `combine_once`.
  bool is_last_to_arrive_ = false;
  int sources_ready_ = 0;
  std::vector<ByteView> parts_;  // What this rank reads from each source in this round.
  bool is_truncated_ = false;
  std::optional<int> sleeps_on_;  // The rank in whose `sleepers` this one last set its bit.

  // For each rank, how many subtrees of the PairwiseOrder end with it, its own leaf aside.
  std::vector<std::uint8_t> subtrees_ending_;
  std::vector<std::byte> partial_results_;
};

}  // namespace tocsin::messaging::collectives
