#include "agent/protect/protection.hpp"

#include <fmt/format.h>

#include "agent/job/wording.hpp"
#include "agent/protect/stamps.hpp"
#include "base/context_id_ranges.hpp"
#include "base/overloaded.hpp"

namespace tocsin::agent {
namespace {

using protocol::Phase;
using PhaseHandler = std::function<void(PhaseResult)>;

// Goes on with `next` if a step on the files succeeds. Otherwise the job cannot go on.
FileRollback::Handler unless_failed(PhaseHandler done, std::function<void()> next) {
  return [done = std::move(done), next = std::move(next)](const std::string& error) {
    error.empty() ? next() : done({PhaseResult::Kind::fatal, error});
  };
}

FileRollback::Handler finishing(const PhaseHandler& done) {
  return unless_failed(done, [done] { done({}); });
}

}  // namespace

Protection::Protection(const AgentContext& context, CheckpointServerHost& checkpoint_server,
                       const protocol::Exclusions& exclusions, PlannedExits::Handlers exits)
    : context_(context),
      store_(context.loop, checkpoint_server),
      files_(context),
      departure_(context, store_, room_, exclusions, [this] { on_demand(); }),
      interval_(context.settings.protect->interval, Clock::now()),
      exits_(context, store_, carry_limit_, departure_, std::move(exits), [this] { on_demand(); }) {
}

void Protection::freeze(Generation ended, std::function<void(std::uint64_t)> done) {
  store_.expect_ranks(0);  // How many is known only with the plan.
  if (!run_) return begin_run(done);
  if (current_ && current_->checkpointer && current_->checkpointer->parked_since())
    parked_since_ = current_->checkpointer->parked_since();
  room_.stop_waiting();
  exits_.set_is_onlooker(false);
  current_.reset();
  if (!frozen_at_) frozen_at_ = Clock::now();
  accounts_.on_stopped();
  // An undo that was cut short must end before the next generation begins.
  files_.sync(lifetime_, [this, ended, done = std::move(done)](const std::string&) {
    settle(first_stamp_of(*run_, ended + 1), [this, done](std::uint64_t version) {
      finish_freeze_ = std::bind_front(done, version);
      try_to_finish_freeze();
    });
  });
}

void Protection::try_to_finish_freeze() {
  if (finish_freeze_ && !exits_.holds_rollback()) std::exchange(finish_freeze_, nullptr)();
}

void Protection::check_departure(std::function<void(bool)> done) {
  on_departure_checked_ = std::move(done);
  departure_.forget();
  try_to_finish_check();
}

void Protection::try_to_finish_check() {
  if (const auto refusal = departure_.refusal_of({settled_, {context_.settings.self}}))
    std::exchange(on_departure_checked_, nullptr)(refusal->empty());
}

void Protection::on_query(NodeId from, const ArrivalQuery& query, Program& program) {
  // A refusal in an earlier turn was for the load of that turn's hosts together.
  const Demands& demands = exits_.demands();
  arrivals_.forget_refusals([&](NodeId host) {
    return demands.has_turn(from) && !demands.has_turn(host) && !context_.node.is_evicted(host);
  });
  if (run_) return arrivals_.on_query(from, query, program);
  arrivals_.answer(from, {query.number, "a node that has just joined has yet to catch up"});
}

// A host that has left cannot tell whom it has passed over, so those tell for themselves.
std::vector<NodeId> Protection::passed_over() const {
  std::vector<NodeId> hosts = departure_.passed_over();
  const auto is_leaving = [this](NodeId host) {
    return exits_.demands().departure_of(host).is_to_leave() &&
           (has_just_joined_ || room_.placement().has_ranks(host));
  };
  if (std::ranges::any_of(arrivals_.declined(), is_leaving))
    hosts.push_back(context_.settings.self);
  return hosts;
}

// An older version on disk serves if the newest is lost.
void Protection::settle(store::Stamp next, const std::function<void(std::uint64_t)>& done) {
  const auto on_found = [this, done](const store::Version& version, const std::string& error) {
    if (!error.empty()) {
      exits_.fail(error);
    } else if (settled_ && !version) {
      exits_.fail(fmt::format("checkpoint {} is no longer on disk", settled_.label));
    }
    settled_ = version;
    done(version.stamp);
  };
  // This search finds nothing, but makes the lost version void, which frees what is left of it.
  const auto start_again = [=, this] {
    settled_ = {};
    store_.load({.search = next, .accepts_older = true, .accepts_none = true}, lifetime_,
                [on_found](const store::Response& found) {
                  on_found(found.version, found.status.search_result.failure);
                });
  };
  store_.settle(next, lifetime_, [=, this](const store::Version& version, const std::string& loss) {
    if (!loss.empty() && older_.may_start_again()) return start_again();
    if (loss.empty() || !has_checkpoint_folder(context_.settings)) return on_found(version, loss);
    store_.load(
        {.search = next, .accepts_older = true, .undoes_files = true}, lifetime_,
        [on_found](const store::Response& found) { on_found(found.version, found.failure_text); });
  });
}

void Protection::begin_run(const std::function<void(std::uint64_t)>& done) {
  run_ = 0;
  if (!has_checkpoint_folder(context_.settings)) return done(0);
  resumption_.emplace(context_, store_, [this, done](const DiskResumption::Outcome& found) {
    run_ = found.run;
    settled_ = found.version;
    if (found.version) accounts_.carry_on(found.accounts, true);
    if (found.drops_records) files_.drop_old_records();
    if (found.abandons_run && context_.first_live_node() == context_.settings.self) {
      context_.print(fmt::format(
          "starting afresh, since {} is empty. The files of an unfinished run stay as they are",
          context_.settings.protect->folder));
    }
    if (!found.error.empty()) exits_.fail("the job cannot resume: " + found.error);
    done(found.version.stamp);
  });
}

void Protection::describe_run(Welcome& welcome) const {
  welcome.run = run_.value_or(0);
  welcome.shares_home = files_.shares_home();
  welcome.accounts = accounts_.encode();
}

// A node is welcomed only once the job has run, so all checks of a resume are over.
void Protection::join_run(const Welcome& welcome) {
  run_ = welcome.run;
  has_just_joined_ = has_undone_ = true;
  interval_.on_joined();
  accounts_.carry_on(welcome.accounts, false);
  const protocol::Plan& plan = welcome.briefing.plan;
  files_.join(welcome.shares_home, welcome.briefing.agreed_phase == Phase::run ? &plan : nullptr,
              first_stamp_of(*run_, plan.generation));
  exits_.set_is_onlooker(true);
  if (has_checkpoint_folder(context_.settings))
    store_.use_folder(context_.settings.protect->folder);
  demands().begin_voting();
}

void Protection::begin(Phase phase, const protocol::Plan& plan, Attempt& attempt,
                       std::function<void(PhaseResult)> done) {
  phase_starts_[phase] = Clock::now();
  accounts_.on_plan(plan.generation);
  if (phase == Phase::prepare) store_.on_ranks_placed(plan.placement);
  if (plan.before_overfilling) return room_.wait_for_host(attempt);
  if (phase == Phase::prepare) return prepare(plan, attempt, done);
  if (phase == Phase::undo && plan.fallback && plan.fallback->takes_files_back)
    return check_fallback(plan, done);
  if (phase == Phase::undo) return undo(plan, done);
  files_.refresh(current_->lifetime, [this, done,
                                      generation = plan.generation](const PhaseResult& refreshed) {
    if (refreshed.kind != PhaseResult::Kind::ok) return done(refreshed);
    Program& program = current_->attempt.local_processes().program();
    const auto finish = current_->lifetime.guard([done] { done({}); });
    if (!current_->restore) {
      return program.rewind_inherited_files(generation, files_.undone(),
                                            current_->lifetime.guard(unless_failed(done, finish)));
    }
    current_->restore->restore([&program, done, finish](const PhaseResult& result) {
      result.kind == PhaseResult::Kind::ok ? program.note_restored_offsets(finish) : done(result);
    });
  });
}

void Protection::prepare(const protocol::Plan& plan, Attempt& attempt,
                         const std::function<void(PhaseResult)>& done) {
  current_.reset(
      new Current{attempt, {context_.loop, std::bind_front(&Protection::on_report, this)}});
  attempt.local_processes().stamp_output(first_stamp_of(*run_, plan.generation));
  attempt.filter_requests(std::bind_front(&Protection::on_request, this));
  store_.expect_ranks(plan.placement.ranks_on(context_.settings.self).size());
  const std::uint64_t stamp = plan.version;
  const bool begins_again = older_.is_beginning_again(stamp);
  older_.on_generation(stamp);
  fallbacks_.on_plan(plan);
  if (stamp != settled_.stamp && (!plan.fallback || plan.fallback->failed != settled_.stamp))
    return on_unavailable("the nodes disagree on the newest checkpoint");
  if (plan.generation > 0 || stamp != 0)
    attempt.local_processes().program().renew_inherited_files(plan.generation);
  const auto load = unless_failed(done, [=, this] {
    if (plan.fallback) return load_fallback(plan, done);
    stamp == 0 ? done({}) : restore_from(settled_, plan, done);
  });
  const auto quiesce = [=, this] { files_.quiesce(plan, begins_again, current_->lifetime, load); };
  files_.rereads().await_surveys(plan, current_->lifetime.guard(quiesce));
}

// A search that takes the files back drops the newest version from memory, so that is flushed
// first. On disk it stays valid until all hosts have passed `check_fallback`.
void Protection::load_fallback(const protocol::Plan& plan, const PhaseHandler& done) {
  const bool takes_files_back = plan.fallback->takes_files_back;
  const auto on_found = [=, this](const store::Response& found) {
    if (!found.version) return done({PhaseResult::Kind::fatal, "it is not whole on disk"});
    (takes_files_back ? settled_ : current_->tried) = found.version;
    restore_from(found.version, plan, done);
  };
  const auto load = unless_failed(done, [=, this] {
    store_.load({.search = first_stamp_of(*run_, plan.generation) + 1,
                 .accepts_older = takes_files_back,
                 .undoes_files = takes_files_back,
                 .wanted = plan.fallback->version},
                current_->lifetime, on_found);
  });
  if (!takes_files_back) return files_.check_fallback(plan, settled_.job, current_->lifetime, load);
  if (settled_.stamp == plan.version) return load("");  // A fault has cut the last try short.
  store_.flush(settled_, current_->lifetime, load);
}

void Protection::restore_from(const store::Version& version, const protocol::Plan& plan,
                              const PhaseHandler& done) {
  const auto on_held = [this, plan, done](const PhaseResult& result) {
    if (result.kind == PhaseResult::Kind::unfit_for_files) return done(result);
    if (result.kind != PhaseResult::Kind::ok) return on_unavailable(result.reason);
    plan.fallback ? done({}) : inspect(plan, done);
  };
  current_->restore
      .emplace(services(), version, *run_, std::bind_front(&Protection::on_unavailable, this))
      .prepare(on_held);
}

// This waits for the phase `undo`, since the journals are complete only once all hosts have
// quiesced.
void Protection::check_fallback(const protocol::Plan& plan, const PhaseHandler& done) {
  const auto inspect_images = unless_failed(done, [=, this] {
    current_->restore->inspect([=, this](const PhaseResult& result) {
      result.kind == PhaseResult::Kind::ok ? undo(plan, done) : done(result);
    });
  });
  files_.check_fallback(plan, settled_.job, current_->lifetime, unless_failed(done, [=, this] {
                          files_.foresee_undo(plan, settled_.job, current_->lifetime,
                                              inspect_images);
                        }));
}

// Once an undo has begun, there is nothing left to spare, and other hosts' caches may be stale.
void Protection::inspect(const protocol::Plan& plan, const std::function<void(PhaseResult)>& done) {
  if (has_undone_ || settled_.job == context_.settings.job) return done({});
  files_.foresee_undo(plan, settled_.job, current_->lifetime,
                      unless_failed(done, [this, done] { current_->restore->inspect(done); }));
}

// Newer versions become void before any file changes, but not for an undo that would be refused.
void Protection::undo(const protocol::Plan& plan, const std::function<void(PhaseResult)>& done) {
  has_undone_ = true;
  const auto change_files = [=, this] {
    files_.undo(plan, settled_.job, current_->lifetime, finishing(done));
  };
  if (!has_checkpoint_folder(context_.settings)) return change_files();
  files_.check_undo(plan, settled_.job, current_->lifetime, unless_failed(done, [=, this] {
                      store_.record_history(current_->lifetime, unless_failed(done, change_files));
                    }));
}

// A host may have been lost since the version was chosen, or an image found damaged. So the choice
// is made once more in each view, until the job has resumed.
void Protection::on_unavailable(const std::string& reason) {
  const std::uint32_t view = context_.node.view();
  if (std::exchange(view_of_last_retry_, view) == view) return exits_.fail(reason);
  current_->attempt.attribution().interrupt({1, reason});
}

ProtectServices Protection::services() {
  return {context_, current_->attempt, current_->channels,      exits_.demands(), store_, files_,
          sizes_,   carry_limit_,      first_nodes_per_mpiexec_};
}

void Protection::resume(const protocol::Plan& plan, Attempt& attempt) {
  files_.on_ranks_running();
  attempt.local_processes().note_generation(plan.version_of_processes());
  if (current_->restore) {
    current_->restore->resume();
  } else {
    attempt.local_processes().start_ranks();
  }
  current_->restore.reset();
  store_.expect_ranks(std::nullopt);
  if (current_->tried) store_.unload(current_->tried);
  fallbacks_.on_ranks_running();
  attempt.attribution().offer_fallback([this](const FailureAttribution::Explanation& failure) {
    hangs_since_checkpoint_ = 0;
    return fallbacks_.choose(failure);
  });
  attempt.hang_watch().count_in(hangs_since_checkpoint_);
  // Otherwise a host was drained, or the last job stopped at this checkpoint.
  const bool is_fault =
      frozen_at_ ? repeats_work(plan.version) : !context_.settings.protect->was_stopped;
  if (frozen_at_ && is_fault) interval_.on_fault(Clock::now());
  accounts_.on_running(*run_, plan.version_of_processes(), is_fault);
  view_of_last_retry_.reset();
  has_just_joined_ = false;
  room_.on_measured(plan.placement, {});
  departure_.forget();
  parked_since_.reset();
  current_->checkpointer.emplace(
      services(), interval_,
      first_stamp_of(*run_, plan.generation) + label_to_count_from(plan.version), plan.version,
      std::bind_front(&Protection::on_confirmed, this));
  if (plan.version != 0) log_resumption(plan);
  frozen_at_.reset();
  covered_until_ = Clock::now();
  on_demand();
}

bool Protection::secure_results() {
  if (!current_ || !current_->attempt.placement().has_ranks(context_.settings.self)) return true;
  if (!current_->has_synced_results) {
    current_->has_synced_results = false;
    files_.sync_last(current_->lifetime, [this](const std::string& error) {
      current_->has_synced_results = error.empty();
      if (!error.empty()) exits_.fail("the job's results cannot be relied on: " + error);
    });
  }
  return current_->has_synced_results == true;
}

void Protection::log_resumption(const protocol::Plan& plan) const {
  if (context_.first_live_node() != context_.settings.self) return;
  const Instant now = Clock::now();
  if (!frozen_at_) {
    context_.print(fmt::format("resuming from checkpoint {} in {}", label_of(plan.version),
                               context_.settings.protect->folder));
  }
  context_.log.record(
      {"checkpoint",
       frozen_at_ ? "the job rolled back" : "the job resumed from disk",
       {{"version", label_of(plan.version_of_processes())},
        {"ranks", context_.settings.rank_count},
        {"state", "restored"},
        {"microseconds", (now - frozen_at_.value_or(context_.started)) / 1us},
        {"prepare_us", (phase_starts_.at(Phase::undo) - phase_starts_.at(Phase::prepare)) / 1us},
        {"undo_us", (phase_starts_.at(Phase::restore) - phase_starts_.at(Phase::undo)) / 1us},
        {"restore_us", (now - phase_starts_.at(Phase::restore)) / 1us},
        {"lost_ms", (now - covered_until_) / 1ms}}});
}

void Protection::on_confirmed(const store::Version& version, Instant taken, Duration cost) {
  hangs_since_checkpoint_ = 0;
  covered_until_ = taken + cost;
  accounts_.on_checkpoint(version.stamp, taken, cost);
  room_.on_measured(current_->attempt.placement(), current_->checkpointer->loads());
  const bool is_one_copy_in_memory = current_->checkpointer->keeps_one_copy() &&
                                     !store_.has_spilled() &&
                                     !store_.confirmed().folder_takes_images;
  room_.set_one_copy_in_memory(
      is_one_copy_in_memory ? std::optional(current_->checkpointer->node_count()) : std::nullopt);
  const bool uses_disk = has_checkpoint_folder(context_.settings);
  fallbacks_.on_confirmed(version.stamp, files_.take_was_signalled());
  older_.on_confirmed(version.stamp, current_->checkpointer->keeps_one_copy());
  const store::Confirmed confirmed = store_.confirmed();
  // Flushes skip versions and pause, unless one is awaited.
  const bool is_awaited = current_->checkpointer->halted_at() ||
                          demands().wanted_stamp() > confirmed.newest_flushed_or_failed().stamp;
  if (uses_disk && is_awaited) {
    store_.await(version, store::StorageLevel::disk, current_->lifetime,
                 [this, version](const std::string& error) {
                   if (carry_limit_.blame(version.stamp, error) &&
                       current_->checkpointer->halted_at() == version)
                     current_->checkpointer->end_halt();
                 });
  }
  announce_interval();
  if (context_.settings.protect->replaces_slow_hosts && !current_->checkpointer->halted_at())
    slow_hosts_.on_checkpoint(current_->checkpointer->busy_percents(),
                              current_->attempt.placement());
  exits_.on_checkpoint(current_->checkpointer->latency());
  on_demand();
}

void Protection::on_out_of_room(const snapshot::files::OutOfRoom& news) {
  if (!news.is_stale) older_.on_out_of_room();
  const store::Stamp newest = std::max(store_.confirmed().in_memory.version, settled_).stamp;
  const std::optional<FullDisks::Verdict> verdict = full_disks_.on_news(news, newest);
  if (!verdict || !current_) return;
  if (current_->checkpointer) current_->checkpointer->take_no_more();
  FailureAttribution& attribution = current_->attempt.attribution();
  verdict->ends_job ? attribution.stop({1, verdict->why})
                    : attribution.interrupt({1, verdict->why});
}

void Protection::on_demand() {
  if (on_departure_checked_) try_to_finish_check();
  // A drain would begin a check of its own, in place of that one.
  if (on_departure_checked_ && !demands().is_stopping()) return;
  Checkpointer* checkpointer =
      current_ && current_->checkpointer ? &*current_->checkpointer : nullptr;
  if (checkpointer != nullptr) checkpointer->on_demand();
  if (current_) rebalancer_.advance(current_->attempt, checkpointer);
  exits_.advance(current_ ? &current_->attempt.placement() : nullptr, checkpointer);
  try_to_finish_freeze();
}

status::CommandResult Protection::obey(const status::Command& command, const JobResult* end) {
  return commands_.obey(
      command, current_ && current_->checkpointer ? &*current_->checkpointer : nullptr, end);
}

void Protection::announce_interval() {
  const Duration interval = interval_.get(Clock::now());
  const bool is_news = !announced_interval_ || interval > 2 * *announced_interval_ ||
                       2 * interval < *announced_interval_;
  if (!interval_.is_automatic() || !is_news) return;
  announced_interval_ = interval;
  if (context_.first_live_node() != context_.settings.self) return;
  context_.print(fmt::format("a checkpoint costs {} ms, so one is taken every {}",
                             interval_.cost() / 1ms, in_words(interval)));
}

void Protection::on_decided(const protocol::Decided& decided) {
  if (decided.key.group == demands().group()) return demands().on_decided(decided.decision);
  if (decided.key == DiskResumption::key) return resumption_->on_decided(decided.decision);
  if (decided.key.series == AgreementSeries::library) return files_.on_decided(decided);
  if (current_ && current_->checkpointer) current_->checkpointer->on_decided(decided);
}

bool Protection::on_request(Process& process, board::AgentRequest& request,
                            std::span<Descriptor> descriptors) {
  if (!current_) return false;
  bool is_handled = true;
  const auto handle = Overloaded{
      [&](const board::OpenCheckpointChannel& opened) {
        if (!descriptors.empty()) on_channel_opened(process, opened, std::move(descriptors[0]));
      },
      [&](const board::PlaceRegions& regions) {
        if (current_->checkpointer) current_->checkpointer->on_place_regions(process, regions);
      },
      [&](const board::AllocateContextId& wanted) {
        const protocol::Placement& placement = current_->attempt.placement();
        process.send(board::ContextIdAllocated{
            wanted.request_id, protected_context_id(placement.logical(process.id()),
                                                    placement.blocks().size(), wanted.request_id)});
      },
      [&](const board::Revoke&) { refuse(process, "MPIX_Comm_revoke"); },
      [&](const board::Agree&) { refuse(process, "MPIX_Comm_agree or MPIX_Comm_shrink"); },
      [&](const board::OpenStore&) { refuse(process, "the functions of tocsin/recovery.h"); },
      [&](const auto&) { is_handled = false; },
  };
  std::visit(handle, std::as_const(request));
  return is_handled;
}

void Protection::on_channel_opened(Process& process, const board::OpenCheckpointChannel& opened,
                                   Descriptor socket) {
  current_->channels.add(process.id(), std::move(socket));
  current_->has_synced_results.reset();  // It may have been spawned after the others here ended.
  if (opened.awaits_image && current_->restore) current_->restore->on_held();
}

void Protection::on_report(ProcessId process, board::CheckpointChannel::Received& report) {
  if (current_->restore)
    current_->restore->on_report(process, report.message, std::move(report.descriptors[0]));
  if (current_->checkpointer) current_->checkpointer->on_report(process, report.message);
}

void Protection::refuse(const Process& process, std::string_view what) {
  current_->attempt.attribution().stop(
      {1, fmt::format("{} has called {}, which --protect does not allow\n"
                      "A program that recovers by itself should run without --protect.",
                      name_process(process.id(), current_->attempt.placement()), what)});
}

}  // namespace tocsin::agent
