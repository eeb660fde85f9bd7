#include "agent/job/hand_over.hpp"

#include <algorithm>

#include "agent/topics.hpp"

namespace tocsin::agent {
namespace {

// Signals that were sent together arrive within this time, and their nodes leave as one wave.
constexpr Duration gathering_time = 200ms;
constexpr Duration poll_interval = 20ms;
constexpr Duration retry_interval = 10s;
// How long the store may stand still: before the hand-over, and in the flush that follows it.
constexpr Duration stall_patience = 30s;
constexpr Duration disk_patience = 10s;

}  // namespace

bool HandOver::may_leave() {
  const Instant now = Clock::now();
  if (!began_) {
    began_ = now;
    next_try_ = now + gathering_time;
    given_notice_.insert(context_.settings.self);
    context_.node.announce(
        {{static_cast<std::uint8_t>(Topic::notice), index_of(context_.settings.self)}, {}});
    wait_ = context_.waits.add_indirect(
        WaitKind::link,
        "the other nodes to take over its part of the checkpoint, before it leaves");
  }
  std::erase_if(given_notice_, [this](NodeId node) { return context_.node.is_evicted(node); });
  const std::vector<NodeId> wave(given_notice_.begin(), given_notice_.end());
  const store::Confirmed confirmed = store_.confirmed();
  if ((!confirmed.committed && !confirmed.published) || wave.size() == context_.live_count() ||
      store_.has_lost_version()) {
    ask_to_leave(0);
    return true;
  }

  if (!poll_.running()) {
    poll_.start(poll_interval);
    store_.get_status(lifetime_, [this](const store::Watermarks& status) { status_ = status; });
  }
  if (now < next_try_) return false;
  ask_to_leave(wave.size());
  const bool is_overdue = now - *began_ > context_.settings.outage_timeout;
  if (is_named_in(status_.held_back)) {
    ask_to_leave(0);
    next_try_ = now + retry_interval;
    return is_overdue || !server_.server().would_lose_version(wave);
  }
  const Duration idle = now - std::max(asked_, confirmed.pace.last_progress());
  return is_named_in(status_.released) ||
         idle > (is_named_in(status_.handed_over) ? disk_patience : stall_patience);
}

void HandOver::on_announced(const protocol::Announcement& announcement) {
  given_notice_.insert(node_at(announcement.key.subject));
}

void HandOver::ask_to_leave(std::size_t wave_size) {
  if (!request_.set_wave_size(wave_size)) return;
  asked_ = Clock::now();
  store_.ask_to_leave(request_);
}

bool HandOver::is_named_in(const checkpoints::HandOverAnswer& answer) const {
  return answer.names({context_.settings.self, request_.ticket});
}

}  // namespace tocsin::agent
