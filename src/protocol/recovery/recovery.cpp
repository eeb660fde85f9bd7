#include "protocol/recovery/recovery.hpp"

#include <algorithm>
#include <limits>
#include <utility>

namespace tocsin::protocol {

namespace {

// A note in a vote: the seats that were taken since the voters last changed, as of one view.
struct Newcomers {
  // Tells this note from the other kinds, none of which can begin with so large a number.
  static constexpr std::uint64_t mark = UINT64_MAX;

  std::uint64_t kind = mark;
  std::uint32_t view = 0;
  std::uint32_t seat_count = 0;
  std::vector<NodeId> members;  // Those not evicted again.

  static auto fields(auto& self) {
    return std::tie(self.kind, self.view, self.seat_count, self.members);
  }
};

// Hosts that leave may take the last ranks with them, so that none is left to start replacements.
// Those then start as a new generation, which does not count against --max-restarts.
bool is_vacated(StatusFlags flags) {
  return flags.has(StatusFlag::handed_over) && !flags.has(StatusFlag::aborted) &&
         !flags.has(StatusFlag::exited_nonzero) && !flags.has(StatusFlag::succeeded);
}

// Of several hosts' wishes the oldest wins. One is stale if the job has had a checkpoint since.
void choose_fallback(Plan& plan, const std::set<Fallback>& wanted) {
  const auto chosen = std::ranges::find_if(wanted, [&](const Fallback& each) {
    return each.failed == plan.version || each.version == plan.version;
  });
  plan.fallback = chosen != wanted.end() ? std::optional(*chosen) : std::nullopt;
  if (plan.fallback && plan.fallback->takes_files_back) plan.version = plan.fallback->version;
}

}  // namespace

Recovery::Recovery(Host& host, NodeId self, const Policy& policy)
    : host_(host),
      self_(self),
      policy_(policy),
      plan_{.placement = Placement(policy.shape)},
      seat_count_(static_cast<std::uint32_t>(policy.shape.host_count)),
      first_unbriefed_(node_at(seat_count_)),
      seats_in_view_(seat_count_) {
  for (std::size_t index = 0; index < seat_count_; ++index) {
    voters_.push_back(voter(node_at(index)));
    plan_.hosts.push_back(node_at(index));
    members_.insert(node_at(index));
  }
}

void Recovery::start() {
  if (!is_voter(self_)) return;
  if (!policy_.protect) return begin_generation();
  agreed_.set(StatusFlag::interrupted);
  agreed_phase_ = Phase::kill;
  enter(Phase::freeze);
}

void Recovery::advance() {
  if (phase_ == Phase::end) return;
  if (briefing_) follow_briefing();
  if (!knows_plan()) return;
  brief_newcomers();
  HostState state = host_.state();
  // A job that waits for a host gives up its plan when one joins.
  const bool has_awaited_host =
      plan_.before_overfilling && seats_in_view_ > plan_.placement.seat_count();
  state.flags.set(StatusFlag::interrupted, has_awaited_host);
  if (phase_ < Phase::kill && state.flags.cut_short() && !state.has_grace) {
    enter(Phase::kill);
    state = host_.state();
  }
  if (!is_voter(self_)) return;
  state.flags.remember(agreed_);
  state.flags.set(StatusFlag::interrupted, has_awaited_host);
  if (phase_ == Phase::kill && state.is_gone && may_recover(state.flags)) enter(Phase::freeze);
  if (has_voted_) return;
  const bool has_finished = !state.is_spawning && has_finished_phase(state);
  // A newcomer must not wait for the job's end to get its vote, since all voters may be lost by
  // then.
  const bool has_newcomers = phase_ == Phase::run && seats_in_view_ > seat_count_;
  state.flags.set(StatusFlag::early, !has_finished);
  if (has_finished || has_newcomers) vote(state);
}

void Recovery::on_view(const ViewChanged& change) {
  view_ = change.view;
  for (const Admission& admission : change.admissions) members_.insert(admission.node);
  seats_in_view_ += change.admissions.size();
  for (const Eviction& eviction : change.evictions) {
    members_.erase(eviction.node);
    briefed_in_round_.erase(eviction.node);
  }
}

// Seats get their votes in order, so the first member is a voter if any is. If it is lost, the next
// one sends every Briefing again.
void Recovery::brief_newcomers() {
  if (*members_.begin() != self_ || !is_voter(self_) || !has_run_) return;
  for (auto member = members_.lower_bound(first_unbriefed_); member != members_.end(); ++member) {
    if (*member == self_) continue;
    const auto [last, is_first] = briefed_in_round_.emplace(*member, round_);
    if (std::exchange(last->second, round_) == round_ && !is_first) continue;
    host_.brief(*member, {plan_, agreed_phase_, agreed_.as_flags(), round_, voters_, seat_count_});
  }
}

void Recovery::on_briefing(Briefing briefing) {
  if (!is_voter(self_) && briefing.round >= (briefing_ ? briefing_->round : round_))
    briefing_ = std::move(briefing);
}

void Recovery::follow_briefing() {
  const bool is_new_plan = !has_begun_ || briefing_->plan.generation != plan_.generation;
  if (is_new_plan && has_begun_) {
    // A host that was then lost may have spawned a process here, unknown to the other voters.
    if (phase_ < Phase::kill) enter(Phase::kill);
    if (!host_.state().is_gone) return;
  }
  Briefing briefing = *std::exchange(briefing_, std::nullopt);
  plan_ = std::move(briefing.plan);
  round_ = briefing.round;
  voters_ = std::move(briefing.voters);
  seat_count_ = briefing.seat_count;
  first_unbriefed_ = self_;
  has_begun_ = has_run_ = true;
  if (is_new_plan) {
    // In a protected job, this node has nothing to do before the next rollback.
    phase_ = agreed_phase_ = Phase::run;
    host_.adopt_plan();
    if (!policy_.protect) begin_generation();
  }
  agreed_ = StatusFlags::from_flags(briefing.agreed_flags);
  enter_agreed(briefing.agreed_phase);
}

std::vector<Bytes> Recovery::seat_newcomers(std::vector<Bytes> notes, bool may_seat) {
  first_unbriefed_ = node_at(seat_count_);
  Newcomers latest{.seat_count = seat_count_};
  std::erase_if(notes, [&](const Bytes& note) {
    const std::optional<Newcomers> named = wire::decode<Newcomers>(note);
    if (!named || named->kind != Newcomers::mark) return false;
    if (may_seat && named->view > latest.view) latest = *named;
    return true;
  });
  seat_count_ = latest.seat_count;
  std::ranges::transform(latest.members, std::back_inserter(voters_), voter);
  return notes;
}

bool Recovery::is_voter(NodeId host) const {
  return std::ranges::binary_search(voters_, voter(host));
}

std::set<NodeId> Recovery::evicted() const {
  std::set<NodeId> hosts;
  for (std::size_t index = 0; index < seat_count_; ++index) {
    if (!is_voter(node_at(index))) hosts.insert(node_at(index));
  }
  return hosts;
}

void Recovery::on_phase_done(Generation generation, Phase phase) {
  is_phase_done_ |= generation == plan_.generation && phase == phase_;
}

void Recovery::on_frozen(Generation generation, Frozen frozen) {
  if (generation != plan_.generation || phase_ != Phase::freeze) return;
  // A newcomer's store learns of the commits from the older stores. If those are all lost and it
  // knows of none, then a confirmed checkpoint may exist all the same.
  has_lost_history_ =
      policy_.protect && frozen.newest_version == 0 && *members_.begin() > plan_.hosts.back();
  if (has_lost_history_) return;
  frozen_ = std::move(frozen);
  is_phase_done_ = true;
}

bool Recovery::has_finished_phase(const HostState& state) const {
  if (phase_ == Phase::run) return state.is_finalizing;
  if (phase_ == Phase::finalize || phase_ == Phase::kill) return state.is_gone;
  // A host that has learned that no generation will follow does not wait for its store.
  return is_phase_done_ || (phase_ == Phase::freeze && !may_recover(state.flags));
}

void Recovery::vote(const HostState& state) {
  const bool is_frozen = phase_ == Phase::freeze && is_phase_done_;
  StatusFlags flags = state.flags;
  flags.set(StatusFlag::spawned, host_.take_spawn_requested());
  flags.set(StatusFlag::running, !state.is_gone);
  // The next plan must wait for a round that seats the awaited host.
  flags.set(StatusFlag::unfrozen,
            !is_frozen || (plan_.before_overfilling && seats_in_view_ > seat_count_));
  Vote vote{.flags = flags.as_flags()};
  if (is_frozen) {
    vote.notes = {wire::encode(frozen_)};
  } else if (phase_ < Phase::kill && state.is_gone && !policy_.protect) {
    vote.notes = as_notes(host_.known_deaths());
  }
  if (seats_in_view_ > seat_count_) {
    vote.notes.push_back(wire::encode(
        Newcomers{.view = view_,
                  .seat_count = seats_in_view_,
                  .members = {members_.lower_bound(node_at(seat_count_)), members_.end()}}));
    std::ranges::sort(vote.notes);
  }
  has_voted_ = true;
  host_.agree(voter(self_), {.group = agents_group, .sequence = round_}, voters_, vote);
}

void Recovery::on_decided(const Decision& decision) {
  has_voted_ = false;
  ++round_;
  const StatusFlags flags = StatusFlags::from_flags(decision.flags);
  agreed_.remember(flags);
  forget_voters(decision.dead);
  const bool lost_a_host = !decision.dead.empty();

  const bool makes_plan = !flags.has(StatusFlag::unfrozen) && may_recover(agreed_);
  const std::size_t old_voter_count = voters_.size();
  // In a protected job, a host that has not frozen cannot take part in the rollback that follows.
  const std::vector<Bytes> notes = seat_newcomers(
      decision.notes,
      !policy_.protect ||
          (!makes_plan && has_run_ && (agreed_phase_ >= Phase::run || plan_.before_overfilling)));
  if (makes_plan) {
    make_plan(notes);
    return begin_generation();
  }
  // Even a lost spare may have had a share of the undoing to do.
  agreed_.set(StatusFlag::interrupted, lost_a_host && agreed_phase_ < Phase::run);
  if (agreed_.cut_short()) enter_agreed(Phase::kill);

  if (agreed_phase_ < Phase::run) {
    return enter_agreed(static_cast<Phase>(static_cast<int>(agreed_phase_) + 1));
  }
  // A lost host may have spawned a process on another host without reporting it.
  if (lost_a_host || flags.has(StatusFlag::spawned) || flags.has(StatusFlag::early)) return;
  if (voters_.size() > old_voter_count) return;  // The newcomers may have processes.
  if (flags.has(StatusFlag::running)) return enter_agreed(Phase::finalize);
  // Otherwise the job has failed anyway, and a host that knew so has sent no such notes.
  if (!agreed_.cut_short() && !agreed_.crashed()) {
    untold_death_ = find_untold_death(notes);
    agreed_.set(StatusFlag::untold_death, untold_death_.has_value());
  }
  enter_agreed(may_recover(agreed_) ? Phase::kill : Phase::end);
}

void Recovery::forget_voters(const std::vector<ProcessId>& dead) {
  if (dead.empty()) return;
  std::erase_if(voters_, [&](ProcessId each) { return std::ranges::binary_search(dead, each); });
}

void Recovery::make_plan(const std::vector<Bytes>& notes) {
  if (has_begun_) ++plan_.generation;
  if (has_begun_ && !is_vacated(agreed_)) ++plan_.restarts;
  plan_.version = 0;
  plan_.hosts.resize(voters_.size());
  std::ranges::transform(voters_, plan_.hosts.begin(), &ProcessId::node);
  Exclusions exclusions(voters_.size());
  std::vector<NodeId> crowded;
  RankLimits limits;
  SharedMachines machines;
  std::set<NodeId> passed_over;
  std::set<Fallback> fallbacks;
  for (const Bytes& note : notes) {
    std::optional<Frozen> frozen = wire::decode<Frozen>(note);
    if (!frozen) continue;
    plan_.version = std::max(plan_.version, frozen->newest_version);
    if (const std::optional<Room>& room = frozen->room) {
      machines[room->host] = room->machine;
      if (room->ranks_max) limits[room->machine] = *room->ranks_max;
    }
    if (frozen->fallback) fallbacks.insert(*frozen->fallback);
    if (frozen->crowded) crowded.push_back(*frozen->crowded);
    passed_over.insert(frozen->passed_over.begin(), frozen->passed_over.end());
    if (frozen->exclusion && is_voter(frozen->exclusion->host)) {
      exclusions.add(std::move(*frozen->exclusion));
    }
  }
  choose_fallback(plan_, fallbacks);

  for (const Placement::Block& block : plan_.placement.blocks()) {
    if (!is_voter(block.host) && std::ranges::count(plan_.lost, block.node) == 0) {
      plan_.lost.push_back(block.node);
    }
  }
  std::set<NodeId> unavailable = evicted();
  for (const Exclusion* exclusion : exclusions.in_force()) unavailable.insert(exclusion->host);
  if (policy_.protect) {
    move_ranks(unavailable, limits, machines, passed_over);
  } else {
    if (unavailable.size() + passed_over.size() < seat_count_) unavailable.merge(passed_over);
    plan_.placement = Placement(policy_.shape.with_seats(seat_count_), unavailable);
  }
  unavailable.merge(passed_over);
  std::ranges::sort(crowded);
  for (const NodeId host : crowded) plan_.placement = plan_.placement.relieving(host, unavailable);
}

void Recovery::move_ranks(const std::set<NodeId>& unavailable, const RankLimits& limits,
                          const SharedMachines& machines, const std::set<NodeId>& passed_over) {
  const Placement before =
      plan_.before_overfilling.value_or(plan_.placement).with_seats(seat_count_);
  plan_.placement = before.without(unavailable, limits, machines, passed_over);
  auto ranks = plan_.placement.ranks_by_machine(machines);
  const bool is_overfilled = std::ranges::any_of(
      limits, [&](const auto& limit) { return ranks[limit.first] > limit.second; });
  plan_.before_overfilling = is_overfilled ? std::optional(before) : std::nullopt;
}

void Recovery::begin_generation() {
  has_begun_ = true;
  agreed_ = {};
  untold_death_.reset();
  agreed_phase_ = Phase::prepare;
  enter(Phase::prepare);
  if (!policy_.protect) enter_agreed(Phase::run);
}

void Recovery::enter_agreed(Phase phase) {
  agreed_phase_ = std::max(agreed_phase_, phase);
  if (phase > phase_) enter(phase);
  if (phase == Phase::run) plan_.lost.clear();
  has_run_ |= phase == Phase::run;
}

void Recovery::enter(Phase phase) {
  phase_ = phase;
  is_phase_done_ = false;
  host_.enter(phase);
}

// A protected program's abort is its own failure, unless a fault struck too. The dead lose their
// file locks at once, so a survivor may have read what they left half written. If the failure is
// the program's own after all, the next generation repeats it.
bool Recovery::may_recover(StatusFlags flags) const {
  if (policy_.protect && flags.has(StatusFlag::aborted) && !flags.has(StatusFlag::struck))
    return false;
  return flags.crashed() && !is_final(flags) && (has_generations_left() || is_vacated(flags));
}

bool Recovery::has_generations_left() const {
  return plan_.restarts <
         (policy_.protect ? std::numeric_limits<Generation>::max() : policy_.max_restarts);
}

// An abort may be the answer to a death whose notice is still in transit, so it could yet lead to a
// restart or a rollback.
bool Recovery::is_final(StatusFlags flags) const {
  return flags.has(StatusFlag::stopped) ||
         (flags.has(StatusFlag::aborted) &&
          (flags.has(StatusFlag::incurable) || !has_generations_left()));
}

}  // namespace tocsin::protocol
