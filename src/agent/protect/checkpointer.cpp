#include "agent/protect/checkpointer.hpp"

#include <algorithm>
#include <bit>
#include <iterator>
#include <ranges>

#include "agent/protect/host_vote.hpp"
#include "agent/protect/stamps.hpp"
#include "base/phase_event.hpp"
#include "base/processor_time.hpp"

namespace tocsin::agent {
namespace {

constexpr Duration readiness_interval = 10ms;
// Each try pauses the whole job. So after an obstacle, tries become both rarer and more patient.
constexpr Duration retry_delay_min = 20ms;
constexpr Duration retry_delay_max = 2s;
constexpr Duration parity_wait_max = 10min;

// A process that has departed may wait for one that is held, or leave a helper that never exits. So
// the rest are held for only a part of each period.
constexpr Duration departure_hold_max = 5s;
constexpr Duration departure_hold_period = 1min;

// The flags of the votes. Each holds for the job if it holds on every host.
constexpr std::uint64_t has_saved = 1;
constexpr std::uint64_t knows_why_to_halt = 2;
constexpr std::uint64_t has_parked = 4;
constexpr std::uint64_t is_blocked = 8;
constexpr std::uint64_t all_have_advanced = 16;
constexpr std::uint64_t none_has_advanced = 32;
constexpr std::uint64_t is_standing_still = 64;
constexpr std::uint64_t has_copied = 128;
constexpr std::uint64_t avoids_folder = 256;
constexpr std::uint64_t knows_of_stop = 512;
constexpr std::uint64_t knows_of_termination = 1024;
constexpr std::uint64_t has_no_still_segment = 2048;

// A host's note when it is ready. No image may hold a link to a process that has departed, whose
// announcement may still be on its way.
struct Population {
  std::vector<ProcessId> spawned;
  std::vector<ProcessId> departed;
  std::vector<ProcessId> last_spawned;
  HostLoad load;  // As predicted.
  NodeId host{};
  CheckpointInterval::FaultRate fault_rate;
  std::optional<std::uint8_t> busy_percent;
  std::string refusal;  // Set if it has no room for its images.

  // Every host gets every note, so a host sends one only for a generation's first checkpoint, and
  // when something has changed. `told` has the sizes from the earlier notes.
  [[nodiscard]] bool is_news(const std::map<NodeId, HostLoad>& told) const {
    if (!spawned.empty() || !departed.empty() || !last_spawned.empty() || !refusal.empty() ||
        !told.contains(host))
      return true;
    const auto differ = [](std::uint64_t one, std::uint64_t other, std::uint64_t parts) {
      return std::max(one, other) - std::min(one, other) > std::min(one, other) / parts;
    };
    // How well the memory packs varies from one checkpoint to the next.
    return differ(load.memory, told.at(host).memory, 64) ||
           differ(load.stored, told.at(host).stored, 16);
  }

