#include "agent/protect/fallback_choice.hpp"

#include <algorithm>
#include <ranges>

#include "agent/topics.hpp"

namespace tocsin::agent {
namespace {

struct SignalNotice {
  BigEndian stamps_left{};  // So that the latest wins.
  store::Stamp stamp = 0;

  static auto fields(auto& self) { return std::tie(self.stamps_left, self.stamp); }
};

}  // namespace

void FallbackChoice::on_confirmed(store::Stamp stamp, bool was_signalled) {
  newest_ = stamp;
  wanted_.reset();
  if (!was_signalled || !has_checkpoint_folder(context_.settings)) return;
  signalled_ = stamp;
  context_.node.announce({{static_cast<std::uint8_t>(Topic::caught_signal), 0},
                          wire::encode(SignalNotice{big_endian(~stamp), stamp})});
}

void FallbackChoice::on_announced(const protocol::Announcement& announcement) {
  if (const auto notice = wire::decode<SignalNotice>(announcement.payload))
    signalled_ = std::max(signalled_, notice->stamp);
}

void FallbackChoice::on_plan(const protocol::Plan& plan) {
  newest_ = plan.version;
  if (plan.fallback) wanted_ = last_tried_ = plan.fallback;
  if (signalled_ > newest_) signal_answered_ = signalled_;
}

void FallbackChoice::on_ranks_running() {
  if (wanted_ && wanted_->takes_files_back) wanted_.reset();
  if (!has_checkpoint_folder(context_.settings)) return;
  store_.list_kept(lifetime_, [this](std::vector<store::Flush> kept) { kept_ = std::move(kept); });
}

// A bug that every run meets must end the job, so each try goes back further than the last. That
// does not hold once the job has long outlasted the failure for which it went back.
bool FallbackChoice::is_untried(const store::Flush& flush) const {
  return flush.version.stamp < newest_ &&
         (!last_tried_ || flush.version.stamp < last_tried_->version ||
          flush.begun > last_tried_->outlasted_ns);
}

bool FallbackChoice::choose(const FailureAttribution::Explanation& failure) {
  const auto choose_before = [&](store::Stamp limit, bool takes_files_back) {
    for (const store::Flush& flush : kept_ | std::views::reverse) {
      if (flush.version.stamp >= limit || !is_untried(flush)) continue;
      const std::uint64_t now = std::max<std::uint64_t>(wall_clock_ns(), flush.begun);
      wanted_ = {.version = flush.version.stamp,
                 .failed = newest_,
                 .takes_files_back = takes_files_back,
                 .outlasted_ns = now + 2 * (now - flush.begun),
                 .status = failure.status,
                 .explanation = failure.text};
      return true;
    }
    return false;
  };
  return (signalled_ > signal_answered_ && choose_before(signalled_, true)) ||
         choose_before(newest_, false);
}

}  // namespace tocsin::agent
