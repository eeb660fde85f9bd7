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

#include "store/context.hpp"
#include "store/memory/loan.hpp"

namespace tocsin::store {

class OneCopyTier {
 public:
  // A node that cannot find the room for its copy within `patience` leaves the job.
  OneCopyTier(const ServerContext& context, Keepers& keepers, Duration patience)
      : context_(context), keepers_(keepers), patience_(patience) {}

  // These carry out the requests of the same names. `reserve` throws NoRoom. It counts the
  // `kept_bytes` of still segments as part of the copy.
  [[nodiscard]] Reply reserve(std::uint64_t ticket, const Reserve& request,
                              std::uint64_t kept_bytes);
  [[nodiscard]] Reply borrow(const Borrow& request);
  void publish(Publish request);
  void release(std::uint64_t ticket) { reservations_.erase(ticket); }

  [[nodiscard]] bool has_reserved(std::uint64_t ticket) const {
    return reservations_.contains(ticket);
  }

  // Call it after any change, once the holdings have dropped what is obsolete.
  void advance();

 private:
  struct Reservation {
    std::shared_ptr<Loan> loan;
    std::uint64_t size = 0;
  };

  void copy(const Shard& lent);
  void wait_for_room(const NoRoom& problem);
  void drop(const ShardKey& key);

  const ServerContext& context_;
  Keepers& keepers_;
  Duration patience_;
  std::map<std::uint64_t, Reservation> reservations_;
  std::set<ShardKey> copying_;
  std::set<Version> lost_versions_;  // Since the last that was committed.
  Timer retry_{context_.loop, context_.note_change};
  WaitRegistry::Registration room_wait_;
  Instant room_wanted_since_;
};

}  // namespace tocsin::store
