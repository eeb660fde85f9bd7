#include "agent/protect/planned_exits.hpp"

#include <fmt/format.h>

#include <csignal>

#include "agent/allocation_end.hpp"

namespace tocsin::agent {
namespace {

// A scheduler's signal takes a moment to reach every host, and so to be known for a stop.
constexpr Duration departure_grace = 500ms;
// How long a host waits at least, with nothing getting on, before it leaves without a new
// checkpoint. The last one then covers it.
constexpr Duration departure_patience = 30s;
// The same for a job that has got SIGTERM, while every try at a checkpoint meets an obstacle.
constexpr Duration termination_patience = 40s;
// The same for a flush, if the checkpoint is safe without it. Notice is often of 30 s.
constexpr Duration disk_patience = 10s;
// A host with notice that is refused asks again after this time, which doubles, since each try
// costs a checkpoint. A host that joins may have the room, and others mostly join with it.
constexpr Duration first_retry_delay = 10s;
constexpr Duration retry_delay_after_admission = 1s;
constexpr Duration poll_interval = 20ms;
constexpr Duration time_limit_interval = 5s;  // Between two looks at a limit that may be lowered.

}  // namespace

PlannedExits::PlannedExits(const AgentContext& context, ImageStore& store, CarryLimit& carry_limit,
                           DepartureCheck& check, Handlers handlers,
                           const std::function<void()>& on_change)
    : context_(context),
      store_(store),
      carry_limit_(carry_limit),
      check_(check),
      handlers_(std::move(handlers)),
      demands_(context, on_change),
      time_limit_(context.loop, [this] { check_time_limit(); }),
      next_try_(context.loop, [this] { ask_for_notice(); }),
      retry_delay_(first_retry_delay),
      poll_(context.loop, [this, on_change] {
        refresh_status();
        on_change();
      }) {
  plan_stop_before_time_limit();
}

void PlannedExits::on_notice() {
  has_notice_ = true;
  next_try_.stop();
  ask_for_notice();
}

void PlannedExits::on_admission() {
  retry_delay_ = retry_delay_after_admission;
  if (next_try_.running()) next_try_.start(retry_delay_);
}

void PlannedExits::ask_for_notice() {
  if (has_notice_ && !next_try_.running())
    demands_.ask_to_leave(context_.settings.self, Demand::State::signalled, sigterm_cause);
}

void PlannedExits::on_checkpoint(Duration latency) {
  latency_max_ = std::max(latency_max_, latency);
  plan_stop_before_time_limit();
}

Duration PlannedExits::patience(Duration least) const { return std::max(least, 2 * latency_max_); }

void PlannedExits::plan_stop_before_time_limit() {
  const ProtectSettings& settings = *context_.settings.protect;
  if (settings.allocation_end && !settings.folder.empty()) time_limit_.start(Duration());
}

void PlannedExits::check_time_limit() {
  const Instant end = context_.settings.protect->allocation_end->get();
  time_limit_.start(time_limit_interval);
  if (end == AllocationEnd::never || end == end_stopped_for_) return;
  if (demands_.stop().is_signalled()) return;  // That stop may yet be called off.
  const Duration time_limit = std::max(end - context_.started, Duration());
  const Duration saving_time = latency_max_ + store_.confirmed().pace.flush_time();
  const Duration wait = end - margin_before_time_limit(time_limit, saving_time) - Clock::now();
  if (wait > Duration()) return time_limit_.start(std::min(wait, time_limit_interval));
  end_stopped_for_ = end;
  demands_.ask_to_stop("its time limit is near");
}

Duration PlannedExits::time_without_progress(Instant start) const {
  return Clock::now() - std::max(start, store_.confirmed().pace.last_progress());
}

// An fsync shows no progress until it ends.
bool PlannedExits::has_disk_stalled(Instant start) const {
  return time_without_progress(start) >
         std::max(patience(disk_patience), 2 * store_.confirmed().pace.flush_time());
}

bool PlannedExits::has_hand_over_stalled(Instant start) const {
  return time_without_progress(start) >
         patience(departure_patience) + context_.settings.outage_timeout;
}

bool PlannedExits::have_most_had_notice() const {
  return 2 * demands_.given_notice().size() > context_.live_count();
}

bool PlannedExits::may_more_notices_come(Instant start) const {
  return has_checkpoint_folder(context_.settings) && have_most_had_notice() &&
         Clock::now() <
             std::min(demands_.last_notice() + notice_gap_max, start + notice_spread_max);
}

bool PlannedExits::is_named_in(const checkpoints::HandOverAnswer& answer) const {
  return answer.names({context_.settings.self, leave_request_.ticket});
}

void PlannedExits::refresh_status() {
  if (std::exchange(awaits_status_, true)) return;
  store_.get_status(lifetime_, [this](const store::Watermarks& status) {
    status_ = status;
    awaits_status_ = false;
  });
}

void PlannedExits::hand_over(std::size_t wave_size) {
  if (!leave_request_.set_wave_size(wave_size)) return;
  leave_request_.bequests = check_.bequests();
  store_.ask_to_leave(leave_request_);
}

void PlannedExits::advance(const protocol::Placement* placement, const Checkpointer* checkpointer) {
  if (is_over_) return;
  ask_for_notice();
  stop_if_most_have_had_notice();
  if (demands_.is_stopping()) {
    turn_.reset();
    turn_wait_.reset();
    return stop(checkpointer);
  }
  stop_wait_.reset();
  obstructed_since_.reset();
  if (!demands_.has_turn(context_.settings.self) || !prepare_to_leave(placement, checkpointer))
    return hand_over(0);
  hand_over(demands_.hosts_in_turn().size());
  leave_once_released();
}

bool PlannedExits::prepare_to_leave(const protocol::Placement* placement,
                                    const Checkpointer* checkpointer) {
  const NodeId self = context_.settings.self;
  const Demand demand = demands_.departure_of(self);
  if (!poll_.running()) poll_.start(poll_interval);
  if (!demand.is_to_leave() || demand.attempt <= ended_attempt_) return false;
  const store::Version newest = store_.confirmed().in_memory.version;
  if (!turn_) {
    turn_ = {demand.attempt, Clock::now(), demands_.hosts_in_turn().size() > 1, newest.stamp};
    check_.forget();
    turn_wait_ =
        context_.waits.add_indirect(WaitKind::program, "a safe checkpoint, in order to leave");
  }
  if (context_.live_count() == 1) {
    demand.is_signalled()
        ? demands_.ask_to_terminate(demand.text)
        : refuse_to_leave("it is the job's last node, so its ranks have nowhere to go");
    return false;
  }

  if (checkpointer != nullptr) follow_checkpoint(*placement, *checkpointer);
  // Others of this turn may have seen the halt just before a fault, and be holding the rollback up.
  const bool has_missed_halt = checkpointer == nullptr && turn_->is_shared && !turn_->halted &&
                               !is_onlooker_ && newest.stamp > turn_->stamp_before &&
                               newest.job == context_.settings.job;
  if (has_missed_halt) {
    turn_->halted = Clock::now();
    turn_->wanted = newest.stamp;
  }
  if (should_wait_for_latecomers()) {
    has_waited_for_latecomers_ = true;
    demands_.ask_again(Demand::State::signalled);
    end_turn();
    return false;
  }
  if (is_onlooker_ && !turn_->wanted)
    demands_.ask_for_checkpoint(turn_->wanted.emplace(newest.stamp + 1));
  const bool is_saved = (checkpointer != nullptr || holds_rollback() || is_onlooker_) &&
                        turn_->wanted && newest.stamp >= *turn_->wanted;
  const bool has_ranks = placement != nullptr && placement->has_ranks(self);
  if (!is_saved && !turn_->forgoes_checkpoint) {
    if (may_yet_be_saved(has_ranks ? checkpointer : nullptr)) return false;
    if (has_ranks && !demand.is_signalled() && checkpointer != nullptr &&
        checkpointer->lacks_room_for_parity()) {
      refuse_to_leave("the job has no room for a checkpoint");
      return false;
    }
    turn_->forgoes_checkpoint = true;
  }

  const std::optional<std::string> refusal =
      check_.refusal_of({newest, demands_.hosts_in_turn(), is_saved && turn_->halted});
  const bool is_in_grace =
      Clock::now() - turn_->began < departure_grace || may_more_notices_come(turn_->began);
  if (!refusal || (is_in_grace && !turn_->hand_over_began)) return false;
  if (!refusal->empty()) give_up_turn(*refusal);
  return refusal->empty();
}

// To leave during a checkpoint would throw it away, and with it the work since the last. Some of
// its steps show no progress until they end, such as an fsync of the program's output. So those get
// as long as the job gives any disk or link that is silent.
bool PlannedExits::may_yet_be_saved(const Checkpointer* checkpointer) const {
  if (demands_.is_checkpoint_withheld()) return false;
  const Duration idle = time_without_progress(turn_->began);
  if (idle < patience(departure_patience)) return true;
  const auto step_began = checkpointer != nullptr ? checkpointer->step_began() : std::nullopt;
  return step_began &&
         std::min(idle, Clock::now() - *step_began) < context_.settings.outage_timeout;
}

void PlannedExits::follow_checkpoint(const protocol::Placement& placement,
                                     const Checkpointer& checkpointer) {
  std::optional<store::Version> halted_at = checkpointer.halted_at();
  // A halt for an earlier turn ends with a rollback, which some hosts have begun already.
  if (halted_at && halted_at->stamp <= turn_->stamp_before) halted_at.reset();
  if (demands_.halts(placement) || holds_rollback()) {
    turn_->wanted = halted_at ? std::optional(halted_at->stamp) : std::nullopt;
  } else if (!turn_->wanted) {
    demands_.ask_for_checkpoint(turn_->wanted.emplace(checkpointer.next_stamp()));
  }
  if (!halted_at) {
    turn_->halted.reset();
  } else if (!turn_->halted && turn_->wanted == halted_at->stamp) {
    turn_->halted = Clock::now();
  }
}

// The signals of one preemption may be seconds apart. One more checkpoint costs less than a second
// hand-over and rollback, and gives nothing to hosts that are next to go.
bool PlannedExits::should_wait_for_latecomers() const {
  return !has_waited_for_latecomers_ &&
         !(turn_->hand_over_began && is_named_in(status_.handed_over)) &&
         demands_.departure_of(context_.settings.self).state == Demand::State::signalled &&
         demands_.has_latecomer() && demands_.last_notice() < turn_->began + notice_spread_max;
}

void PlannedExits::leave_once_released() {
  if (!turn_->hand_over_began) turn_->hand_over_began = Clock::now();
  const Instant began = *turn_->hand_over_began;
  const store::Confirmed confirmed = store_.confirmed();
  const bool is_held_back = is_named_in(status_.held_back);
  const bool is_on_shared_disk =
      status_.on_disk.version == status_.committed.version() &&
      status_.writers.share_folder_with(node_at(context_.settings.nodes.size() - 1));
  const bool is_released = is_named_in(status_.released) || (is_held_back && is_on_shared_disk);
  const bool may_reach_disk =
      confirmed.has_folder && confirmed.newest_flushed_or_failed() < confirmed.committed;
  if (is_released || (is_named_in(status_.handed_over) && has_disk_stalled(began))) {
    const NodeId self = context_.settings.self;
    is_over_ = true;
    turn_wait_.reset();
    handlers_.leave(fmt::format("{} has left the job because {}{}", context_.describe(self),
                                demands_.departure_of(self).text,
                                is_released ? "" : ", without waiting any longer for the disk"));
  } else if (is_held_back && (!may_reach_disk || has_disk_stalled(began))) {
    give_up_turn("the other nodes could not take over its part of the checkpoint: " +
                 status_.held_back.reason);
  } else if (has_hand_over_stalled(began)) {
    refuse_to_leave("the other nodes have not taken over its part of the checkpoint");
  }
}

// Fewer hosts may be able to leave, so each of a shared turn asks for one of its own.
void PlannedExits::give_up_turn(const std::string& reason) {
  if (!turn_->is_shared) return refuse_to_leave(reason);
  demands_.ask_again(Demand::State::signalled_alone);
  end_turn();
}

void PlannedExits::refuse_to_leave(const std::string& reason) {
  const AgentSettings& settings = context_.settings;
  const std::string name = context_.describe(settings.self);
  const bool is_signalled = demands_.departure_of(settings.self).is_signalled();
  if (is_signalled && last_try_ && turn_->began >= *last_try_) {
    if (has_checkpoint_folder(settings))
      return demands_.ask_to_terminate(fmt::format("{} got SIGTERM, and {}", name, reason));
    is_over_ = true;
    return handlers_.leave(fmt::format("{} has left the job for SIGTERM, though {}", name, reason));
  }
  const std::string text = fmt::format("{} stays in the job: {}", name, reason);
  if (is_signalled) {
    // Until the last try a host may join, or another make room.
    if (!last_try_) last_try_ = Clock::now() + settings.outage_timeout;
    next_try_.start(std::min(Clock::now() + retry_delay_, *last_try_));
    retry_delay_ *= 2;
    if (std::exchange(last_refusal_, reason) != reason)
      context_.print(text + "\nIt keeps asking, and leaves after --outage-timeout in any case.");
  } else {
    context_.print(text);
  }
  demands_.refuse_to_leave(text);
  end_turn();
}

void PlannedExits::end_turn() {
  ended_attempt_ = turn_->attempt;
  turn_.reset();
  turn_wait_.reset();
  hand_over(0);
}

// Only a flush shows whether the folder is shared. If the stop is called off, the hosts are
// drained.
void PlannedExits::stop_if_most_have_had_notice() {
  if (std::exchange(notice_seen_, demands_.last_notice()) == demands_.last_notice()) return;
  const bool are_most = have_most_had_notice();
  if (std::exchange(has_tried_stop_, are_most) || !are_most || demands_.is_stopping()) return;
  // Under --readmit the job is to go on, and gets those hosts back if they restart.
  const ProtectSettings& settings = *context_.settings.protect;
  if (settings.folder.empty() || outlasts_notices(settings) ||
      context_.first_live_node() != context_.settings.self)
    return;
  store_.get_status(lifetime_, [this](const store::Watermarks& status) {
    if ((!status.writers.flush || status.writers.share_folder) && !demands_.is_stopping())
      demands_.ask_to_stop(sigterm_cause, Demand::State::signalled);
  });
}

void PlannedExits::stop(const Checkpointer* checkpointer) {
  if (!has_checkpoint_folder(context_.settings))
    return handlers_.stop_job(128 + SIGTERM, describe_stop());
  if (!stop_wait_)
    stop_wait_ =
        context_.waits.add_indirect(WaitKind::program, "a last checkpoint, in order to stop");
  if (!poll_.running()) poll_.start(poll_interval);
  watch_obstacles(checkpointer);

  const auto halted_at = checkpointer != nullptr ? checkpointer->halted_for_stop() : std::nullopt;
  if (halted_at == last_.version && last_.is_on_disk) return stop_once_resumable();
  // An onlooker sees no halt, but the others' wave is not complete without it.
  const std::vector<NodeId> going = demands_.given_notice();
  const bool is_in_wave = is_onlooker_ && std::ranges::count(going, context_.settings.self) > 0;
  hand_over(is_in_wave ? going.size() : 0);
  if (!halted_at) return;
  if (*halted_at != last_.version)
    return await_disk(*halted_at,
                      demands_.stop().is_signalled() && !checkpointer->halts_for_termination());
  if (last_.is_for_notice && !demands_.termination() && has_disk_stalled(last_.taken))
    on_unsaved(demands_.stop().attempt, "its folder does not answer");
}

// The newest checkpoint that the job does have goes to disk before it ends (last_flush.hpp).
void PlannedExits::watch_obstacles(const Checkpointer* checkpointer) {
  const auto give_up = [this](const std::string& reason) {
    on_unsaved(
        demands_.stop().attempt,
        reason + (demands_.termination()
                      ? "\nThe same command goes on from the last one on disk, if there is one."
                      : ""));
  };
  const bool is_for_signal = demands_.termination() || demands_.stop().is_signalled();
  if (checkpointer != nullptr && !checkpointer->halted_at() && demands_.is_checkpoint_withheld()) {
    give_up("its output no longer reaches mpiexec");
  } else if (!is_for_signal || checkpointer == nullptr || !checkpointer->is_obstructed()) {
    obstructed_since_.reset();
  } else if (checkpointer->is_deadlocked()) {
    give_up(deadlock_excuse);
  } else if (!obstructed_since_) {
    obstructed_since_ = Clock::now();
  } else if (Clock::now() - *obstructed_since_ > patience(termination_patience) &&
             !checkpointer->step_began()) {
    give_up(
        fmt::format("no checkpoint could be taken for {} s", patience(termination_patience) / 1s));
  }
}

void PlannedExits::await_disk(const store::Version& version, bool is_for_notice) {
  last_ = {version, Clock::now(), is_for_notice};
  const auto on_written = [this, version](const store::Watermarks& status) {
    status_ = status;
    // Another host may have seen an earlier try fail, and let the job run on.
    if (!demands_.is_stopping() || version != last_.version) return;
    if (last_.is_for_notice && !demands_.stop().stands()) return;
    last_.is_on_disk = true;
    stop_once_resumable();
  };
  store_.await(version, store::StorageLevel::disk, lifetime_,
               [=, this, attempt = demands_.stop().attempt](const std::string& error) {
                 if (carry_limit_.blame(version.stamp, error)) return;  // Another is taken.
                 error.empty() ? store_.get_status(lifetime_, on_written)
                               : on_unsaved(attempt, error);
               });
}

// The checkpoint is on disk, but perhaps on disks that are about to go with their hosts.
void PlannedExits::stop_once_resumable() {
  const std::vector<NodeId> going = demands_.given_notice();
  const std::uint64_t attempt = demands_.stop().attempt;
  if (last_.is_for_notice && !status_.writers.share_folder)
    return demands_.refuse_to_stop(attempt, "the nodes with notice leave instead");
  if (going.size() == context_.live_count() || status_.writers.share_folder ||
      status_.writers.can_spare(going)) {
    is_over_ = true;
    return handlers_.stop_job(
        saved_status,
        fmt::format("{}\nCheckpoint {} is in {}. Run the same command again to go on from there.",
                    describe_stop(), last_.version.label, context_.settings.protect->folder));
  }
  if (std::ranges::count(going, context_.settings.self) == 0 || may_more_notices_come(last_.taken))
    return;
  hand_over(going.size());
  const bool is_held_back = is_named_in(status_.held_back);
  const bool has_flush_failed =
      is_named_in(status_.released) && status_.flush_failure.flush > status_.writers.flush;
  if (is_held_back || has_flush_failed || has_hand_over_stalled(last_.taken)) {
    on_unsaved(attempt,
               fmt::format("checkpoint {} needs the disks of the nodes that got SIGTERM, since {}",
                           last_.version.label,
                           is_held_back       ? status_.held_back.reason
                           : has_flush_failed ? status_.flush_failure.reason
                                              : "the others have not taken it over"));
  }
}

std::string PlannedExits::describe_stop() const {
  return "the job stopped because " + demands_.termination().value_or(demands_.stop().text);
}

void PlannedExits::on_unsaved(std::uint64_t attempt, const std::string& error) {
  if (demands_.termination()) {
    is_over_ = true;
    return fail(fmt::format("{}, but it could not be saved: {}", describe_stop(), error));
  }
  const std::string text = "the job runs on, since it could not be saved: " + error;
  if (std::exchange(refused_stop_, attempt) != attempt &&
      context_.first_live_node() == context_.settings.self)
    context_.print(text);
  demands_.refuse_to_stop(attempt, text);
}

}  // namespace tocsin::agent
