#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"
#include "protocol/membership/view_log.hpp"

namespace tocsin::protocol {

// From a machine that has no seat yet, to any member. Repeating it does no harm. The agent drops
// one that is old (agent/bootstrap/joining.cpp).
struct JoinRequest {
  SeatClaim claim;
  JobId job{};                   // Zero until a reply has named the job.
  std::uint64_t log_offset = 0;  // How many bytes of the encoded view log the machine has.
  bool has_caught_up = false;    // A member acts on the claim only if this is set.

  static auto fields(auto& self) {
    return std::tie(self.claim, self.job, self.log_offset, self.has_caught_up);
  }
};

// The next bytes of the member's view log, whose changes are encoded one after another.
struct JoinReply {
  std::uint64_t nonce = 0;  // Of the claim.
  JobId job{};
  std::uint64_t log_offset = 0;
  std::uint64_t log_size = 0;
  Bytes log_part;

  static auto fields(auto& self) {
    return std::tie(self.nonce, self.job, self.log_offset, self.log_size, self.log_part);
  }
};

[[nodiscard]] JoinReply reply_to(const JoinRequest& request, JobId job, const ViewLog& log);

// A machine's side of joining a running job. It first copies the job's committed view log, from any
// members. Then it claims a seat, and goes on copying until it finds its own nonce in an admission.
// The members decide that change among themselves, so the machine casts no vote before it is in the
// log, and two machines cannot get one seat. models/admission.pml checks these rules.
class Applicant {
 public:
  // How often to send `request()`, besides whenever `on_reply` returns true.
  static constexpr Duration request_interval = 50ms;

  Applicant(std::size_t founder_count, SeatClaim claim)
      : log_(founder_count), request_{.claim = std::move(claim)} {}

  [[nodiscard]] const JoinRequest& request() const { return request_; }
  // Takes an authenticated reply. True if that has changed the request.
  bool on_reply(const JoinReply& reply);

  [[nodiscard]] JobId job() const { return request_.job; }
  // Once there is a seat, the log ends with the change that gave it.
  [[nodiscard]] std::optional<NodeId> seat() const { return seat_; }
  [[nodiscard]] const ViewLog& log() const { return log_; }

 private:
  void append_received_changes();

  ViewLog log_;
  JoinRequest request_;
  Bytes undecoded_;  // A reply may end in the middle of a change.
  std::optional<NodeId> seat_;
};

}  // namespace tocsin::protocol
