#include "agent/protect/planned_exits.hpp"

#include <fmt/format.h>

#include <csignal>

#include "agent/allocation_end.hpp"

namespace tocsin::agent {
namespace {

// A scheduler's signal takes a moment to reach every host, and so to be known for a stop.
constexpr Duration departure_grace = 500ms;
// The hosts of a shared turn must all learn that the ranks are halted before the first one leaves.
constexpr Duration halt_grace = 100ms;
// How long a host waits at least, with nothing getting on, before it leaves without a new
// checkpoint. The last one then covers it.
constexpr Duration departure_patience = 30s;
// The same for a job that has got SIGTERM, while every try at a checkpoint meets an obstacle.
constexpr Duration termination_patience = 40s;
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
      poll_(context.loop, on_change) {
  plan_stop_before_time_limit();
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
  const Duration time_limit = std::max(end - context_.started, Duration());
  const Duration saving_time = latency_max_ + store_.confirmed().pace.flush_time();
  const Duration wait = end - margin_before_time_limit(time_limit, saving_time) - Clock::now();
  if (wait > Duration()) return time_limit_.start(std::min(wait, time_limit_interval));
  end_stopped_for_ = end;
  demands_.ask_to_stop("its time limit is near");
}

void PlannedExits::advance(const protocol::Placement* placement, const Checkpointer* checkpointer) {
  if (demands_.is_stopping()) {
    turn_.reset();
    return stop(checkpointer);
  }
  stop_wait_.reset();
  if (demands_.has_turn(context_.settings.self)) leave_in_turn(placement, checkpointer);
}

void PlannedExits::leave_in_turn(const protocol::Placement* placement,
                                 const Checkpointer* checkpointer) {
  const NodeId self = context_.settings.self;
  const Demand demand = demands_.departure_of(self);
  poll_.start(poll_interval);
  if (!demand.is_to_leave() || demand.attempt <= ended_attempt_) return;
  if (!turn_) {
    turn_ = {demand.attempt, Clock::now(), demands_.hosts_in_turn().size() > 1};
    check_.forget();
    turn_wait_ =
        context_.waits.add_indirect(WaitKind::program, "a safe checkpoint, in order to leave");
  }
  if (context_.first_live_node(node_at((index_of(self) + 1) % context_.settings.nodes.size())) ==
      self) {
    if (demand.is_signalled()) return demands_.ask_to_terminate(demand.text);
    return refuse_to_leave("it is the job's last node, so its ranks have nowhere to go");
  }

  if (checkpointer != nullptr) follow_checkpoint(*placement, *checkpointer);
  const store::Version newest = store_.confirmed().in_memory.version;
  if (is_onlooker_ && !turn_->wanted)
    demands_.ask_for_checkpoint(turn_->wanted.emplace(newest.stamp + 1));
  const bool is_saved =
      (checkpointer != nullptr || holds_rollback() || is_onlooker_) && has_last_checkpoint();
  const bool has_ranks = placement != nullptr && placement->has_ranks(self);
  if (!is_saved && may_yet_be_saved(has_ranks ? checkpointer : nullptr)) return;
  if (!is_saved && turn_->is_shared) return leave_alone();
  if (!is_saved && has_ranks && !demand.is_signalled() && checkpointer != nullptr &&
      checkpointer->lacks_room_for_parity())
    return refuse_to_leave("the job has no room for a checkpoint");

  const std::optional<std::string> refusal =
      check_.refusal_of({newest, demands_.hosts_in_turn(), is_saved && turn_->halted});
  if (!refusal || Clock::now() - turn_->began < departure_grace) return;
  if (!refusal->empty()) return turn_->is_shared ? leave_alone() : refuse_to_leave(*refusal);
  if (holds_rollback() && Clock::now() - *turn_->halted < halt_grace) return;
  if (retire_from_store()) {
    // With a disk in each host, several may take more of the version on disk than its parity
    // covers.
    if (turn_->is_shared && has_checkpoint_folder(context_.settings))
      demands_.ask_for_checkpoint(*turn_->wanted + 1);
    poll_.stop();
    turn_wait_.reset();
    handlers_.leave(
        fmt::format("{} has left the job because {}", context_.describe(self), demand.text));
  } else if (time_without_progress() >
             patience(departure_patience) + context_.settings.outage_timeout) {
    refuse_to_leave("the newest checkpoint still lacks the copies or the parity of a lost node");
  }
}

// What earlier hosts took with them must have been rebuilt, or a few in a row would lose it all.
// Of the hosts in one turn, the lower goes first if two share a parity set.
bool PlannedExits::retire_from_store() {
  if (!turn_->is_shared) return store_.is_fully_redundant();
  return store_.retire([this](NodeId host) {
    return context_.node.is_evicted(host) ||
           (demands_.has_turn(host) && host < context_.settings.self);
  });
}

Duration PlannedExits::time_without_progress() const {
  return Clock::now() - std::max(turn_->began, store_.confirmed().pace.last_progress());
}

// To leave during a checkpoint would throw it away, and with it the work since the last. Some of
// its steps show no progress until they end, such as an fsync of the program's output. So those get
// as long as the job gives any disk or link that is silent.
bool PlannedExits::may_yet_be_saved(const Checkpointer* checkpointer) const {
  const Duration idle = time_without_progress();
  if (idle < patience(departure_patience)) return true;
  const auto step_began = checkpointer != nullptr ? checkpointer->step_began() : std::nullopt;
  return step_began &&
         std::min(idle, Clock::now() - *step_began) < context_.settings.outage_timeout;
}

void PlannedExits::follow_checkpoint(const protocol::Placement& placement,
                                     const Checkpointer& checkpointer) {
  const std::optional<store::Version>& halted_at = checkpointer.halted_at();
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

// With a disk in each host, the version on disk loses a file too. So a newer one goes there first.
bool PlannedExits::has_last_checkpoint() const {
  if (!turn_->wanted) return false;
  const bool uses_disk = has_checkpoint_folder(context_.settings);
  const store::Confirmed confirmed = store_.confirmed();
  return (uses_disk ? confirmed.newest_flushed_or_failed() : confirmed.in_memory.version).stamp >=
         *turn_->wanted;
}

void PlannedExits::leave_alone() {
  demands_.ask_to_leave_alone();
  end_turn();
}

void PlannedExits::refuse_to_leave(const std::string& reason) {
  const std::string text =
      fmt::format("{} stays in the job: {}", context_.describe(context_.settings.self), reason);
  context_.print(text);
  demands_.refuse_to_leave(text);
  end_turn();
}

void PlannedExits::end_turn() {
  ended_attempt_ = turn_->attempt;
  turn_.reset();
  turn_wait_.reset();
}

void PlannedExits::stop(const Checkpointer* checkpointer) {
  const std::string& folder = context_.settings.protect->folder;
  const std::string stopped =
      "the job stopped because " + demands_.termination().value_or(demands_.stop().text);
  if (folder.empty()) return handlers_.stop_job(128 + SIGTERM, stopped);
  if (!stop_wait_)
    stop_wait_ =
        context_.waits.add_indirect(WaitKind::program, "a last checkpoint, in order to stop");

  if (demands_.termination()) poll_.start(poll_interval);
  if (!demands_.termination() || checkpointer == nullptr || !checkpointer->is_obstructed()) {
    obstructed_since_.reset();
  } else if (checkpointer->is_deadlocked()) {
    give_up_saving(deadlock_excuse);
  } else if (!obstructed_since_) {
    obstructed_since_ = Clock::now();
  } else if (Clock::now() - *obstructed_since_ > patience(termination_patience) &&
             !checkpointer->step_began()) {
    give_up_saving(
        fmt::format("no checkpoint could be taken for {} s", patience(termination_patience) / 1s));
  }

  const auto halted_at = checkpointer != nullptr ? checkpointer->halted_at() : std::nullopt;
  if (!halted_at || std::exchange(awaited_, *halted_at) == *halted_at) return;
  const std::string saved =
      fmt::format("{}\nCheckpoint {} is in {}. Run the same command again to go on from there.",
                  stopped, halted_at->label, folder);
  store_.await(*halted_at, store::StorageLevel::disk, lifetime_,
               [=, this, attempt = demands_.stop().attempt](const std::string& error) {
                 if (carry_limit_.blame(halted_at->stamp, error)) return;  // Another is taken.
                 if (!error.empty()) return on_unsaved(attempt, error);
                 // Another host may have seen an earlier try fail, and let the job run on.
                 if (demands_.is_stopping()) handlers_.stop_job(saved_status, saved);
               });
}

void PlannedExits::on_unsaved(std::uint64_t attempt, const std::string& error) {
  if (const auto& cause = demands_.termination()) {
    return fail(
        fmt::format("the job stopped because {}, but it could not be saved: {}", *cause, error));
  }
  const std::string text = "the job runs on, since it could not be saved: " + error;
  if (context_.first_live_node() == context_.settings.self) context_.print(text);
  demands_.refuse_to_stop(attempt, text);
}

// The newest checkpoint that the job does have goes to disk before it ends (last_flush.hpp).
void PlannedExits::give_up_saving(const std::string& reason) {
  if (std::exchange(has_given_up_, true)) return;
  on_unsaved(0, reason + "\nThe same command goes on from the last one on disk, if there is one.");
}

}  // namespace tocsin::agent
