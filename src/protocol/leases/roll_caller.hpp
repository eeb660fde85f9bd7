#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/leases/messages.hpp"
#include "protocol/membership/view_log.hpp"

namespace tocsin::protocol {

using RollOutbox = std::vector<std::pair<NodeId, RollMessage>>;

// Gets leases from a majority of the job, for the nodes that miss a neighbor's grant (lease.hpp).
// One round serves all those applicants, so a member answers one datagram however many they are.
// Nothing is sent while there is no applicant.
//
//   applicant                   caller                            every member
//   RollAnswer of round 0  ──►  RollCall 1, with no applicants    ──►  answers
//   RollAnswer with stamp  ──►  RollCall 2, which names it        ──►  grants, and answers
//                          ◄──  RollResult, once a majority has granted
//
// An application counts only in answer to a recent round. Otherwise a node that can send but not
// receive would keep getting grants, and they would delay its eviction.
class RollCaller {
 public:
  RollCaller(const ViewLog& log, Duration lease_length) : log_(log), lease_length_(lease_length) {}

  void on_answer(NodeId from, const RollAnswer& answer);
  void on_view();

  void advance(Instant now, RollOutbox& out);
  [[nodiscard]] Instant next_deadline() const;

 private:
  struct Round {
    RollCall call;
    std::vector<std::uint64_t> stamps;  // One for each of `call.applicants`.
    Instant began;
    std::set<NodeId> granted_by;
    bool has_majority = false;
    std::size_t next_member = 0;
  };

  void begin_round(Instant now);
  void send_burst(Instant now, RollOutbox& out);

  const ViewLog& log_;
  Duration lease_length_;
  bool is_asked_ = false;
  std::map<NodeId, std::uint64_t> applications_;  // The stamps for the next round.
  std::uint32_t round_count_ = 0;
  std::optional<Round> round_;
  Instant next_step_;  // The next burst of this round, or else the next round.
};

// Chooses the callers to which this node applies. It prefers one that is calling already, and all
// nodes try the others in the same order. So there is usually one, and never more than a few.
class RollApplicant {
 public:
  explicit RollApplicant(const ViewLog& log) : log_(log) {}

  struct Call {
    NodeId caller{};
    std::uint32_t round = 0;  // The last that this node has heard, or 0.
  };

  void on_call(Instant now, Call call);
  // Returns where this node must apply now, if anywhere.
  [[nodiscard]] std::optional<Call> advance(Instant now, bool is_needed);
  // True for the first result since the need began.
  [[nodiscard]] bool on_result(Instant now, NodeId from);
  [[nodiscard]] bool applies_to(NodeId caller) const;
  // Empty while this node needs no roll call.
  [[nodiscard]] std::optional<Instant> next_deadline() const;

 private:
  const ViewLog& log_;
  std::size_t tries_ = 0;
  std::vector<NodeId> callers_;  // The last one or two that were tried.
  Instant next_try_;
  bool has_result_ = false;
  Call last_call_;
  Instant last_call_at_;
};

}  // namespace tocsin::protocol
