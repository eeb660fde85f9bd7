#include "protocol/leases/roll_caller.hpp"

#include <algorithm>

#include "protocol/membership/messages.hpp"

namespace tocsin::protocol {
namespace {

// As for a proposer, the answers to one burst fit in the socket buffer.
constexpr std::size_t burst_size = 64;
constexpr Duration burst_interval = 1ms;
constexpr Duration round_interval = 250ms;
// A round without applicants only collects them, so the next follows as soon as they have answered.
constexpr Duration collection_time = 20ms;
constexpr Duration resend_interval = 500ms;
// A call must fit in one datagram. The other applicants wait for the next round.
constexpr std::size_t applicants_max = 350;

// The callers are tried in the proposers' order. They begin with the last of the preferred
// proposers, whose paths are kept ready, and which is the least likely to run a ballot as well.
constexpr std::size_t caller_count = 8;
constexpr std::size_t first_caller = paxos::preferred_proposer_count - 1;
// The first caller may be the very node that is missed. Later tries allow for a slow network.
constexpr Duration first_patience = 150ms;
constexpr Duration patience = 1s;

}  // namespace

void RollCaller::on_answer(NodeId from, const RollAnswer& answer) {
  if (round_ && answer.round == round_count_ && answer.has_granted) round_->granted_by.insert(from);
  if (!answer.stamp) return;
  if (answer.round == 0 || answer.round + 1 < round_count_) {
    is_asked_ = true;
  } else {
    applications_[from] = std::max(applications_[from], *answer.stamp);
  }
}

void RollCaller::on_view() {
  is_asked_ |= round_.has_value();
  round_.reset();
  next_step_ = {};
  std::erase_if(applications_, [this](const auto& each) { return !log_.is_member(each.first); });
}

void RollCaller::advance(Instant now, RollOutbox& out) {
  if (round_ && !round_->has_majority && log_.is_majority(round_->granted_by)) {
    round_->has_majority = true;
    for (std::size_t index = 0; const NodeId node : round_->call.applicants)
      out.emplace_back(node, RollResult{round_->stamps[index++]});
  }
  // A round goes on to the last member, who may want to apply.
  if (round_ && round_->next_member == 0 &&
      (round_->has_majority || now >= round_->began + lease_length_)) {
    next_step_ = round_->stamps.empty() ? now + collection_time : round_->began + round_interval;
    round_.reset();
  }
  if (now < next_deadline()) return;
  if (!round_) begin_round(now);
  send_burst(now, out);
}

Instant RollCaller::next_deadline() const {
  return round_ || is_asked_ || !applications_.empty() ? next_step_ : Instant::max();
}

// Each round begins at another node, so that none is always left over.
void RollCaller::begin_round(Instant now) {
  is_asked_ = false;
  round_ = Round{.call = {log_.view(), ++round_count_}, .began = now};
  auto next = applications_.lower_bound(node_at(round_count_ * applicants_max % log_.seat_count()));
  while (!applications_.empty() && round_->stamps.size() < applicants_max) {
    if (next == applications_.end()) next = applications_.begin();
    round_->call.applicants.push_back(next->first);
    round_->stamps.push_back(next->second);
    next = applications_.erase(next);
  }
}

void RollCaller::send_burst(Instant now, RollOutbox& out) {
  const std::vector<NodeId>& members = log_.members();
  std::size_t& next = round_->next_member;
  for (const std::size_t end = std::min(next + burst_size, members.size()); next < end; ++next) {
    if (!round_->granted_by.contains(members[next])) out.emplace_back(members[next], round_->call);
  }
  if (next == members.size()) next = 0;
  next_step_ = now + (next == 0 && !round_->has_majority ? resend_interval : burst_interval);
}

void RollApplicant::on_call(Instant now, Call call) {
  last_call_ = call;
  last_call_at_ = now;
  // Another applicant may have found out already that the first caller does not answer.
  if (callers_.size() == 1 && !has_result_ && !applies_to(call.caller))
    callers_.push_back(call.caller);
}

std::optional<RollApplicant::Call> RollApplicant::advance(Instant now, bool is_needed) {
  if (!is_needed) {
    callers_.clear();
    tries_ = 0;
    has_result_ = false;
  }
  if (!is_needed || (!callers_.empty() && now < next_try_)) return std::nullopt;
  const bool is_first = callers_.empty();
  Call call = last_call_;
  if (!is_first || now > last_call_at_ + patience) {
    const std::vector<NodeId> candidates = log_.preferred_proposers(caller_count);
    call = {candidates[(first_caller + tries_++) % candidates.size()]};
  }
  next_try_ = now + (is_first ? first_patience : patience);
  if (callers_.size() == 2) callers_.erase(callers_.begin());
  callers_.push_back(call.caller);
  return call;
}

bool RollApplicant::on_result(Instant now, NodeId from) {
  if (!applies_to(from)) return false;
  callers_ = {from};
  next_try_ = now + patience;
  return !std::exchange(has_result_, true);
}

bool RollApplicant::applies_to(NodeId caller) const {
  return std::ranges::count(callers_, caller) != 0;
}

std::optional<Instant> RollApplicant::next_deadline() const {
  return callers_.empty() ? std::nullopt : std::optional(next_try_);
}

}  // namespace tocsin::protocol
