#include "agent/job/attempt.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "agent/children/rank_priority.hpp"
#include "agent/job/wording.hpp"
#include "base/error.hpp"
#include "base/oom_score.hpp"
#include "base/overloaded.hpp"
#include "board/wakeups.hpp"

namespace tocsin::agent {
namespace {

constexpr std::uint8_t cannot_run_status = 127;  // The shell's convention.

}  // namespace

Attempt::Attempt(const AgentContext& context, Services services, const protocol::Recovery& recovery,
                 const Attempt* earlier)
    : context_(context),
      services_(services),
      recovery_(recovery),
      number_(recovery.plan().generation),
      placement_(recovery.plan().placement),
      // Under protection each crash begins a new attempt, so the count must outlast them.
      crash_loops_(earlier != nullptr && context.settings.protect
                       ? earlier->crash_loops_
                       : CrashLoopDetector(context.settings.protect.has_value())),
      local_processes_(
          context, services.resources, services.program, placement_, number_, *this,
          std::bind_front(&Attempt::on_start_failure, this),
          {.job_input = [this] { return attribution_.job_input(); },
           .on_given = [this](InputDigest given) { attribution_.on_input(given); },
           .on_missing = [this] { attribution_.on_missing_input(); },
           .record = services.input_record.recorder(),
           .on_closed = std::bind_front(&InputRecord::on_closed, &services.input_record)},
          [this](const std::string& name) { attribution_.on_leftover_killed(name); }),
      agreement_proxy_(context.node, local_processes_),
      spawner_(context, local_processes_, services.host_health, number_),
      attribution_(context, placement_, number_),
      termination_(context, recovery, local_processes_, attribution_) {
  crash_loops_.on_recovery(Clock::now(), checkpoints());
  services.program.refused_writes().report_to(services.checkpoint_server);
  if (number_ > 0) refuse_shadowing_scripts();
}

void Attempt::refuse_shadowing_scripts() {
  services_.program.scripts().refuse_shadowing(lifetime_.guard(
      [this](const std::string& why) { stop_for_host(changed_code_in_words(why)); }));
}

// A protected program never sees a fault.
void Attempt::post_failure(const board::FailureRecord& failure) {
  if (context_.settings.protect) return;
  refuse_shadowing_scripts();
  local_processes_.board().post_failure(failure);
  has_events_ = true;
}

void Attempt::on_revoked(ContextId group) {
  local_processes_.board().post_revoke(group);
  // An unread request may begin a creation. A process that defers one later will see the revoke.
  const bool may_be_in_use =
      context_.node.may_be_in_use(group) || local_processes_.board().has_deferred_requests();
  (may_be_in_use ? has_events_ : has_events_for_others_) = true;
}

void Attempt::on_died(const Death& death) {
  if (death.process.attempt != number_) return;
  post_failure({.death = death});
  crash_loops_.on_death_notice();
  if (const auto rank = placement_.rank_of(death.process)) {
    dead_ranks_.insert(*rank);
    services_.host_health.on_rank_death(*rank);
  }
  termination_.on_loss(death.process);
}

void Attempt::on_eviction(const protocol::Eviction& eviction) {
  const ProcessId first{eviction.node, number_, 0};
  post_failure({.whole_node = true, .death = {first}});
  spawner_.on_eviction(eviction.node);
  attribution_.on_eviction(eviction);
  if (const auto victim = attribution_.ledger().any_process_on(eviction.node)) {
    if (eviction.cause == protocol::EvictionCause::left) note_loss_by_notice();
    termination_.on_loss(*victim);
  }
}

void Attempt::note_loss_by_notice() {
  if (!context_.settings.protect && services_.checkpoint_server.confirmed().committed)
    attribution_.on_handed_over();
}

void Attempt::on_decided(const protocol::Decided& decided) {
  if (Process* voter = local_processes_.find(decided.process)) {
    has_events_ |= agreement_proxy_.deliver(*voter, decided);
    if (!context_.settings.protect) attribution_.ledger().on_told(decided.decision.dead);
    if (decided.decision.dead.empty()) return;
    crash_loops_.on_recovery(Clock::now(), checkpoints());
    if (voter->rank()) crash_loops_.on_survived(*voter->rank());
  }
}

void Attempt::on_announced(const protocol::Announcement& announcement) {
  topic_of(announcement) == Topic::departure ? early_exits_.on_announced(announcement)
                                             : attribution_.on_announced(announcement);
}

void Attempt::wake() {
  agreement_proxy_.end_batch();
  if (!std::exchange(has_events_, false)) return;
  has_events_for_others_ = false;
  board::wakeups::wake_all(local_processes_.board());
}

void Attempt::on_unfit(const std::string& reason) {
  if (!move_first_ranks(reason)) stop_for_host(reason);
}

void Attempt::kill() {
  for (const auto& [slot, process] : local_processes_.processes()) {
    if (!process.has_ended() && process.rank()) crash_loops_.on_survived(*process.rank());
  }
  local_processes_.terminate();
}

void Attempt::flush_output(std::function<void()> done, std::function<void()> on_unsent) {
  if (local_processes_.forwarded_count() == 0) return done();
  const FlushRequest request{.is_durable = has_checkpoint_folder(context_.settings),
                             .is_tentative = on_unsent && !services_.output.has_own_gap()};
  services_.output.flush(
      request, lifetime_.guard([this, request, done = std::move(done),
                                on_unsent = std::move(on_unsent)](const FlushReply& reply) {
        attribution_.on_flushed(reply);
        if (attribution_.status_flags().has(StatusFlag::stopped)) return;
        if (request.is_tentative && reply.is_unconfirmed) return on_unsent();
        done();
      }));
}

bool Attempt::has_delivered_output() {
  const std::size_t count = local_processes_.forwarded_count();
  if (local_processes_.is_terminated()) return true;
  if (std::exchange(flushing_count_, count) != count) {
    // The rollback that follows a kill prints again whatever does not arrive now.
    const std::function<void()> done = [this, count] { flushed_count_ = count; };
    const bool is_repeated =
        context_.settings.protect && attribution_.status_flags().has(StatusFlag::struck);
    // A shutdown that kills the ranks costs what the host's crash would, and fails no job.
    flush_output(done, is_repeated || is_killed_by_shutdown_ ? done : nullptr);
  }
  return flushed_count_ == count && !services_.checkpoint_server.may_fill_disk() &&
         services_.program.refused_writes().lets_job_succeed();
}

ConnectReply Attempt::admit(ProcessId local, std::uint32_t dial_number) {
  if (local.attempt > number_) return ConnectReply::later;
  const Process* process = local_processes_.find(local);
  // Other hosts may have heard before this one that the ranks are to start.
  const bool may_yet_start = local.attempt == number_ && recovery_.phase() < protocol::Phase::run;
  if (process == nullptr) return may_yet_start ? ConnectReply::later : ConnectReply::gone;
  // There are only so many first connections, but a fault that repeats makes others without end.
  const bool must_wait = dial_number > board::Dial::first_number_max ? process->has_backlog()
                                                                     : process->is_congested();
  return must_wait ? ConnectReply::later : ConnectReply::accepted;
}

void Attempt::on_link(const ProcessLink& link, Descriptor socket, bool dialled_here) {
  if (Process* process = local_processes_.find(dialled_here ? link.from : link.to)) {
    const ProcessId peer = names().for_ranks(dialled_here ? link.to : link.from);
    process->send(board::LinkOpened{peer, dialled_here, link.number}, std::array{socket.get()});
    linked_hosts_.insert((dialled_here ? link.to : link.from).node);
  }
}

std::map<NodeId, Instant> Attempt::awaited_hosts(Instant now) {
  std::map<NodeId, Instant> hosts;
  for (const auto& [index, process] : local_processes_.processes()) {
    if (process.has_ended()) continue;
    const auto call = local_processes_.board().slot(index).network_call.read(now);
    if (!call) continue;
    const auto add = [&, began = now - std::chrono::milliseconds(call->milliseconds)](NodeId host) {
      Instant& oldest = hosts.try_emplace(host, began).first->second;
      oldest = std::min(oldest, began);
    };
    for (const ProcessId peer : call->peers) add(names().for_agents(peer).node);
    if (call->peers.empty()) std::ranges::for_each(linked_hosts_, add);
  }
  return hosts;
}

void Attempt::on_request(Process& process, board::AgentRequest request,
                         std::vector<Descriptor> descriptors) {
  // A restored process had joined the job before it was saved.
  if (context_.settings.protect && !placement_.rank_of(process.id())) {
    attribution_.ledger().on_joined(process.id());
  }
  if (filter_ && filter_(process, request, descriptors)) return;
  protocol::Node& node = context_.node;
  const ProcessId id = process.id();
  const auto handle = Overloaded{
      [&](const board::CodeLoaded& loaded) { on_code_loaded(process, loaded); },
      [&](const board::Revoke& revoke) { node.revoke(revoke.group); },
      [&](const board::InvalidateCompletedCollectives& stale) {
        node.invalidate_completed_collectives(stale.process);
      },
      [&](const board::Dial& wanted) {
        dial({id, names().for_agents(wanted.peer), wanted.number});
      },
      [&](const board::LinkStalled& link) {
        const Instant now = Clock::now();
        const NodeId host = placement_.host_of(link.node);
        if (host == id.node) return;
        node.report_stalled_link(now, host, now - std::chrono::milliseconds(link.milliseconds));
      },
      [&](const board::RecordCorrupted& record) { on_corrupt_record(process, record); },
      [&](const board::FellBackToTcp& fallback) {
        if (std::exchange(has_warned_of_tcp_, true)) return;
        context_.print(fmt::format("{} has fallen back to TCP: {}",
                                   context_.describe(context_.settings.self), fallback.reason));
      },
      [&](const board::FellBackToCopies& fallback) {
        if (std::exchange(has_warned_of_copies_, true)) return;
        context_.print(fmt::format("{} copies long messages: {}",
                                   context_.describe(context_.settings.self), fallback.reason));
      },
      [&](const board::CreationBegan& began) {
        node.on_creation_began(id, began.request_id);
        // While this request was queued, the process may have begun to wait in its new group.
        if (std::exchange(has_events_for_others_, false))
          board::wakeups::wake_all(local_processes_.board());
      },
      [&](const board::CreationEnded& ended) {
        node.on_creation_ended(id, ended.request_id, ended.group);
        if (ended.request_id != 0) return;
        spawner_.on_initialized();
        if (ended.group) attribution_.ledger().on_joined(id);
      },
      [&](const board::AllocateContextId& wanted) {
        board::ContextIdAllocated reply{wanted.request_id};
        if (!wanted.is_loan || node.can_lend_context_id())
          reply.group = node.allocate_context_id(wanted.members);
        process.send(reply);
      },
      [&](const board::ReleaseContextId& release) { node.release_context_id(id, release.group); },
      [&](const board::Agree& agree) { agreement_proxy_.cast(id, agree); },
      [&](const board::TemporaryFile& file) {
        services_.temporary_files.erase(file.path);
        if (file.is_in_use) services_.temporary_files.insert(file.path);
      },
      [&](const board::HandlesErrors&) {
        if (!context_.settings.protect) attribution_.on_handles_errors();
      },
      [&](const board::ToldOfDeaths& told) { attribution_.ledger().on_told(told.processes); },
      [&](board::Spawn& spawn) { spawner_.request(id, std::move(spawn)); },
      [&](const board::Abort& abort) {
        attribution_.abort(abort);
        // Terminate at once, so that the sender's own exit is not counted as a death.
        if (!abort.has_grace) local_processes_.terminate();
      },
      [&](const board::OpenStore&) {
        if (descriptors.empty()) return;
        give_way_to_store(process, local_processes(), context_.settings);
        offer_to_oom_killer(process.pid());
        services_.checkpoint_server.server().adopt_process(id, std::move(descriptors[0]));
      },
      [&](const board::ShareMemory& share) { pass_on(share, descriptors); },
      [&](LogEvent& event) {
        describe(id, process.rank(), event);
        context_.log.record(std::move(event));
      },
      // Only a protected process sends these, and the filter serves them.
      [](const board::OpenCheckpointChannel&) {},
      [](const board::PlaceRegions&) {},
      // The class Process handles these lifecycle messages.
      [](const board::Attached&) {},
      [](const board::Dying&) {},
      [](const board::Finalizing&) {},
      [](const board::Executing&) {},
  };
  std::visit(handle, request);
}

void Attempt::pass_on(const board::ShareMemory& share, std::span<const Descriptor> descriptors) {
  std::vector<int> memory;
  if (!descriptors.empty()) memory.push_back(descriptors.front().get());
  for (const ProcessId id : share.receivers) {
    if (Process* receiver = local_processes_.find(names().for_agents(id))) {
      receiver->send(board::MemoryShared{share.group, share.round}, memory);
    }
  }
}

void Attempt::on_corrupt_record(const Process& process, const board::RecordCorrupted& record) {
  const NodeId host = placement_.host_of(record.node);
  context_.node.on_corrupt_record(Clock::now(), host);
  LogEvent event{"corruption",
                 "a record failed its checksum, and is sent again",
                 {{"peer_node", static_cast<std::int64_t>(host)},
                  {"transport", record.by_fabric ? "libfabric" : "tcp"}}};
  describe(process.id(), process.rank(), event);
  context_.log.record(std::move(event));
  if (std::exchange(has_warned_of_corruption_, true)) return;
  context_.print(fmt::format(
      "data from {} arrived corrupt at {}, and is sent again\n"
      "The program has seen no wrong byte. Check the network cards and cables between them; "
      "--events logs every case.",
      context_.describe(host), context_.describe(context_.settings.self)));
}

void Attempt::on_start_failure(const LocalProcesses::StartFailure& failure) {
  go_round_or_stop(failure, !local_processes_.newborn().empty());
}

void Attempt::go_round_or_stop(const LocalProcesses::StartFailure& failure, bool is_spawn) {
  // A program that has started nowhere is more likely at fault than this host is.
  const bool has_moved = services_.program.time_to_init() &&
                         (is_spawn && !context_.settings.protect ? move_replacements(failure.cause)
                                                                 : move_first_ranks(failure.cause));
  if (!has_moved && !failure.last_words.empty()) stop_for_host(failure.last_words);
}

bool Attempt::move_first_ranks(const std::string& cause) {
  const NodeId self = context_.settings.self;
  if (!recovery_.has_generations_left() ||
      !services_.host_health.exclude_for_failed_start(cause, placement_.ranks_on(self))) {
    return false;
  }
  attribution_.interrupt({cannot_run_status, fmt::format("{} cannot run its ranks: {}",
                                                         context_.describe(self), cause)});
  local_processes_.terminate();
  return true;
}

// The parent of a refused replacement asks another host. One that is killed is replaced in turn.
bool Attempt::move_replacements(const std::string& cause) {
  std::vector<std::uint32_t> ranks;
  for (const Process* process : local_processes_.newborn()) {
    if (!process->rank()) return false;
    ranks.push_back(*process->rank());
  }
  std::ranges::sort(ranks);
  if (!services_.host_health.exclude_for_failed_start(cause, ranks)) return false;
  local_processes_.abandon_newborn();
  return true;
}

void Attempt::stop_for_host(const std::string& error) {
  attribution_.stop(
      {cannot_run_status, "on " + context_.name_of(context_.settings.self) + ", " + error});
  local_processes_.terminate();
}

// A process first reports its code from within MPI_Init, before any other request. So one that
// fails this check has connected to no peer, and can neither restore nor take a checkpoint.
void Attempt::on_code_loaded(Process& process, const board::CodeLoaded& loaded) {
  CodeRegistry& code = services_.program.code();
  // The files of an image have been checked as it was restored.
  if (process.is_restoring() && !process.has_reported_code()) {
    for (const board::CodeFile& file : loaded.files) process.builds.insert(file);
    return code.add_original(process.rank(), loaded);
  }
  if (number_ == 0 && placement_.rank_of(process.id()))
    return code.add_original(process.rank(), loaded);
  if (process.rank() && code.is_program_unknown(*process.rank())) {
    return stop_for_host(fmt::format(
        "rank {} cannot start again: its node was lost as the job began, and had yet to tell which "
        "of the job's programs it ran\n  Start the job again.",
        *process.rank()));
  }
  using Role = CodeRegistry::Role;
  const bool may_replace =
      process.rank() || !std::ranges::all_of(local_processes_.board().failures(),
                                             &board::FailureRecord::has_departed);
  const Role role = may_replace   ? Role::replacement
                    : number_ > 0 ? Role::repeated_worker
                                  : Role::new_worker;
  const board::CodeFile* other = code.add_later(process.rank(), role, loaded, process.builds);
  if (other == nullptr) return;

  const std::string cause = other->path + " is another build than the job loaded";
  // What a process loads later may already have tainted its peers, or a checkpoint.
  if (process.has_reported_code()) return stop_for_host(changed_code_in_words(cause));
  go_round_or_stop({cause, changed_code_in_words(cause)}, !placement_.rank_of(process.id()));
}

void Attempt::dial(const ProcessLink& link) {
  if (index_of(link.to.node) >= context_.settings.nodes.size()) return;
  if (names().for_ranks(link.to).node == names().for_ranks(link.from).node) {
    link_within_node(link);
  } else {
    services_.connections.dial(link.to.node, link);
  }
}

void Attempt::release_new_links() {
  const auto links = std::exchange(held_links_, {}).value_or(std::vector<ProcessLink>());
  for (const ProcessLink& link : links) link_within_node(link);
}

void Attempt::link_within_node(const ProcessLink& link) {
  if (held_links_) return held_links_->push_back(link);
  Process* caller = local_processes_.find(link.from);
  Process* callee = local_processes_.find(link.to);
  if (caller == nullptr || callee == nullptr) return;
  for (Process* end : {caller, callee}) {
    if (!end->is_congested()) continue;
    end->when_clear([this, link] { link_within_node(link); });
    return;
  }
  const Descriptor memory(
      checked(::memfd_create("tocsin-link", MFD_CLOEXEC), "make memory for two ranks to share"));
  callee->send(board::LinkOpened{names().for_ranks(link.from), false, link.number},
               std::array{memory.get(), caller->doorbell()});
  caller->send(board::LinkOpened{names().for_ranks(link.to), true, link.number},
               std::array{memory.get(), callee->doorbell()});
}

void Attempt::on_ended(Process& process) {
  agreement_proxy_.forget(process.id());
  // After MPI_Abort the process would be killed anyway, so its exit is not a crash and causes no
  // restart.
  const bool is_after_abort = attribution_.has_abort_with_grace();
  const bool is_late = is_after_abort || process.is_terminated();
  if (is_late) ended_late_.insert(process.id());
  if (is_late || process.stage() == ExitRecord::Stage::finalized) {
    context_.node.on_process_gone(process.id());
  } else {
    context_.node.report_death({process.id(), process.slot().completed_collectives()});
    services_.host_health.on_death_here(process.rank(), local_processes_.rank_count());
    // The exit record may be long in coming. Before MPI_Init, only it can tell a crash from the end
    // of a program that does not use MPI.
    if (context_.settings.protect && process.stage() != ExitRecord::Stage::started)
      attribution_.interrupt();
  }
}

void Attempt::on_exit_record(const ExitRecord& record) {
  // The abort may have been the answer to this very death, and have overtaken the news of it.
  const bool may_be_cause = context_.settings.protect && record.was_killed_from_outside();
  if (ended_late_.contains(record.process) && !may_be_cause) return;
  attribution_.on_exit_record(record);
  is_killed_by_shutdown_ |= record.was_killed() && services_.host_health.has_notice();
  if (is_killed_by_shutdown_) note_loss_by_notice();
  if (!placement_.rank_of(record.process)) spawner_.on_exit_record(record);
  if (record.kind() == ExitRecord::Kind::succeeded) {
    if (record.has_departed)
      flush_output([this, done = record.process] { attribution_.ledger().on_finished(done); });
    return;
  }
  const bool died = record.kind() == ExitRecord::Kind::died;
  LogEvent event{died ? "death" : "exit", record.cause(), {{"pid", record.pid}}};
  describe(record.process, record.rank, event);
  context_.log.record(std::move(event), record.time_ns);
  if (record.kind() == ExitRecord::Kind::never_initialized) check_for_ranks_that_ran_alone();
  // A later checkpoint would not hold that failure, so a rollback would turn it into success.
  if (!died && record.has_departed && context_.settings.protect) {
    attribution_.abort_for_good(
        {.reason = "that exit is the program's own failure.", .victim = record.process});
  }
  if (!died) return;
  if (record.rank) deaths_here_[*record.rank] = record;
  // After MPI_Finalize, only the exit record tells a death from an end. A crash there meets its own
  // limit soon enough, but kills on two nodes keep each other from being in a row.
  if (record.stage == ExitRecord::Stage::finalized && record.job_status() == 128 + SIGKILL)
    services_.host_health.on_death_here(record.rank, local_processes_.rank_count());
  if (record.stage == ExitRecord::Stage::finalized) crash_loops_.on_death_notice();
  if (record.stage == ExitRecord::Stage::finalized && record.rank)
    services_.host_health.announce_late_death(number_, *record.rank);
  services_.host_health.on_exit_record(record);
  if (context_.settings.protect && record.is_own_exit()) {
    attribution_.abort(
        {.reason = "that exit is the program's own failure, which a rollback would only repeat.",
         .victim = record.process});
  } else {
    stop_if_crash_looping(record);
  }
}

// A job of one rank gives the right answer even then, unless it is to be protected.
void Attempt::check_for_ranks_that_ran_alone() {
  const bool matters = context_.settings.rank_count > 1 || context_.settings.protect;
  if (!matters || services_.program.time_to_init() || wrapper_search_ != Search::not_begun) return;
  wrapper_search_ = Search::running;
  services_.program.wrappers().find(
      lifetime_.guard([this](const std::optional<OpaqueWrapper>& wrapper) {
        wrapper_search_ = Search::done;
        if (!wrapper || services_.program.time_to_init()) return;
        if (!wrapper->program.empty()) return stop_for_host(wrapper->explain());
        if (recovery_.first_host() == context_.settings.self) context_.print(wrapper->explain());
      }));
}

CrashLoopDetector::Checkpoints Attempt::checkpoints() const {
  const store::Confirmed confirmed = services_.checkpoint_server.confirmed();
  return {services_.checkpoint_server.is_relied_on(), confirmed.count, confirmed.label_changes};
}

void Attempt::stop_if_crash_looping(const ExitRecord& record) {
  const auto verdict = crash_loops_.count(Clock::now(), record, checkpoints());
  if (!verdict) return;
  HostHealth& host_health = services_.host_health;
  const bool was_moved = record.rank && host_health.count_involving(*record.rank) > 0;
  // Deaths on other hosts can keep this one's score low, so the rank may not have been moved yet.
  if (verdict->follows_one_rank) {
    const std::string who =
        record.rank ? fmt::format("rank {}", *record.rank) : "a spawned process";
    const std::string cause = fmt::format("{} keeps dying there; it {}", who, record.cause());
    const std::vector ranks(record.rank ? 1 : 0, record.rank.value_or(0));
    const int pardons = crash_loops_.pardon(record.rank);
    if (pardons == 1 && host_health.exclude_for(cause, ranks)) return;
    if (pardons <= CrashLoopDetector::pardons_max && host_health.exclude_beyond_limit(cause, ranks))
      return;
  }
  std::string reason = verdict->reason;
  if (was_moved) reason += " Moving it to another node did not help.";
  if (has_checkpoint_folder(context_.settings))
    reason +=
        "\nIf the last checkpoint itself is doomed, `tocsin rewind` goes back to an older one.";
  // A process that is killed from outside, or for lack of memory, owes that to no checkpoint.
  const auto status = static_cast<std::uint8_t>(record.job_status());
  if (status != 128 + SIGKILL && status != 128 + SIGTERM && verdict->follows_one_rank &&
      attribution_.falls_back(
          {status, attribution_.crash() + "\n  The job stopped because " + reason}))
    return;
  attribution_.abort_for_good({.reason = reason, .victim = record.process});
}

}  // namespace tocsin::agent
