#include "agent/protect/checkpointer.hpp"

#include <algorithm>
#include <bit>
#include <iterator>
#include <ranges>

#include "agent/protect/host_vote.hpp"
#include "agent/protect/stamps.hpp"
#include "base/phase_event.hpp"

namespace tocsin::agent {
namespace {

using Step = checkpoints::Round::Step;
using Task = checkpoints::Round::Task;

constexpr Duration readiness_interval = 10ms;

// While room is lacking, the ranks are parked only now and then, to find out whether it still is.
constexpr Duration measurement_gap_min = 30s;
constexpr int pauses_per_gap = 20;

// A process that has departed may wait for one that is held, or leave a helper that never exits. So
// the rest are held for only a part of each period.
constexpr Duration departure_hold_max = 5s;
constexpr Duration departure_hold_period = 1min;

// Flags of the votes, besides the Round's. Each holds for the job if it holds on every host.
constexpr std::uint64_t all_have_advanced = checkpoints::Round::first_free_flag;
constexpr std::uint64_t none_has_advanced = all_have_advanced << 1;
constexpr std::uint64_t has_no_still_segment = all_have_advanced << 2;

// A host's note when it is ready. No image may hold a link to a process that has departed, whose
// announcement may still be on its way.
struct Population {
  std::vector<ProcessId> spawned;
  std::vector<ProcessId> departed;
  std::vector<ProcessId> last_spawned;
  HostLoad load;  // As predicted.
  NodeId host{};
  FaultHistory::Record faults;
  std::optional<std::uint8_t> busy_percent;
  std::string refusal;  // Set if it has no room for its images.

  // Every host gets every note, so a host sends one only for a generation's first checkpoint, and
  // when something has changed. `told` has the sizes from the earlier notes.
  [[nodiscard]] bool is_news(const std::map<NodeId, HostLoad>& told) const {
    return !spawned.empty() || !departed.empty() || !last_spawned.empty() || !refusal.empty() ||
           !told.contains(host) || load.is_far_from(told.at(host));
  }

  static auto fields(auto& self) {
    return std::tie(self.spawned, self.departed, self.last_spawned, self.load, self.host,
                    self.faults, self.busy_percent, self.refusal);
  }
};

// A host's note when it has saved. Most hosts have none of these to tell, and add no note.
struct Remark {
  std::optional<snapshot::files::SharedNamelessFile> shared;
  std::uint64_t pause_max_us = 0;  // For a hold. The host of rank 0 decides that for all.

