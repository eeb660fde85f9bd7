#include "protocol/checkpoints/round.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace tocsin::checkpoints {
namespace {

// Each try pauses the whole job. So after an obstacle, tries become both rarer and more patient.
constexpr Duration retry_delay_min = 20ms;
constexpr Duration retry_delay_max = 2s;
constexpr Duration parity_wait_max = 10min;

// The flags of the votes. Each holds for the job if it holds on every host.
constexpr std::uint64_t has_room = 1 << 0;
constexpr std::uint64_t is_blocked = 1 << 1;
constexpr std::uint64_t is_standing_still = 1 << 2;
constexpr std::uint64_t has_parked = 1 << 3;
constexpr std::uint64_t has_saved = 1 << 4;
constexpr std::uint64_t has_copied = 1 << 5;
constexpr std::uint64_t knows_why_to_halt = 1 << 6;
constexpr std::uint64_t knows_of_stop = 1 << 7;
constexpr std::uint64_t knows_of_termination = 1 << 8;

bool holds(const Round::Agreed& agreed, std::uint64_t flag) { return (agreed.flags & flag) != 0; }

}  // namespace

using Effects = Round::Effects;

bool Round::Agreed::are_all_blocked() const { return holds(*this, is_blocked); }
bool Round::Agreed::have_all_saved() const { return holds(*this, has_saved); }

void Round::begin() {
  TOCSIN_ASSERT(step_ <= Step::reserving);
  step_ = Step::reserving;
}

Effects Round::on_reserved(const Readiness& readiness) {
  return vote(Step::agreeing_ready, (readiness.has_room ? has_room : 0) |
                                        (readiness.is_blocked ? is_blocked : 0) |
                                        (readiness.is_standing_still ? is_standing_still : 0));
}

Effects Round::on_parked(bool is_parked) {
  return vote(Step::agreeing_parked, is_parked ? has_parked : 0);
}

Effects Round::on_saved(bool is_saved, bool is_lent, const Demanded& demanded) {
  // After a refusal, the turn may have passed to hosts that were not saved as leavers.
  halt_ = {.precedes_departure = halt_.precedes_departure && halt_.refusals == demanded.refusals,
           .refusals = demanded.refusals,
           .stop_refusals = demanded.stop_refusals};
  parked_since_ = stamp_;
  const bool halts = demanded.halts && (halt_.precedes_departure || demanded.is_stopping);
  return vote(Step::agreeing_saved, (is_saved ? has_saved : 0) | (is_lent ? 0 : has_copied) |
                                        (halts ? knows_why_to_halt : 0) |
                                        (demanded.is_stopping ? knows_of_stop : 0) |
                                        (demanded.is_terminating ? knows_of_termination : 0));
}

// Each agreement comes right after its own step.
Effects Round::vote(Step next, std::uint64_t flags) {
  TOCSIN_ASSERT(static_cast<int>(next) == static_cast<int>(step_) + 1);
  step_ = next;
  return {.task = Task::vote, .flags = flags};
}

Effects Round::on_decided(const Agreed& agreed, const Demanded& demanded) {
  if (agreed.lacks_ranks) return {};  // A rollback is about to follow.
  ++sequence_;
  if (step_ == Step::agreeing_ready) return on_all_ready(agreed);
  if (step_ == Step::agreeing_parked) return on_parking_decided(agreed, demanded);
  if (step_ == Step::agreeing_saved) return on_saving_decided(agreed);
  TOCSIN_ASSERT(step_ == Step::agreeing_copied);
  return holds(agreed, has_copied) ? confirm(/*is_parked=*/true) : postpone(/*is_parked=*/true);
}

// Nothing is parked yet, but the caller holds back spawns and exits while it is ready.
Effects Round::on_all_ready(const Agreed& agreed) {
  if (!holds(agreed, has_room) || holds(agreed, is_blocked | is_standing_still))
    return postpone(/*is_parked=*/true);
  ++stamp_;
  step_ = Step::parking;
  return {.task = Task::park, .delay = std::max(retry_delay_, retry_delay_min)};
}

Effects Round::on_parking_decided(const Agreed& agreed, const Demanded& demanded) {
  if (!holds(agreed, has_parked)) return postpone(/*is_parked=*/true);
  step_ = Step::saving;
  halt_.precedes_departure = demanded.halts && !demanded.is_stopping;
  halt_.refusals = demanded.refusals;
  return {.task = Task::save};
}

