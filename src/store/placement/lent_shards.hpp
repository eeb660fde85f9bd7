// Keeps process images in the memory of a node that has room for only one version of them.
//
// The old version must stay whole until the new one is confirmed. So until then the parked ranks
// hold the new one, and the store reads it from them (loan.hpp). This is the self-checkpointing of
// Tang et al. (PPoPP 2017), with keepers added so that the kill of a rank loses nothing.
//
//   Step      The node's copy holds   The ranks hold   There is parity of   A rollback restores
//   publish   the old version         the new          the old              the old
//   encode    the old                 the new          both                 the old
//   commit    the old                 the new          both                 the new
//   confirm   a mix, for a while      the new          the new              the new
//   resume    the new                 anything         the new              the new
//
// The commit protocol is that of any other version (journal/one-copy.md).
#pragma once

#include <map>
#include <set>

#include "store/disk/flusher.hpp"
#include "store/memory/loan.hpp"

namespace tocsin::store {

class LentShards {
 public:
  // A node that cannot find the room for its copy within `patience` leaves the job.
  LentShards(const ServerContext& context, Flusher& flusher, Duration patience)
      : context_(context), flusher_(flusher), patience_(patience) {}

  // False if this host has turned out not to allow loans, or the last ones were lost.
  [[nodiscard]] bool is_reliable() const;
  // As NodeRoom::loan_rate.
  [[nodiscard]] double rate() const { return timed_count_ >= 3 ? rate_max_ : 0; }
  // How long the last loan has waited for its parity.
  [[nodiscard]] Duration last_hold() const { return last_hold_; }
  // The next version's lent shards may together be so much larger than their reservations.
  void allow(std::uint64_t growth) { slack_ = static_cast<std::int64_t>(growth); }
  // These carry out the requests of the same names.
  [[nodiscard]] Reply reserve(std::uint64_t ticket, std::uint64_t size);
  [[nodiscard]] Reply borrow(const Borrow& request);
  void publish(Publish request);
  void release(std::uint64_t ticket) { reservations_.erase(ticket); }

  [[nodiscard]] bool has_reserved(std::uint64_t ticket) const {
    return reservations_.contains(ticket);
  }

  // A keeper may still hold the memory of a rank that has been killed.
  [[nodiscard]] bool is_any_memory_lent() const {
    return !keepers_.are_all_gone() || !context_.holdings.lent_shards().empty();
  }

  // Call it after any change, once the holdings have dropped what is obsolete.
  void advance();

 private:
  struct Reservation {
    std::shared_ptr<Loan> loan;
    std::uint64_t size = 0;
    bool was_reliable = false;
    bool is_borrowed = false;
  };

  void copy_all(std::vector<Shard> lent);
  void copy(Shard lent);
  void wait_for_room(const NoRoom& problem);
  void drop(const ShardKey& key);

  const ServerContext& context_;
  Flusher& flusher_;
  Duration patience_;
  Keepers keepers_{context_.loop, context_.note_change};
  bool is_forbidden_ = false;
  std::int64_t slack_ = 0;
  Instant published_at_;  // Of the last lent shard.
  Duration last_hold_{};
  double rate_max_ = 0;
  std::uint64_t timed_count_ = 0;
  std::map<std::uint64_t, Reservation> reservations_;
  std::set<ShardKey> copying_;
  std::set<Version> lost_versions_;  // Since the last that was committed.
  Timer retry_{context_.loop, context_.note_change};
  WaitRegistry::Registration room_wait_;
  Instant room_wanted_since_;
};

}  // namespace tocsin::store