  static auto fields(auto& self) {
    return std::tie(self.spawned, self.departed, self.last_spawned, self.load, self.host,
                    self.fault_rate, self.busy_percent, self.refusal);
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
      stamp_(stamp),
      confirmed_stamp_(restored_stamp),
      outlived_(restored_stamp),
      timer_(context_.loop, [this] { begin(); }) {
  timer_.start(interval.next_due(Clock::now()));
  on_demand();
}

void Checkpointer::on_demand() {
  // If another demand still stands, this halts again.
  if ((halted_at_ || parked_since_) && is_halt_called_off() && !has_lost_ranks()) {
    parked_since_.reset();  // Other hosts may go on before this one can.
    if (halted_at_) end_halt();
  }
  if (!is_resting_ || !is_wanted()) return;
  losses_.on_try("");  // The room may be back, so a command must not fail by what is old.
  timer_.start(Duration::zero());
}

bool Checkpointer::is_halt_called_off() const {
  const Demands& demands = services_.demands;
  if (halt_cause_ == HaltCause::departure)
    return demands.refusal_count() != refusals_at_halt_ || (halted_at_ && demands.is_stopping());
  return halt_cause_ == HaltCause::stop && demands.stop().refusal_count() != stop_refusals_at_halt_;
}

std::optional<store::Version> Checkpointer::halted_for_stop() const {
  return halt_cause_ != HaltCause::departure || has_lost_ranks() ? halted_at_ : std::nullopt;
}

void Checkpointer::end_halt() {
  halted_at_.reset();
  resume();
  is_resting_ = true;
  timer_.start(is_wanted() ? Clock::now() : interval_.next_due(Clock::now()));
}

bool Checkpointer::is_wanted() const {
  return must_halt() || services_.demands.wanted_stamp() > confirmed_stamp_;
}

// Then a rollback is about to follow, which would repeat whatever the others did until it.
bool Checkpointer::has_lost_ranks() const {
  for (std::size_t index = 0; index < context_.settings.nodes.size(); ++index) {
    const NodeId node = node_at(index);
    if (context_.node.is_evicted(node) && services_.attempt.placement().has_ranks(node))
      return true;
  }
  return false;
}

bool Checkpointer::must_halt() const {
  return services_.demands.halts(services_.attempt.placement());
}

// The program's rate since the last checkpoint may show that this cost more than it had seemed to.
bool Checkpointer::extends_rest() {
  if (!std::exchange(may_revise_cost_, false) || !is_resting_ || is_wanted()) return false;
  CheckpointCost revised = cost_;
  revised.before += stretch_so_far();
  interval_.revise_cost(revised.total());
  timer_.start(interval_.next_due(parked_at_ + cost_.pause));
  return true;
}

void Checkpointer::begin() {
  if (extends_rest()) return;
  is_resting_ = false;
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
  return retry_delay_ != Duration::zero() || readiness_wait_ || lacks_room_for_parity_ ||
         (is_past_finalize() && !services_.attempt.local_processes().is_gone());
}

std::optional<Instant> Checkpointer::step_began() const {
  const bool has_parked_all = question_ == Question::saved || awaits_copies_;
  if (is_resting_ || halted_at_ || (is_obstructed() && !has_parked_all)) return std::nullopt;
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
  return obstacle.lack == Obstacle::Lack::memory && confirmed_stamp_ != 0;
}

void Checkpointer::on_reserved(const std::optional<Obstacle>& obstacle) {
  if (obstacle && !can_wait_for_room(*obstacle)) return note(*obstacle);
  Attempt& attempt = services_.attempt;
  const Population population{snapshot_->spawned(),
                              attempt.early_exits().take_recent(),
                              attempt.local_processes().last_spawned(),
                              snapshot_->predicted_load(),
                              context_.settings.self,
                              interval_.fault_rate(Clock::now()),
                              attempt.busy_gauge().percent(),
                              obstacle ? obstacle->text : ""};
  const bool is_news = population.is_news(loads_) || context_.settings.protect->replaces_slow_hosts;
  const auto finding = outlived_.examine(count_operations(attempt.local_processes()));
  vote({.flags = (deadlock_check_.is_blocked(attempt.local_processes()) ? is_blocked : 0) |
                 (finding.all_have_advanced ? all_have_advanced : 0) |
                 (finding.none_has_advanced ? none_has_advanced : 0) |
                 (awaits_progress() ? is_standing_still : 0),
        .notes = std::vector<Bytes>(is_news ? 1 : 0, wire::encode(population))});
}

// With --hang-timeout, a job that is well soon begins another MPI operation. So a periodic
// checkpoint waits for one, or else the rollback that is to cure a hang would restore it.
bool Checkpointer::awaits_progress() {
  if (!context_.settings.hang_timeout || is_wanted()) return false;
  const OperationCounts counts = count_operations(services_.attempt.local_processes());
  if (!counts_when_due_) counts_when_due_ = counts;
  return counts == counts_when_due_;
}

void Checkpointer::on_decided(const protocol::Decided& decided) {
  if (decided.key.group != checkpoint_group(services_.attempt.number())) return;
  // A rollback is about to follow.
  if (std::ranges::any_of(decided.decision.dead, [this](ProcessId voter) {
        return services_.attempt.placement().has_ranks(voter.node);
      })) {
    return;
  }
  ++round_;
  step_began_ = Clock::now();
  switch (std::exchange(question_, Question::ready)) {
    case Question::ready:
      return on_all_ready(decided.decision);
    case Question::parked:
      return on_parking_decided(decided.decision);
    case Question::saved:
      return on_saving_decided(decided.decision);
    case Question::copied:
      return on_all_copied();
  }
}

void Checkpointer::on_all_ready(const Decision& decision) {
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
    interval_.on_heard(Clock::now(), host->fault_rate);
    loads_[host->host] = host->load;
    roster_.spawned.insert(roster_.spawned.end(), host->spawned.begin(), host->spawned.end());
    std::ranges::copy(host->last_spawned, std::back_inserter(roster_.last_spawned));
    for (const ProcessId process : host->departed) services_.attempt.early_exits().post(process);
  }
  std::ranges::sort(roster_.spawned);
  services_.sizes.record_hosts(loads_);
  shortage_.on_try(refusal);
  // No host awaits that version any more, and its buffers would be in the way of the next.
  if (std::exchange(has_failed_version_, false))
    services_.store.abandon_uncommitted(next_stamp(), confirmed_stamp_);
  if (!refusal.empty()) services_.store.give_up_aged();

  outlived_.on_agreed({.all_have_advanced = (decision.flags & all_have_advanced) != 0,
                       .none_has_advanced = (decision.flags & none_has_advanced) != 0});
  if (has_checkpoint_folder(context_.settings))
    services_.store.note_outlived({outlived_.by_all(), outlived_.by_any()});
  if ((decision.flags & is_blocked) != 0) return on_all_blocked();
  deadlock_check_.reset();
  blocked_since_.reset();
  deadlock_wait_.reset();
  if ((decision.flags & is_standing_still) != 0 || !refusal.empty()) {
    resume();
    return postpone();
  }

  ++stamp_;
  obstacles_.begin_try();
  parked_at_ = Clock::now();
  if (!first_try_) first_try_ = parked_at_;
  cost_.begin_next(end_stretch());
  question_ = Question::parked;
  if (is_past_finalize()) return vote({.flags = 0});
  spawn_hold_.set_parked(true);
  services_.attempt.progress_monitor().set_parked(true);
  services_.attempt.hang_watch().set_parked(true);
  snapshot_->park(std::max(retry_delay_, retry_delay_min),
                  std::bind_front(&Checkpointer::on_parked, this));
}

void Checkpointer::on_all_blocked() {
  if (!blocked_since_) blocked_since_ = Clock::now();
  if (is_deadlocked() && !deadlock_wait_ && context_.first_live_node() == context_.settings.self) {
    deadlock_wait_ = context_.waits.add(
        WaitKind::rank, "any rank to get on, since a checkpoint of a job that hangs is of no use",
        *blocked_since_);
  }
  resume();
  postpone();
}

bool Checkpointer::is_deadlocked() const {
  return blocked_since_ && Clock::now() - *blocked_since_ >= WaitRegistry::long_wait;
}

void Checkpointer::on_parked(const std::optional<Obstacle>& obstacle) {
  if (!obstacle) context_.log.record(phase_event("parked"));
  if (obstacle && !is_past_finalize()) {
    note(*obstacle);
    // Only the 1st, 2nd, 4th and so on, since an obstacle may last for hours.
    if (std::has_single_bit(++failed_parkings_)) {
      context_.log.record({"parking_failed",
                           obstacle->text,
                           {{"microseconds", (Clock::now() - parked_at_) / 1us}}});
    }
  }
  vote({.flags = (obstacle || is_past_finalize() ? 0 : has_parked) |
                 (snapshot_->uses_folder() || has_parity_failed_ ? 0 : avoids_folder)});
}

void Checkpointer::on_parking_decided(const Decision& decision) {
  if ((decision.flags & has_parked) == 0) {
    resume();
    return postpone();
  }
  question_ = Question::saved;
  precedes_departure_ = must_halt() && !services_.demands.is_stopping();
  refusals_at_halt_ = services_.demands.refusal_count();
  const auto save = [this](const std::optional<Obstacle>& obstacle) {
    if (obstacle) return on_saved(obstacle);
    snapshot_->save({stamp_, precedes_departure_, is_leaving()},
                    std::bind_front(&Checkpointer::on_saved, this));
  };
  // A host that has turned to the folder has no room for the parity of other hosts' images either.
  const bool follows_others = (decision.flags & avoids_folder) == 0 && !snapshot_->uses_folder();
  follows_others ? snapshot_->move_to_folder(save) : save(std::nullopt);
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
  const bool is_saved = !obstacle && !is_spoilt_ && !is_past_finalize() && snapshot_->is_complete();
  // After a refusal, the turn may have passed to hosts that were not saved as leavers.
  const std::uint64_t refusals = services_.demands.refusal_count();
  if (std::exchange(refusals_at_halt_, refusals) != refusals) precedes_departure_ = false;
  stop_refusals_at_halt_ = services_.demands.stop().refusal_count();
  halt_cause_ = HaltCause::departure;
  parked_since_ = stamp_;
  const bool halts = must_halt() && (precedes_departure_ || services_.demands.is_stopping());
  Remark remark{.shared = snapshot_->shared_nameless_file()};
  if (services_.attempt.placement().block_of_rank(0)->host == context_.settings.self)
    remark.pause_max_us = interval_.pause_max(Clock::now()) / 1us;
  const bool is_news = remark.shared || remark.pause_max_us > 0;
  vote({.flags = (is_saved ? has_saved : 0) | (halts ? knows_why_to_halt : 0) |
                 (services_.demands.is_stopping() ? knows_of_stop : 0) |
                 (services_.demands.termination() ? knows_of_termination : 0) |
                 (snapshot_->has_still_segments() ? 0 : has_no_still_segment) |
                 (snapshot_->must_stay_parked() ? 0 : has_copied),
        .notes = std::vector<Bytes>(is_news ? 1 : 0, wire::encode(remark))});
}

void Checkpointer::on_saving_decided(const Decision& decision) {
  cost_.pause = end_stretch().length;
  std::uint64_t pause_max_us = 0;
  std::optional<snapshot::files::SharedNamelessFile> shared;
  for (const Bytes& note : decision.notes) {
    const Remark remark = wire::decode<Remark>(note).value_or(Remark{});
    if (!shared) shared = remark.shared;
    pause_max_us = std::max(pause_max_us, remark.pause_max_us);
  }
  roster_.has_still_shards = (decision.flags & has_no_still_segment) == 0;
  shares_nameless_file_ = shared.has_value();
  if (shared) note({true, shared->reason, stamp_, shared->key});
  const bool all_saved = (decision.flags & has_saved) != 0 && !shared;
  if (all_saved) {
    obstacles_.clear();
    outlived_.on_saved(stamp_, count_operations(services_.attempt.local_processes()));
  }
  halts_ = all_saved && (decision.flags & knows_why_to_halt) != 0;
  if ((decision.flags & knows_of_stop) != 0) halt_cause_ = HaltCause::stop;
  if ((decision.flags & knows_of_termination) != 0) halt_cause_ = HaltCause::termination;
  keeps_one_copy_ = awaits_copies_ = all_saved && (decision.flags & has_copied) == 0;
  is_held_ = all_saved && !halts_ && !awaits_copies_ && pause_max_us > 0;
  if (is_held_) hold_.start(parked_at_ + std::chrono::microseconds(pause_max_us));
  if (!halts_ && !awaits_copies_ && !is_held_) resume();
  if (!all_saved) return postpone();
  on_all_saved();
}

bool Checkpointer::is_leaving() const {
  return precedes_departure_ && services_.demands.has_turn(context_.settings.self);
}

store::Version Checkpointer::version() const {
  return {stamp_, label_of(stamp_), roster_.shard_count(), context_.settings.job};
}

void Checkpointer::on_all_saved() {
  retry_delay_ = {};
  failed_parkings_ = 0;
  counts_when_due_.reset();
  spawn_hold_.on_taken();
  processor_time_before_ = processor_time();
  uses_folder_ = snapshot_->uses_folder();
  snapshot_->publish(version(), roster_, [this](const std::optional<Obstacle>& obstacle) {
    if (obstacle) return note(*obstacle);
    services_.store.await(version(), store::StorageLevel::memory, lifetime_,
                          std::bind_front(&Checkpointer::on_stored, this),
                          std::bind_front(&Checkpointer::on_lost_shard, this));
  });
}

void Checkpointer::on_stored(const std::string& error) {
  // A rank that ran could write, by RDMA, to the memory of one whose host has yet to copy it.
  if (error.empty() && awaits_copies_) {
    question_ = Question::copied;
    return vote({});
  }
  on_confirmed(version(), error);
}

void Checkpointer::end_hold() {
  cost_.pause += end_stretch().length;
  processor_time_before_ = processor_time();
  if (!halts_) resume();
}

void Checkpointer::on_all_copied() {
  awaits_copies_ = false;
  end_hold();
  on_stored("");
}

void Checkpointer::on_lost_shard(const std::string& reason) {
  // The version may be committed all the same, and then needs the other processes' memory as it
  // is. Only a rollback settles that.
  if (awaits_copies_) return services_.attempt.attribution().interrupt({1, reason});
  if (losses_.has_lasted(context_.settings.outage_timeout)) return note({false, reason});
  if (!losses_.refusal().empty()) retry_delay_ = retry_delay_max;
  losses_.on_try(reason);
  if (halts_ || hold_.running()) resume();
  postpone();
}

// Each try pauses the ranks, so the waits grow with the shortage, unless a checkpoint is asked for.
void Checkpointer::wait_for_room_for_parity(const std::string& reason) {
  losses_.on_try(reason);
  has_failed_version_ = lacks_room_for_parity_ = true;
  if (halts_ || hold_.running()) resume();
  retry_delay_ = retry_delay_max;
  is_resting_ = !is_wanted();
  timer_.start(is_resting_ ? std::clamp(losses_.length(), retry_delay_max, parity_wait_max)
                           : retry_delay_max);
}

void Checkpointer::on_confirmed(const store::Version& version, const std::string& error) {
  if (!error.empty()) {
    const bool may_use_folder = has_checkpoint_folder(context_.settings) && !awaits_copies_ &&
                                !std::exchange(has_parity_failed_, true);
    if (may_use_folder) return on_lost_shard(error);
    return awaits_copies_ || confirmed_stamp_ == 0 ? note({false, error})
                                                   : wait_for_room_for_parity(error);
  }
  confirmed_stamp_ = version.stamp;
  lacks_room_for_parity_ = false;
  losses_.on_try("");
  latency_ = Clock::now() - *std::exchange(first_try_, std::nullopt);
  const bool is_within_hold = hold_.running();
  if (is_within_hold) end_hold();
  cost_.after = end_stretch();
  // A spare has no rank to delay, and must not set the pace.
  if (services_.attempt.placement().has_ranks(context_.settings.self))
    cost_.store_processor_time = processor_time() - processor_time_before_;
  interval_.on_taken(parked_at_ + cost_.pause, cost_.total(), cost_.after.length);
  may_revise_cost_ = !halts_;
  if (is_held_) {
    interval_.holds().on_held(is_within_hold);
  } else if (!halts_) {
    interval_.holds().on_unheld(cost_.total(), cost_.pause + cost_.after.length);
  }
  if (halts_) {
    halted_at_ = version;
    snapshot_->halt();
  } else {
    is_resting_ = true;
    timer_.start(interval_.next_due(parked_at_ + cost_.pause));
    on_demand();
  }

  if (context_.first_live_node() == context_.settings.self) {
    const ImageTally saved = snapshot_->tally();
    context_.log.record({"checkpoint",
                         "every rank was parked and saved",
                         {{"version", version.label},
                          {"ranks", roster_.rank_count},
                          {"state", "saved"},
                          {"parked_ns", wall_clock_ns() - (Clock::now() - parked_at_) / 1ns},
                          {"microseconds", cost_.pause / 1us},
                          {"cost_us", cost_.total() / 1us},
                          {"held", is_held_ ? 1 : 0},
                          {"node_bytes", static_cast<std::int64_t>(saved.end + saved.still)},
                          {"node_still_bytes", static_cast<std::int64_t>(saved.still)},
                          {"node_memory_bytes", static_cast<std::int64_t>(saved.memory)},
                          {"notes", note_count_},
                          {"interval_ms", interval_.get(parked_at_ + cost_.pause) / 1ms}}});
  }
  on_confirmed_(version, parked_at_, cost_.total());
}

std::uint64_t Checkpointer::mean_operations() const {
  const auto counts = count_operations(services_.attempt.local_processes());
  std::uint64_t sum = 0;
  for (const std::uint64_t count : counts | std::views::values) sum += count;
  return counts.empty() ? 0 : sum / counts.size();
}

CheckpointCost::Stretch Checkpointer::stretch_so_far() const {
  // The mean may fall when a process ends or is spawned.
  return {Clock::now() - stretch_began_,
          std::max(mean_operations(), operations_before_) - operations_before_};
}

CheckpointCost::Stretch Checkpointer::end_stretch() {
  const CheckpointCost::Stretch stretch = stretch_so_far();
  stretch_began_ += stretch.length;
  operations_before_ = mean_operations();
  return stretch;
}

void Checkpointer::resume() {
  hold_.stop();
  parked_since_.reset();
  snapshot_->resume();
  spawn_hold_.set_parked(false);
  services_.attempt.progress_monitor().set_parked(false);
  services_.attempt.hang_watch().set_parked(false);
}

void Checkpointer::postpone() {
  retry_delay_ = std::clamp(2 * retry_delay_, retry_delay_min, retry_delay_max);
  timer_.start(retry_delay_);
}

void Checkpointer::note(const Obstacle& obstacle) {
  if (obstacle.lack == Obstacle::Lack::folder) services_.store.give_up_aged();
  if (can_wait_for_room(obstacle)) return;  // The next try tells all hosts.
  if (!obstacles_.add(obstacle, Clock::now()) || std::exchange(has_given_up_, true)) return;
  services_.attempt.attribution().stop({1, "--protect cannot save this job: " + obstacle.text});
}

void Checkpointer::on_report(ProcessId process, const board::CheckpointMessage& report) {
  const auto obstacle = snapshot_ ? snapshot_->on_report(process, report) : std::nullopt;
  if (obstacle && !is_past_finalize()) note(*obstacle);
}

void Checkpointer::on_place_regions(Process& process, const board::PlaceRegions& request) {
  if (snapshot_) process.send(snapshot_->place(process.id(), request));
}

void Checkpointer::vote(const Vote& vote) {
  const ContextId group = checkpoint_group(services_.attempt.number());
  vote_as_host(context_, services_.attempt.hosts(), {.group = group, .sequence = round_}, vote);
}

}  // namespace tocsin::agent