  static auto fields(auto& self) { return std::tie(self.shared, self.pause_max_us); }
};

}  // namespace

Checkpointer::Checkpointer(const ProtectServices& services, CheckpointInterval& interval,
                           std::uint64_t stamp, std::uint64_t restored_stamp,
                           ConfirmationHandler on_confirmed)
    : context_(services.context),
      services_(services),
      interval_(interval),
      on_confirmed_(std::move(on_confirmed)),
      round_({has_checkpoint_folder(context_.settings), context_.settings.outage_timeout}, stamp,
             restored_stamp),
      timer_(context_.loop, [this] { begin(); }),
      hold_(context_.loop,
            [this] {
              meter_.extend_pause();
              carry_out(round_.on_hold_over());
            }),
      outlived_(restored_stamp) {
  carry_out({.task = Task::rest});
  on_demand();
  if (restored_stamp != 0 && interval.is_automatic()) recall_faults(restored_stamp);
}

// If an earlier job saved that version, its roster has the run's faults. Spares read it too, since
// the host with the longest interval sets the pace.
void Checkpointer::recall_faults(store::Stamp restored) {
  const auto on_fetched = [this](ByteView bytes, const std::string& /*error*/) {
    const std::optional<Roster> roster = wire::decode<Roster>(bytes);
    if (!roster) return;
    interval_.on_resumed(Clock::now(), roster->faults, context_.settings.protect->was_stopped);
    if (round_.step() == Step::resting && !round_.is_wanted(demanded()))
      carry_out({.task = Task::rest});
  };
  services_.store.get_status(lifetime_, [=, this](const store::Watermarks& status) {
    if (status.resumed.stamp != restored || status.resumed.job == context_.settings.job) return;
    const Roster world{context_.settings.rank_count};
    fetch_checked(services_.store, {status.resumed, world.own_shard()}, lifetime_, on_fetched);
  });
}

checkpoints::Round::Demanded Checkpointer::demanded() const {
  const Demands& demands = services_.demands;
  const protocol::Placement& placement = services_.attempt.placement();
  const auto is_lost = [this](const protocol::Placement::Block& block) {
    return context_.node.is_evicted(block.host);
  };
  return {.stamp = demands.wanted_stamp(),
          .halts = demands.halts(placement),
          .is_stopping = demands.is_stopping(),
          .is_terminating = demands.termination().has_value(),
          .refusals = demands.refusal_count(),
          .stop_refusals = demands.stop().refusal_count(),
          .ended_halt = demands.ended_halt(),
          .has_lost_ranks = std::ranges::any_of(placement.blocks(), is_lost)};
}

// `vote` has what this class adds to a vote of the Round's. A task may end before this returns.
void Checkpointer::carry_out(const Round::Effects& effects, Vote vote) {
  const bool is_within_hold = hold_.running();
  if (effects.resumes) {
    hold_.stop();
    snapshot_->resume();
    set_parked(false);
  }
  if (effects.ends_halt) services_.demands.tell_of_ended_halt(round_.stamp());
  switch (effects.task) {
    case Task::rest:
      return timer_.start(interval_.next_due(Clock::now()));
    case Task::retry:
      return timer_.start(effects.delay);
    case Task::vote:
      vote.flags |= effects.flags;
      return vote_as_host(
          context_, services_.attempt.hosts(),
          {.group = checkpoint_group(services_.attempt.number()), .sequence = round_.sequence()},
          vote);
    case Task::park:
      return park(effects.delay);
    case Task::save:
      return save();
    case Task::publish:
      return publish(effects.delay);
    case Task::confirm:
      return on_confirmed(is_within_hold);
    case Task::none:
    case Task::roll_back:  // These two need a reason, which `on_failed_in_store` has.
    case Task::give_up:
      return;
  }
}

void Checkpointer::on_demand() {
  const Round::Effects effects = round_.on_demand(demanded());
  // The room may be back, so a command must not fail by what is old.
  if (effects.task == Task::retry) losses_.on_try("");
  carry_out(effects);
}

std::optional<store::Version> Checkpointer::halted_at() const {
  return round_.step() == Step::halted ? std::optional(version()) : std::nullopt;
}

std::optional<store::Version> Checkpointer::halted_for_stop() const {
  return round_.may_stop(demanded()) ? halted_at() : std::nullopt;
}

void Checkpointer::begin() {
  if (round_.step() == Step::resting && !round_.is_wanted(demanded()) && meter_.revise_cost())
    return timer_.start(interval_.next_due(meter_.resumed_at()));
  meter_.forgo_revision();
  round_.begin();
  node_count_ = context_.live_count();
  step_began_ = Clock::now();
  if (is_past_finalize() || services_.attempt.local_processes().is_terminated()) {
    spawn_hold_.on_taken();
    return readiness_wait_.reset();
  }
  if (label_of(next_stamp()) == 0) {
    return services_.attempt.attribution().interrupt({1, "the numbers of checkpoints begin again"});
  }
  spawn_hold_.on_due();
  // Otherwise one process after another could put the checkpoint off.
  const bool is_any_departing = services_.attempt.local_processes().is_any_departing();
  const bool may_begin = !is_any_departing && is_ready();
  const Instant now = Clock::now();
  if (!readiness_wait_) unready_since_ = now;
  const bool may_hold = (now - unready_since_) % departure_hold_period < departure_hold_max;
  services_.attempt.early_exits().hold(may_begin || (is_any_departing && may_hold));
  if (!may_begin) {
    if (!readiness_wait_) {
      readiness_wait_ = context_.waits.add_indirect(
          WaitKind::program,
          "a chance to take a checkpoint: a process has yet to finish MPI_Init, to answer, or to "
          "exit with all that it has started");
    }
    return timer_.start(readiness_interval);
  }
  readiness_wait_.reset();
  snapshot_.emplace(services_, label_of(next_stamp()))
      .reserve(std::bind_front(&Checkpointer::on_reserved, this));
}

bool Checkpointer::is_ready() const {
  Attempt& attempt = services_.attempt;
  if ((snapshot_ && snapshot_->awaits_reports()) || attempt.spawner().is_waiting()) return false;
  const auto processes = attempt.local_processes().processes() | std::views::values;
  const auto is_rank = [](const Process& process) { return process.rank().has_value(); };
  const auto is_open = [this](const Process& process) {
    return services_.channels.is_open(process.id());
  };
  return std::ranges::count_if(processes, is_rank) ==
             std::ssize(attempt.placement().ranks_on(context_.settings.self)) &&
         std::ranges::all_of(processes, is_open);
}

bool Checkpointer::is_obstructed() const {
  return round_.is_obstructed() || readiness_wait_ ||
         (is_past_finalize() && !services_.attempt.local_processes().is_gone());
}

std::optional<Instant> Checkpointer::step_began() const {
  const bool is_idle = round_.step() == Step::resting || round_.step() == Step::halted;
  if (is_idle || (is_obstructed() && !round_.are_all_parked())) return std::nullopt;
  return step_began_;
}

// A process that MPI_Finalize has let go may exit at any time. The last checkpoint then covers it.
bool Checkpointer::is_past_finalize() const {
  return services_.attempt.local_processes().is_released();
}

// A job that has never had room for a checkpoint has been set up wrongly, and is told so at once.
bool Checkpointer::can_wait_for_room(const Obstacle& obstacle) const {
  if (obstacle.lack == Obstacle::Lack::folder)
    return !shortage_.has_lasted(context_.settings.outage_timeout);
  return obstacle.lack == Obstacle::Lack::memory && round_.confirmed() != 0;
}

void Checkpointer::on_reserved(const std::optional<Obstacle>& obstacle) {
  if (obstacle && !can_wait_for_room(*obstacle)) return note(*obstacle);
  // The refusal goes by the last images, and the next may be far smaller.
  const bool measures = obstacle && round_.confirmed() != 0 && Clock::now() >= next_measurement_;
  if (measures) snapshot_->doubt_sizes();
  Attempt& attempt = services_.attempt;
  const Population population{snapshot_->spawned(),
                              attempt.early_exits().take_recent(),
                              attempt.local_processes().last_spawned(),
                              snapshot_->predicted_load(),
                              context_.settings.self,
                              interval_.fault_record(Clock::now()),
                              attempt.busy_gauge().percent(),
                              obstacle ? obstacle->text : ""};
  const bool is_news = population.is_news(loads_) || context_.settings.protect->replaces_slow_hosts;
  const auto finding = outlived_.examine(count_operations(attempt.local_processes()));
  carry_out(round_.on_reserved({.has_room = !obstacle || measures,
                                .is_blocked = deadlock_check_.is_blocked(attempt.local_processes()),
                                .is_standing_still = awaits_progress()}),
            {.flags = (finding.all_have_advanced ? all_have_advanced : 0) |
                      (finding.none_has_advanced ? none_has_advanced : 0),
             .notes = std::vector<Bytes>(is_news ? 1 : 0, wire::encode(population))});
}

// With --hang-timeout, a job that is well soon begins another MPI operation. So a periodic
// checkpoint waits for one, or else the rollback that is to cure a hang would restore it.
bool Checkpointer::awaits_progress() {
  if (!context_.settings.hang_timeout || round_.is_wanted(demanded())) return false;
  const OperationCounts counts = count_operations(services_.attempt.local_processes());
  if (!counts_when_due_) counts_when_due_ = counts;
  return counts == counts_when_due_;
}

void Checkpointer::on_decided(const protocol::Decided& decided) {
  if (decided.key.group != checkpoint_group(services_.attempt.number())) return;
  const Decision& decision = decided.decision;
  const auto has_ranks = [this](ProcessId voter) {
    return services_.attempt.placement().has_ranks(voter.node);
  };
  Round::Agreed agreed{decision.flags, std::ranges::any_of(decision.dead, has_ranks)};
  if (!agreed.lacks_ranks) {
    step_began_ = Clock::now();
    if (round_.step() == Step::agreeing_ready) on_all_ready(decision, agreed.are_all_blocked());
    if (round_.step() == Step::agreeing_saved)
      agreed.hold = on_saving_decided(decision, agreed.have_all_saved());
    if (round_.step() == Step::agreeing_copied) meter_.extend_pause();
  }
  carry_out(round_.on_decided(agreed, demanded()));
}

void Checkpointer::on_all_ready(const Decision& decision, bool are_all_blocked) {
  roster_ = {.rank_count = context_.settings.rank_count,
             .nodes_per_mpiexec = services_.first_nodes_per_mpiexec};
  for (const auto& block : services_.attempt.placement().blocks())
    roster_.nodes.push_back(block.node);
  note_count_ = std::ssize(decision.notes);
  busy_percents_.clear();
  std::string refusal;
  for (const Bytes& note : decision.notes) {
    const auto host = wire::decode<Population>(note);
    if (!host) continue;
    if (refusal.empty()) refusal = host->refusal;
    if (host->busy_percent) busy_percents_[host->host] = *host->busy_percent;
    interval_.on_heard(Clock::now(), host->faults);
    loads_[host->host] = host->load;
    roster_.spawned.insert(roster_.spawned.end(), host->spawned.begin(), host->spawned.end());
    std::ranges::copy(host->last_spawned, std::back_inserter(roster_.last_spawned));
    for (const ProcessId process : host->departed) services_.attempt.early_exits().post(process);
  }
  std::ranges::sort(roster_.spawned);
  roster_.faults = interval_.fault_record(Clock::now());
  services_.sizes.record_hosts(loads_);
  shortage_.on_try(refusal);
  // No host awaits that version any more, and its buffers would be in the way of the next.
  if (std::exchange(has_failed_version_, false))
    services_.store.abandon_uncommitted(next_stamp(), round_.confirmed());
  if (!refusal.empty()) services_.store.give_up_aged(next_stamp());

  outlived_.on_agreed({.all_have_advanced = (decision.flags & all_have_advanced) != 0,
                       .none_has_advanced = (decision.flags & none_has_advanced) != 0});
  if (has_checkpoint_folder(context_.settings)) {
    // A rank that stays out of MPI would otherwise hold an awaited file back for ever.
    const bool is_awaited =
        services_.files.wanted_floor() > services_.store.confirmed().oldest_needed.stamp;
    services_.store.note_outlived(
        {is_awaited ? outlived_.by_any() : outlived_.by_all(), outlived_.by_any()});
  }
  if (are_all_blocked) return on_all_blocked();
  deadlock_check_.reset();
  blocked_since_.reset();
  deadlock_wait_.reset();
}

void Checkpointer::on_all_blocked() {
  if (!blocked_since_) blocked_since_ = Clock::now();
  if (is_deadlocked() && !deadlock_wait_ && context_.first_live_node() == context_.settings.self) {
    deadlock_wait_ = context_.waits.add(
        WaitKind::rank, "any rank to get on, since a checkpoint of a job that hangs is of no use",
        *blocked_since_);
  }
}

bool Checkpointer::is_deadlocked() const {
  return blocked_since_ && Clock::now() - *blocked_since_ >= WaitRegistry::long_wait;
}

void Checkpointer::park(Duration patience) {
  obstacles_.begin_try();
  meter_.on_parking();
  if (is_past_finalize()) return on_parked(std::nullopt);
  set_parked(true);
  snapshot_->park(patience, std::bind_front(&Checkpointer::on_parked, this));
}

void Checkpointer::on_parked(const std::optional<Obstacle>& obstacle) {
  if (!obstacle) context_.log.record(phase_event("parked"));
  if (shortage_.length() || (obstacle && obstacle->lack != Obstacle::Lack::none)) {
    const Duration pause = Clock::now() - meter_.parked_at();
    next_measurement_ = Clock::now() + std::max(measurement_gap_min, pause * pauses_per_gap);
  }
  if (obstacle && !is_past_finalize()) {
    note(*obstacle);
    // Only the 1st, 2nd, 4th and so on, since an obstacle may last for hours.
    if (std::has_single_bit(++failed_parkings_)) {
      context_.log.record({"parking_failed",
                           obstacle->text,
                           {{"microseconds", (Clock::now() - meter_.parked_at()) / 1us}}});
    }
  }
  carry_out(round_.on_parked(!obstacle && !is_past_finalize()));
}

void Checkpointer::save() {
  const bool is_leaving =
      round_.precedes_departure() && services_.demands.has_turn(context_.settings.self);
  snapshot_->save({round_.stamp(), round_.precedes_departure(), is_leaving},
                  std::bind_front(&Checkpointer::on_saved, this));
}

void Checkpointer::on_saved(const std::optional<Obstacle>& obstacle) {
  if (!obstacle) context_.log.record(phase_event("saved"));
  if (obstacle && !is_past_finalize()) {
    note(*obstacle);
  } else if (!snapshot_->is_complete() && !is_past_finalize()) {
    note({true, "the program keeps spawning processes"});
  } else if (!shares_nameless_file_) {
    obstacles_.clear();
  }
  Remark remark{.shared = snapshot_->shared_nameless_file()};
  const bool is_saved =
      !obstacle && !remark.shared && !is_spoilt_ && !is_past_finalize() && snapshot_->is_complete();
  if (services_.attempt.placement().block_of_rank(0)->host == context_.settings.self)
    remark.pause_max_us = interval_.pause_max(Clock::now()) / 1us;
  const bool is_news = remark.shared || remark.pause_max_us > 0;
  carry_out(round_.on_saved(is_saved, snapshot_->must_stay_parked(), demanded()),
            {.flags = snapshot_->has_still_segments() ? 0 : has_no_still_segment,
             .notes = std::vector<Bytes>(is_news ? 1 : 0, wire::encode(remark))});
}

Duration Checkpointer::on_saving_decided(const Decision& decision, bool have_all_saved) {
  meter_.on_saving_decided();
  std::uint64_t pause_max_us = 0;
  std::optional<snapshot::files::SharedNamelessFile> shared;
  for (const Bytes& note : decision.notes) {
    const Remark remark = wire::decode<Remark>(note).value_or(Remark{});
    if (!shared) shared = remark.shared;
    pause_max_us = std::max(pause_max_us, remark.pause_max_us);
  }
  roster_.has_still_shards = (decision.flags & has_no_still_segment) == 0;
  shares_nameless_file_ = shared.has_value();
  if (shared) note({true, shared->reason, round_.stamp(), shared->key});
  if (have_all_saved)
    outlived_.on_saved(round_.stamp(), count_operations(services_.attempt.local_processes()));
  return std::chrono::microseconds(pause_max_us);
}

void Checkpointer::publish(Duration hold) {
  if (hold > Duration::zero()) {
    meter_.on_held();
    hold_.start(meter_.parked_at() + hold);
  }
  obstacles_.clear();
  shortage_.on_try("");
  next_measurement_ = {};
  failed_parkings_ = 0;
  counts_when_due_.reset();
  spawn_hold_.on_taken();
  keeps_one_copy_ = round_.step() == Step::copying;
  snapshot_->publish(version(), roster_, [this](const std::optional<Obstacle>& obstacle) {
    if (obstacle) return note(*obstacle);
    context_.log.record(phase_event("published"));
    services_.store.await(version(), store::StorageLevel::memory, lifetime_,
                          std::bind_front(&Checkpointer::on_stored, this),
                          [this](const std::string& reason) {
                            on_failed_in_store(round_.on_lost_shard(losses_.length()), reason);
                          });
  });
}

void Checkpointer::on_stored(const std::string& error) {
  if (error.empty() && round_.step() == Step::copying) {
    return services_.store.get_status(lifetime_, [this](const store::Watermarks& status) {
      carry_out(round_.on_stored(status.lost_shard.flush.version != version()));
    });
  }
  if (error.empty()) return carry_out(round_.on_stored(/*is_whole=*/true));
  const Round::Effects effects = round_.on_refused(losses_.length(), demanded());
  has_failed_version_ = round_.lacks_room_for_parity();
  on_failed_in_store(effects, error);
}

void Checkpointer::on_failed_in_store(const Round::Effects& effects, const std::string& reason) {
  if (effects.task == Task::roll_back)
    return services_.attempt.attribution().interrupt({1, reason});
  if (effects.task == Task::give_up) return note({false, reason});
  losses_.on_try(reason);
  carry_out(effects);
}

void Checkpointer::on_confirmed(bool is_within_hold) {
  const bool halts = round_.step() == Step::halted;
  losses_.on_try("");
  meter_.on_confirmed(services_.attempt.placement().has_ranks(context_.settings.self), halts,
                      is_within_hold);
  if (halts) {
    snapshot_->halt();
  } else {
    timer_.start(interval_.next_due(meter_.resumed_at()));
    on_demand();
  }
  if (context_.first_live_node() == context_.settings.self) log_confirmation();
  on_confirmed_(version(), meter_.parked_at(), meter_.cost().total());
}

void Checkpointer::log_confirmation() const {
  const ImageTally saved = snapshot_->tally();
  context_.log.record({"checkpoint",
                       "every rank was parked and saved",
                       {{"version", version().label},
                        {"ranks", roster_.rank_count},
                        {"state", "saved"},
                        {"parked_ns", wall_clock_ns() - (Clock::now() - meter_.parked_at()) / 1ns},
                        {"microseconds", meter_.cost().pause / 1us},
                        {"cost_us", meter_.cost().total() / 1us},
                        {"held", meter_.is_held() ? 1 : 0},
                        {"node_bytes", static_cast<std::int64_t>(saved.end + saved.still)},
                        {"node_still_bytes", static_cast<std::int64_t>(saved.still)},
                        {"node_memory_bytes", static_cast<std::int64_t>(saved.memory)},
                        {"notes", note_count_},
                        {"interval_ms", interval_.get(meter_.resumed_at()) / 1ms}}});
}

store::Version Checkpointer::version() const {
  return {round_.stamp(), label_of(round_.stamp()), roster_.shard_count(), context_.settings.job};
}

void Checkpointer::set_parked(bool is_parked) {
  spawn_hold_.set_parked(is_parked);
  services_.attempt.progress_monitor().set_parked(is_parked);
  services_.attempt.hang_watch().set_parked(is_parked);
}

void Checkpointer::note(const Obstacle& obstacle) {
  if (obstacle.lack == Obstacle::Lack::folder) services_.store.give_up_aged(next_stamp());
  if (can_wait_for_room(obstacle)) return;  // The next try tells all hosts.
  if (!obstacles_.add(obstacle, Clock::now()) || std::exchange(has_given_up_, true)) return;
  services_.attempt.attribution().stop({1, "--protect cannot save this job: " + obstacle.text});
}

void Checkpointer::on_report(ProcessId process, const board::CheckpointMessage& report) {
  const auto obstacle = snapshot_ ? snapshot_->on_report(process, report) : std::nullopt;
  if (obstacle && !is_past_finalize()) note(*obstacle);
}

void Checkpointer::on_place_regions(Process& process, const board::PlaceRegions& request) {
  if (snapshot_) snapshot_->on_place_regions(process.id(), request);
}

}  // namespace tocsin::agent
