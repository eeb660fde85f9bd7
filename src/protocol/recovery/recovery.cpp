#include "protocol/recovery/recovery.hpp"

#include <algorithm>
#include <limits>
#include <utility>

namespace tocsin::protocol {

Recovery::Recovery(Host& host, NodeId self, const Policy& policy)
    : host_(host), self_(self), policy_(policy), plan_{.placement = Placement(policy.shape)} {
  for (std::size_t index = 0; index < policy.shape.host_count; ++index) {
    voters_.push_back(voter(node_at(index)));
  }
}

void Recovery::start() {
  if (!policy_.protect) return begin_generation();
  agreed_.set(StatusFlag::interrupted);
  agreed_phase_ = Phase::kill;
  enter(Phase::freeze);
}

void Recovery::advance() {
  if (phase_ == Phase::end) return;
  HostState state = host_.state();
  if (phase_ < Phase::kill && state.flags.cut_short() && !state.has_grace) {
    enter(Phase::kill);
    state = host_.state();
  }
  state.flags.remember(agreed_);
  if (phase_ == Phase::kill && state.is_gone && may_recover(state.flags)) enter(Phase::freeze);
  if (!has_voted_ && !state.is_spawning && has_finished_phase(state)) vote(state);
}

void Recovery::on_phase_done(Generation generation, Phase phase) {
  is_phase_done_ |= generation == plan_.generation && phase == phase_;
}

void Recovery::on_frozen(Generation generation, Frozen frozen) {
  if (generation != plan_.generation || phase_ != Phase::freeze) return;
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
  flags.set(StatusFlag::unfrozen, !is_frozen);
  Vote vote{.flags = flags.as_flags()};
  if (is_frozen) {
    vote.notes = {wire::encode(frozen_)};
  } else if (phase_ < Phase::kill && state.is_gone && !policy_.protect) {
    vote.notes = as_notes(host_.known_deaths());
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

  if (!flags.has(StatusFlag::unfrozen) && may_recover(agreed_)) {
    make_plan(decision.notes);
    return begin_generation();
  }
  // Even a lost spare may have had a share of the undoing to do.
  agreed_.set(StatusFlag::interrupted, lost_a_host && agreed_phase_ < Phase::run);
  if (agreed_.cut_short()) enter_agreed(Phase::kill);

  if (agreed_phase_ < Phase::run) {
    return enter_agreed(static_cast<Phase>(static_cast<int>(agreed_phase_) + 1));
  }
  // A lost host may have spawned a process on another host without reporting it.
  if (lost_a_host || flags.has(StatusFlag::spawned)) return;
  if (flags.has(StatusFlag::running)) return enter_agreed(Phase::finalize);
  // Otherwise the job has failed anyway, and a host that knew so has sent no such notes.
  if (!agreed_.cut_short() && !agreed_.crashed()) {
    untold_death_ = find_untold_death(decision.notes);
    agreed_.set(StatusFlag::untold_death, untold_death_.has_value());
  }
  enter_agreed(may_recover(agreed_) ? Phase::kill : Phase::end);
}

void Recovery::forget_voters(const std::vector<ProcessId>& dead) {
  if (dead.empty()) return;
  std::erase_if(voters_, [&](ProcessId each) { return std::ranges::binary_search(dead, each); });
  for (const ProcessId each : dead) evicted_.insert(each.node);
}

void Recovery::make_plan(const std::vector<Bytes>& notes) {
  if (has_begun_) ++plan_.generation;
  plan_.version = 0;
  Exclusions exclusions(voters_.size());
  for (const Bytes& note : notes) {
    std::optional<Frozen> frozen = wire::decode<Frozen>(note);
    if (!frozen) continue;
    plan_.version = std::max(plan_.version, frozen->newest_version);
    if (frozen->exclusion && !evicted_.contains(frozen->exclusion->host)) {
      exclusions.add(std::move(*frozen->exclusion));
    }
  }

  for (const Placement::Block& block : plan_.placement.blocks()) {
    if (evicted_.contains(block.host) && std::ranges::count(plan_.lost, block.node) == 0) {
      plan_.lost.push_back(block.node);
    }
  }
  std::set<NodeId> unavailable = evicted_;
  for (const Exclusion* exclusion : exclusions.in_force()) unavailable.insert(exclusion->host);
  plan_.placement = policy_.protect ? plan_.placement.without(unavailable)
                                    : Placement(policy_.shape, unavailable);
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
  return flags.crashed() && !is_final(flags) && has_generations_left();
}

bool Recovery::has_generations_left() const {
  return plan_.generation <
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