Effects Round::on_saving_decided(const Agreed& agreed) {
  if (!agreed.have_all_saved()) return postpone(/*is_parked=*/true);
  retry_delay_ = {};
  if (holds(agreed, knows_of_stop)) halt_.cause = Cause::stop;
  if (holds(agreed, knows_of_termination)) halt_.cause = Cause::termination;
  step_ = holds(agreed, has_copied) ? Step::storing : Step::copying;
  if (holds(agreed, knows_why_to_halt)) stay_ = Stay::halt;
  if (stay_ == Stay::halt || step_ == Step::copying) return {.task = Task::publish};
  if (agreed.hold > Duration::zero()) stay_ = Stay::hold;
  return resume_if(stay_ == Stay::none, {.task = Task::publish, .delay = agreed.hold});
}

Effects Round::on_hold_over() { return resume_if(stay_ == Stay::hold, {}); }

Effects Round::on_stored(bool is_whole) {
  if (step_ == Step::copying) return vote(Step::agreeing_copied, is_whole ? has_copied : 0);
  return confirm(stay_ == Stay::hold);
}

Effects Round::confirm(bool is_parked) {
  confirmed_ = stamp_;
  lacks_room_for_parity_ = false;
  step_ = stay_ == Stay::halt ? Step::halted : Step::resting;
  return resume_if(is_parked && step_ == Step::resting, {.task = Task::confirm});
}

Effects Round::on_lost_shard(std::optional<Duration> shortage) {
  // The version may be committed all the same, and then needs the other processes' memory as it
  // is. Only a rollback settles that.
  if (step_ == Step::copying) return fail(Task::roll_back);
  if (shortage >= settings_.outage_timeout) return fail(Task::give_up);
  if (shortage) retry_delay_ = retry_delay_max;
  return postpone(stay_ != Stay::none);
}

Effects Round::on_refused(std::optional<Duration> shortage, const Demanded& demanded) {
  // The store turns to the folder after a refusal. Without one, it ends a loan that keeps failing.
  if (step_ == Step::copying)
    return fail(settings_.has_folder || confirmed_ != 0 ? Task::roll_back : Task::give_up);
  if (settings_.has_folder && !std::exchange(was_refused_, true)) return on_lost_shard(shortage);
  // A job that has never had room has been set up wrongly, and is told so at once.
  if (confirmed_ == 0) return fail(Task::give_up);
  lacks_room_for_parity_ = true;
  retry_delay_ = retry_delay_max;
  // Each try pauses the ranks, so the waits grow with the shortage, unless a checkpoint is wanted.
  step_ = is_wanted(demanded) ? Step::retrying : Step::resting;
  const Duration wait = step_ == Step::resting ? shortage.value_or(0s) : 0s;
  return resume_if(
      stay_ != Stay::none,
      {.task = Task::retry, .delay = std::clamp(wait, retry_delay_max, parity_wait_max)});
}

Effects Round::postpone(bool is_parked) {
  step_ = Step::retrying;
  retry_delay_ = std::clamp(2 * retry_delay_, retry_delay_min, retry_delay_max);
  return resume_if(is_parked, {.task = Task::retry, .delay = retry_delay_});
}

Effects Round::fail(Task task) {
  step_ = Step::failed;
  return {.task = task};
}

Effects Round::resume_if(bool is_parked, Effects effects) {
  if (!is_parked) return effects;
  effects.resumes = true;
  effects.ends_halt = std::exchange(stay_, Stay::none) == Stay::halt;
  parked_since_.reset();
  return effects;
}

// After the loss of ranks a rollback is about to follow, which would repeat whatever the others did
// until it. So that ends no halt.
Effects Round::on_demand(const Demanded& demanded) {
  if (is_halt_called_off(demanded) && !demanded.has_lost_ranks) {
    parked_since_.reset();  // Other hosts may go on before this one can.
    if (step_ == Step::halted) return end_halt(demanded);
  }
  return {.task = step_ == Step::resting && is_wanted(demanded) ? Task::retry : Task::none};
}

bool Round::is_halt_called_off(const Demanded& demanded) const {
  if (demanded.ended_halt == stamp_) return true;
  if (halt_.cause == Cause::departure)
    return demanded.refusals != halt_.refusals || (step_ == Step::halted && demanded.is_stopping);
  return halt_.cause == Cause::stop && demanded.stop_refusals != halt_.stop_refusals;
}

Effects Round::end_halt(const Demanded& demanded) {
  step_ = Step::resting;
  return resume_if(/*is_parked=*/true, {.task = is_wanted(demanded) ? Task::retry : Task::rest});
}

bool Round::is_wanted(const Demanded& demanded) const {
  return demanded.halts || demanded.stamp > confirmed_;
}

bool Round::may_stop(const Demanded& demanded) const {
  return step_ == Step::halted && (halt_.cause != Cause::departure || demanded.has_lost_ranks);
}

bool Round::is_obstructed() const {
  return retry_delay_ != Duration::zero() || lacks_room_for_parity_;
}

bool Round::are_all_parked() const {
  return step_ >= Step::saving && step_ <= Step::agreeing_copied && step_ != Step::storing;
}

}  // namespace tocsin::checkpoints
