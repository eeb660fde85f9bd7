#include "agent/job/job.hpp"

#include <fmt/format.h>

#include <utility>

#include "agent/protect/stamps.hpp"
#include "base/error.hpp"
#include "base/overloaded.hpp"
#include "base/phase_event.hpp"

namespace tocsin::agent {

using protocol::Phase;

namespace {

std::string describe_rollback(const protocol::Plan& plan) {
  if (!plan.fallback)
    return fmt::format("Rolling all ranks back to {}.",
                       plan.version != 0 ? "the last checkpoint" : "the start");
  return fmt::format(
      "Every rollback to checkpoint {} has failed, so the job tries checkpoint {}{}.",
      label_of(plan.fallback->failed), label_of(plan.fallback->version),
      plan.fallback->takes_files_back
          ? ",\n  from before a rank caught a signal. Its files go back too"
          : "");
}

// If its fallback is refused, a job ends for the failure that this was to cure.
FailureAttribution::Explanation explain_refusal(const protocol::Plan& plan,
                                                const std::string& why) {
  if (!plan.fallback) return {1, why};
  return {plan.fallback->status,
          fmt::format("{}\nThe job could not go back to checkpoint {} by itself: {}",
                      plan.fallback->explanation, label_of(plan.fallback->version), why)};
}

}  // namespace

Job::Job(const AgentContext& context, Attempt::Services services, Rollback* rollback)
    : context_(context),
      services_(services),
      rollback_(rollback),
      recovery_(*this, context.settings.self,
                {.shape = shape_of(context.settings),
                 .max_restarts = context.settings.max_restarts,
                 .protect = rollback != nullptr}),
      attempt_(std::make_unique<Attempt>(context, services, recovery_, nullptr)) {}

void Job::advance() {
  // No generation can begin or end while that process exists, unless this host is evicted.
  if (attempt_->local_processes().is_stuck()) {
    throw Error(
        "a process that it has killed has not exited within --outage-timeout\n  One of its file "
        "systems may not be answering.");
  }
  advance_sigterm_grace();
  recovery_.advance();
  if (recovery_.is_orphaned()) throw Error("all older nodes were lost before it had caught up");
  attempt_->early_exits().advance();
  attempt_->termination().advance();
}

void Job::advance_sigterm_grace() {
  Termination& termination = attempt_->termination();
  if (attempt_->attribution().is_stopped_by_sigterm()) termination.sigterm_grace().begin();
  if (termination.awaits_sigterm_grace() && services_.resources.note_saving)
    services_.resources.note_saving();
  if (recovery_.phase() == Phase::kill && !termination.sigterm_grace().is_running() &&
      !attempt_->local_processes().is_terminated())
    attempt_->kill();
}

const LocalProcesses* Job::running_processes() const {
  const LocalProcesses& processes = attempt_->local_processes();
  return has_run_ && !processes.is_terminated() ? &processes : nullptr;
}

void Job::close() {
  is_closed_ = true;
  attempt_->local_processes().terminate();
}

void Job::on_decided(const protocol::Decided& decided) {
  if (decided.key.group != agents_group) return attempt_->on_decided(decided);
  if (!is_closed_) recovery_.on_decided(decided.decision);
}

void Job::on_eviction(const protocol::Eviction& eviction) {
  evictions_.push_back(eviction);
  attempt_->on_eviction(eviction);
}

void Job::on_view(const protocol::ViewChanged& change) {
  recovery_.on_view(change);
  post_newcomer_count();
}

// The ranks of a protected job see only logical nodes.
void Job::post_newcomer_count() {
  if (rollback_ == nullptr)
    attempt_->local_processes().board().set_newcomer_count(context_.settings.newcomer_count);
}

void Job::brief(NodeId newcomer, const protocol::Recovery::Briefing& briefing) {
  Welcome welcome{.briefing = briefing};
  if (rollback_ != nullptr) rollback_->describe_run(welcome);
  for (protocol::Fact& fact : context_.node.facts()) {
    if (auto* known = std::get_if<protocol::Announcement>(&fact))
      welcome.announcements.push_back(std::move(*known));
  }
  context_.node.send(newcomer, wire::encode(AgentMessage{std::move(welcome)}));
}

void Job::on_welcome(const Welcome& welcome) {
  if (rollback_ != nullptr && !recovery_.knows_plan()) rollback_->join_run(welcome);
  recovery_.on_briefing(welcome.briefing);
}

void Job::on_spawn_request(const SpawnRequest& request) {
  if (!recovery_.knows_plan() || request.parent.attempt > attempt_->number() ||
      recovery_.phase() < Phase::run)
    return early_spawns_.push_back(request);
  attempt_->spawner().on_spawn_request(request);
}

void Job::serve_early_spawns() {
  for (const SpawnRequest& request : std::exchange(early_spawns_, {})) on_spawn_request(request);
}

protocol::Recovery::HostState Job::state() {
  LocalProcesses& processes = attempt_->local_processes();
  processes.remove_exited();
  const bool may_succeed = rollback_ != nullptr && recovery_.phase() >= Phase::run &&
                           recovery_.phase() <= Phase::finalize;
  const bool is_gone = processes.is_gone() && (!may_succeed || rollback_->secure_results());
  const bool has_grace = attempt_->attribution().has_abort_with_grace() ||
                         attempt_->termination().sigterm_grace().is_running();
  return {.flags = attempt_->attribution().status_flags(),
          .has_grace = has_grace && !processes.is_terminated(),
          .is_spawning = attempt_->spawner().is_waiting(),
          .is_finalizing = processes.all_finalizing_or_ended(),
          .is_gone = is_gone && !attempt_->is_judging_exits() && attempt_->has_delivered_output()};
}

bool Job::survives_evictions() const {
  return rollback_ != nullptr || recovery_.has_generations_left() ||
         attempt_->attribution().status_flags().has(protocol::StatusFlag::handles_errors);
}

protocol::CheckpointNeed Job::checkpoint_need() const {
  using enum protocol::CheckpointNeed;
  if (rollback_ != nullptr) return any;
  const LocalProcesses& processes = attempt_->local_processes();
  if (!processes.all_finalizing_or_ended()) return newest;
  if (!attempt_->placement().has_ranks(context_.settings.self)) return unknown;
  const protocol::StatusFlags flags = attempt_->attribution().status_flags();
  return flags.has(protocol::StatusFlag::handles_errors) && !flags.cut_short() ? none : newest;
}

bool Job::take_spawn_requested() { return attempt_->spawner().take_spawn_requested(); }

protocol::KnownDeaths Job::known_deaths() {
  return attempt_->attribution().ledger().known_deaths();
}

void Job::agree(ProcessId voter, const AgreementKey& key, const std::vector<ProcessId>& voters,
                const Vote& vote) {
  context_.node.agree(voter, key, voters, vote);
}

bool Job::needs_restore() const {
  return !has_run_ || attempt_->attribution().status_flags().has(protocol::StatusFlag::struck);
}

void Job::enter(Phase phase) {
  if (phase == Phase::prepare) replace_attempt();
  LocalProcesses& processes = attempt_->local_processes();
  // Nothing is begun in a generation that is already known to be cut short.
  if (phase <= Phase::run && attempt_->attribution().status_flags().cut_short()) return;
  if (rollback_ != nullptr) mark_earlier_run(phase);
  switch (phase) {
    case Phase::prepare:
    case Phase::undo:
    case Phase::restore:
      return rollback_ != nullptr ? begin_rollback_phase(phase) : processes.start_ranks();
    case Phase::run:
      has_run_ = true;
      if (rollback_ != nullptr) rollback_->resume(recovery_.plan(), *attempt_);
      return serve_early_spawns();
    case Phase::finalize:
      if (!processes.is_terminated()) processes.release();
      return;
    case Phase::kill:
      // Ranks that have saved themselves are to return from MPI_Finalize.
      attempt_->termination().sigterm_grace().is_running() ? processes.release() : attempt_->kill();
      return serve_early_spawns();
    case Phase::freeze:
      return freeze();
    case Phase::end:
      return attempt_->termination().on_end(recovery_.agreed_flags(), recovery_.first_host());
  }
}

// Another host may have had the Plan long before this one, so the protocols may already have
// reported revokes, deaths and announcements of the new generation.
void Job::make_attempt() {
  attempt_ = std::make_unique<Attempt>(context_, services_, recovery_, attempt_.get());
  has_run_ = false;
  post_newcomer_count();
  attempt_->on_lease(lease_);
  hold_traffic(traffic_held_until_);
  for (const protocol::Eviction& eviction : evictions_) attempt_->on_eviction(eviction);
  const auto replay = Overloaded{
      [&](ContextId group) { attempt_->on_revoked(group); },
      [&](const Death& death) { attempt_->on_died(death); },
      [&](const protocol::Announcement& known) { attempt_->on_announced(known); },
  };
  for (const protocol::Fact& fact : context_.node.facts()) std::visit(replay, fact);
}

void Job::replace_attempt() {
  const protocol::Plan& plan = recovery_.plan();
  const bool is_first = plan.generation == attempt_->number();
  if (is_first && plan.placement == attempt_->placement()) return;

  const std::string crash = attempt_->attribution().crash();
  const protocol::Placement earlier = attempt_->placement();
  const bool is_counted = plan.restarts > attempt_->restarts();
  make_attempt();
  const bool is_stopped = attempt_->attribution().status_flags().has(protocol::StatusFlag::stopped);
  if (!is_first && !is_stopped) report_recovery(crash, is_counted);
  if (!is_stopped && !plan.before_overfilling) warn_of_sharing(earlier);
}

// Until the undo is over, a resume may still be refused with nothing rolled back.
void Job::mark_earlier_run(Phase phase) {
  if (attempt_->number() == 0 && phase == Phase::prepare) {
    first_mark_.emplace(context_, services_.resources);
  } else if (first_mark_ && phase == Phase::restore) {
    if (attempt_->number() == 0) first_mark_->print_for_earlier_run(recovery_.plan().version);
    first_mark_.reset();
  }
}

void Job::warn_of_sharing(const protocol::Placement& earlier) const {
  const NodeId self = context_.settings.self;
  const protocol::Placement& placement = attempt_->placement();
  const std::size_t count = placement.blocks_on(self).size();
  if (count < 2 || count <= earlier.blocks_on(self).size()) return;
  context_.print(fmt::format(
      "no spare is left, so {} now runs the ranks of {} nodes, and the job will be slower\n"
      "To avoid that, give the job more --spare-nodes.",
      context_.describe(self), count));
}

void Job::report_recovery(const std::string& crash, bool is_counted) const {
  const protocol::Plan& plan = recovery_.plan();
  const AgentSettings& settings = context_.settings;
  LogEvent event{
      rollback_ != nullptr ? "rollback" : "restart", crash, {{"attempt", plan.generation}}};
  const std::uint32_t label = label_of(plan.version_of_processes());
  if (rollback_ != nullptr) event.details.push_back({"version", label});
  context_.log.record(std::move(event));
  if (rollback_ != nullptr && rollback_->repeats_work(plan.version))
    RollbackMark(context_, services_.resources).print(label);

  if (recovery_.first_host() != settings.self) return;
  const std::string next = rollback_ != nullptr ? describe_rollback(plan)
                           : !is_counted
                               ? "Starting all ranks again, since none is left to repair the job."
                               : fmt::format("Starting all ranks again: restart {} of at most {}.",
                                             plan.restarts, settings.max_restarts);
  context_.print(fmt::format("{}\n  {}", crash, next));
}

void Job::begin_rollback_phase(Phase phase) {
  const Generation generation = attempt_->number();
  rollback_->begin(phase, recovery_.plan(), *attempt_, [=, this](const PhaseResult& result) {
    if (generation != attempt_->number() || phase != recovery_.phase()) return;
    switch (result.kind) {
      case PhaseResult::Kind::ok:
        context_.log.record(phase_event(phase == Phase::prepare ? "fetched"
                                        : phase == Phase::undo  ? "undone"
                                                                : "restored"));
        return recovery_.on_phase_done(generation, phase);
      case PhaseResult::Kind::unfit:
        return attempt_->on_unfit(result.reason);
      case PhaseResult::Kind::unfit_for_files:
        if (attempt_->move_first_ranks(result.reason)) return;
        [[fallthrough]];
      case PhaseResult::Kind::fatal: {
        FailureAttribution::Explanation why = explain_refusal(recovery_.plan(), result.reason);
        why.is_beyond_hosts = result.kind == PhaseResult::Kind::fatal;
        return attempt_->attribution().stop(why);
      }
    }
  });
}

void Job::freeze() {
  const Generation generation = attempt_->number();
  HostHealth& health = services_.host_health;
  if (rollback_ == nullptr) {
    if (health.weigh_deaths()) health.exclude_for_deaths();
    protocol::Recovery::Frozen frozen{0, health.statement()};
    if (health.has_notice()) frozen.passed_over = {context_.settings.self};
    return recovery_.on_frozen(generation, std::move(frozen));
  }
  rollback_->freeze(generation, [this, generation, &health](std::uint64_t newest_version) {
    const auto finish = [=, this, &health](bool moves_ranks) {
      context_.log.record(phase_event("frozen"));
      if (moves_ranks) health.exclude_for_deaths();
      protocol::Recovery::Frozen frozen{newest_version, health.statement()};
      if (rollback_->hands_over_ranks()) frozen.crowded = context_.settings.self;
      frozen.room = rollback_->room();
      frozen.fallback = rollback_->wanted_fallback();
      frozen.passed_over = rollback_->passed_over();
      recovery_.on_frozen(generation, std::move(frozen));
    };
    health.weigh_deaths() ? rollback_->check_departure(finish) : finish(false);
  });
}

}  // namespace tocsin::agent
