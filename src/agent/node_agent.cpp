#include "agent/node_agent.hpp"

#include <fmt/format.h>

#include <csignal>
#include <cstdio>

#include "agent/job/preemption_note.hpp"
#include "agent/job/wording.hpp"
#include "agent/protect/host_vote.hpp"
#include "agent/protect/kept_bytes.hpp"
#include "agent/protocol_events.hpp"
#include "agent/signals.hpp"
#include "agent/topics.hpp"
#include "base/error.hpp"
#include "base/mark_file.hpp"
#include "base/overloaded.hpp"
#include "base/run_briefly.hpp"
#include "base/signal_name.hpp"

namespace tocsin::agent {
namespace {

// How long a node that is already exiting may still take after it receives a signal.
constexpr Duration exit_deadline = 1s;

// How long a job that has been interrupted waits for a tracer, which a disk may be holding. The
// processes that have been killed cannot be reaped before their tracer has seen them go.
constexpr Duration tracer_patience = 2s;

// How long nodes may have been out of reach before SIGTERM stops waiting for them. After a shorter
// cut the notice is served as usual, and no work is lost.
constexpr Duration outage_patience = 10s;

constexpr Duration refresh_interval = 250ms;

// How long a leaving node waits for the others to acknowledge its leave notice. This outlasts a
// tolerated partition, because the others may have no majority without that notice.
Duration leave_timeout(const AgentSettings& settings) { return settings.pause_tolerance + 1s; }

// The job cannot have formed before this process, or the one that forked it, began. The agent
// itself may start any time later, even after its eviction.
const Instant process_start = Clock::now();

protocol::Settings own_protocol_settings(const AgentSettings& settings) {
  protocol::Settings own = protocol_settings(settings, settings.self);
  own.earliest_start = process_start;
  return own;
}

}  // namespace

NodeAgent::NodeAgent(AgentSettings settings, Resources resources)
    : settings_(std::move(settings)),
      resources_(std::move(resources)),
      log_(settings_.events_path, settings_.self),
      node_(own_protocol_settings(settings_), settings_.key, Clock::now(), settings_.history),
      watcher_(
          settings_.protect
              ? make_watcher(
                    loop_, settings_, *resources_.inherited_files,
                    {.on_refusal = std::bind_front(&NodeAgent::on_refusal, this),
                     .on_exit =
                         [this](const snapshot::files::Exit& exit) {
                           job_.attempt().local_processes().on_descendant_exit(exit);
                         },
                     .on_tracer_lost = [this] { give_up(Error("its tracer has been killed")); },
                     .on_new_journal =
                         [this](const auto& made) { protection_->files().on_new_journal(made); },
                     .on_home_failed = std::bind_front(&NodeAgent::on_home_failed, this),
                     .on_out_of_room =
                         [this](const auto& news) {
                           if (!is_over()) protection_->on_out_of_room(news);
                         },
                     .on_kept = [this](const auto& kept) { report_kept(context_, kept); },
                     .on_reread =
                         [this](const auto& each) { protection_->files().rereads().spread(each); },
                     .on_watched =
                         [this](const auto& held) { protection_->accounts().on_watched(held); }})
              : nullptr),
      context_{settings_,     loop_,  node_,
               log_,          waits_, std::bind_front(&NodeAgent::print_message, this),
               watcher_.get()},
      protocol_deadline_(loop_, [] {}),
      program_(context_, resources_.inherited_files),
      datagrams_(loop_, std::move(resources_.datagram_socket), settings_.nodes,
                 {.on_datagram = std::bind_front(&NodeAgent::on_datagram, this),
                  .on_port_unreachable = std::bind_front(&NodeAgent::on_port_unreachable, this)}),
      connections_(context_, std::move(resources_.stream_socket),
                   {.admit =
                        [this](ProcessId local, std::uint32_t dial_number) {
                          return job_.attempt().admit(local, dial_number);
                        },
                    .on_connected = std::bind_front(&NodeAgent::on_connected, this),
                    .on_unknown_frame =
                        std::bind_front(&status::StatusServer::on_unknown_frame, &status_server_)}),
      prober_(context_, std::bind_front(&NodeAgent::on_probe_result, this)),
      tcp_tester_(context_, connections_),
      sentinels_(context_, connections_, prober_),
      checkpoint_server_(context_, connections_, std::bind_front(&NodeAgent::give_up, this),
                         [this](const std::string& text) {
                           last_flush_.skip();  // The folder is what has stopped the job.
                           job_.attempt().attribution().stop({1, text});
                         }),
      host_health_(context_, checkpoint_server_),
      status_history_(context_),
      status_server_(context_, std::bind_front(&NodeAgent::take_snapshot, this),
                     std::bind_front(&NodeAgent::obey, this)),
      signals_(watch_signals(loop_, [this](int signal) { on_signal(signal); })),
      protection_(make_protection()),
      output_flusher_(context_, std::move(resources_.output_flushes)),
      job_(context_,
           {resources_, program_, connections_, checkpoint_server_, host_health_, output_flusher_,
            temporary_files_, input_record_},
           protection_.get()),
      leave_timeout_(loop_, [] {}),
      exit_deadline_(loop_, [this] { out_of_time_ = true; }),
      tracer_timeout_(loop_, [] {}),
      wait_reporter_(context_),
      refresh_(loop_, [this] { refresh(); }) {
  refresh_.start(refresh_interval);
  if (!resources_.supervisor) return;
  supervisor_ = IoWatcher(loop_, std::move(resources_.supervisor), EPOLLIN,
                          [this](std::uint32_t) { on_supervisor_gone(); });
}

NodeExit NodeAgent::run() {
  const AgentSettings& settings = context_.settings;
  log_.record({"agent_start",
               settings.history.empty() ? "the job formed" : "it joined the running job",
               {{"pid", ::getpid()},
                {"job", fmt::format("{:016x}", static_cast<std::uint64_t>(settings.job))},
                {"name", context_.name_of(settings.self)},
                {"node_count", std::ssize(settings.nodes)},
                {"rank_count", settings.rank_count}}});
  for (std::uint32_t view = 0; const protocol::ViewChange& change : settings.history) {
    const protocol::ViewChanged earlier{++view, change.evictions, change.admissions};
    apply_view(earlier);
    status_history_.note(earlier, wall_clock_ns());
  }
  sentinels_.follow_overlay();
  job_.start();
  flush();  // Saves the acceptor state before any rank runs.
  protocol_deadline_.start(Duration::zero());

  while (!may_exit()) {
    try {
      run_once();
    } catch (const Error& error) {
      if (is_over()) throw;
      give_up(error);
    }
  }

  wait_reporter_.finish();
  if (watcher_) close_watcher();
  // A job that resumes has its ranks' files open again.
  if (has_job_ended() && !has_checkpoint_folder(settings)) remove_temporary_files();
  const JobResult& result = shutdown_ ? shutdown_->job_result() : *departure_;
  log_.record({"agent_end", result.explanation, {{"status", result.status}}});
  log_counters(context_);
  close_log();
  std::vector<std::string> newcomers(settings.newcomer_count);
  std::ranges::transform(std::span(settings.nodes).last(newcomers.size()), newcomers.begin(),
                         &NodeAddress::name);
  return {result.status,
          shutdown_.has_value(),
          shutdown_ && shutdown_->is_final(),
          evicted_,
          output_flusher_.unconfirmed(),
          newcomers,
          cause_of_exit(result),
          settings.self};
}

// The status alone cannot tell, since the program may exit with any.
NodeExit::Cause NodeAgent::cause_of_exit(const JobResult& result) {
  using enum NodeExit::Cause;
  if (!shutdown_)
    return has_notice_ ? notice : is_drained_ ? drained : has_lost_majority_ ? no_majority : other;
  const FailureAttribution& attribution = job_.attempt().attribution();
  if (!protection_ || !attribution.status_flags().has(protocol::StatusFlag::stopped)) return other;
  const bool has_given_up = result.status == EXIT_FAILURE || result.status == saved_status;
  if (const Demands& demands = protection_->demands(); demands.is_stopping())
    return has_given_up && demands.is_run_to_go_on() ? preempted : other;
  if (result.status == fenced_status) return outage;
  return has_given_up && job_.needs_restore() && attribution.may_hosts_cure_stop() ? no_restore
                                                                                   : other;
}

std::unique_ptr<Protection> NodeAgent::make_protection() {
  if (!context_.settings.protect) return nullptr;
  const auto stop_job = [this](std::uint8_t status, const std::string& text) {
    job_.attempt().attribution().stop({status, text});
  };
  const auto depart = [this](const std::string& text) {
    is_drained_ = true;
    leave({128 + SIGTERM, text});
  };
  return std::make_unique<Protection>(context_, checkpoint_server_, host_health_.exclusions(),
                                      PlannedExits::Handlers{stop_job, depart});
}

status::CommandResult NodeAgent::obey(const status::Command& command) {
  return protection_ ? protection_->obey(command, shutdown_ ? &shutdown_->job_result() : nullptr)
                     : status::CommandResult{"the job runs without --protect"};
}

status::NodeSnapshot NodeAgent::take_snapshot() {
  status::NodeSnapshot snapshot =
      status_history_.snapshot(job_.attempt(), checkpoint_server_, host_health_.exclusions());
  if (protection_) snapshot.time_lost = protection_->accounts().totals();
  return snapshot;
}

// While the job may go on elsewhere, the others need this node's undo records.
void NodeAgent::close_watcher() {
  using namespace snapshot::files;
  const std::string& folder = context_.settings.protect->checked_folder;
  const auto ask = [this](const Request& request) {
    watcher_->request(request, [](const Answer&) {});
  };
  bool is_finished = folder.empty() && has_job_ended();
  if (folder.empty()) {
    if (!is_finished) ask(Leave{});
  } else if (shutdown_ && shutdown_->is_final() && shutdown_->job_result().is_success() &&
             input_record_.sync() && leave_mark(folder, finished_mark)) {
    // Until that mark is on disk, a later job could resume, and would need the records.
    is_finished = true;
  } else if (shutdown_ && shutdown_->job_result().status == saved_status &&
             !protection_->is_waiting_for_host()) {
    // A job that waits for a host has files yet to undo, so its stop is not a clean one.
    run_briefly(cleanup_limit(), [folder] { std::ignore = leave_mark(folder, stopped_mark); });
  }
  if (shutdown_ && cause_of_exit(shutdown_->job_result()) == NodeExit::Cause::preempted) {
    run_briefly(cleanup_limit(), [folder, job = name_in_notes(context_.settings.job)] {
      std::ignore = leave_note(folder, preempted_prefix, job);
    });
  }
  if (context_.settings.protect->launcher_resumes && shutdown_ &&
      (shutdown_->is_final() || is_interrupted()) &&
      cause_of_exit(shutdown_->job_result()) == NodeExit::Cause::other) {
    run_briefly(cleanup_limit(), [folder, job = name_in_notes(context_.settings.job)] {
      std::ignore = leave_note(folder, ended_prefix, job);
    });
  }
  if (is_finished || has_job_ended()) ask(ListKept{is_finished});
  if (is_finished)
    ask(Finish{shutdown_ && shutdown_->job_result().is_success(), settings_.protect->printed_to});
  watcher_->close(cleanup_limit());
}

Duration NodeAgent::cleanup_limit() const {
  if (was_signalled_ || !(shutdown_ || has_job_died_)) return exit_deadline;
  return is_interrupted() ? tracer_patience : WaitRegistry::long_wait;
}

bool NodeAgent::has_job_ended() const {
  return has_job_died_ || (shutdown_ && shutdown_->is_final());
}

bool NodeAgent::is_interrupted() const {
  const int status = shutdown_ ? shutdown_->job_result().status : 0;
  return status == 128 + SIGINT || status == 128 + SIGTERM;
}

void NodeAgent::remove_temporary_files() {
  if (temporary_files_.empty()) return;
  run_briefly(cleanup_limit(), [paths = temporary_files_] {
    for (const std::string& path : paths) ::unlink(path.c_str());
  });
}

void NodeAgent::close_log() {
  if (log_.close(was_signalled_ ? exit_deadline : WaitRegistry::long_wait)) return;
  print_message(fmt::format("{} has given up waiting for the disk of the event log {}",
                            describe_self(), context_.settings.events_path));
}

void NodeAgent::run_once() {
  loop_.run_once();
  const std::vector<Welcome> welcomes = std::exchange(welcomes_, {});
  flush();
  for (const Welcome& welcome : welcomes) job_.on_welcome(welcome);
  if (!is_over()) leave_if_cut_off();
  if (!is_over()) {
    job_.advance();
    if (const auto notice = job_.attempt().termination().take_notice()) print_message(*notice);
    const std::optional<JobResult>& result = job_.attempt().termination().job_result();
    if (result && last_flush_.may_end(*result)) {
      // A slow disk's refusal may come only after the hosts have agreed on success.
      const std::string& late = checkpoint_server_.filled_disk();
      conclude(result->is_success() && !late.empty() ? JobResult{1, late, settings_.self}
                                                     : *result);
    }
    leave_if_due();
    if ((result || due_departure_) && resources_.note_saving) resources_.note_saving();
  }
  if (is_over()) job_.attempt().local_processes().remove_exited();
  if (checkpoint_server_.is_salvaging() && resources_.note_saving) resources_.note_saving();
  if (shutdown_) {
    shutdown_->advance();
    flush();  // This iteration may be the last.
  }
  protocol_deadline_.start(welcomes_.empty() ? node_.next_deadline() : Clock::now());
  publish_lease();
  status_server_.catch_up();
  job_.attempt().local_processes().await_woken_ranks();
}

void NodeAgent::publish_lease() {
  if (!resources_.publish_lease) return;
  LocalProcesses& processes = job_.attempt().local_processes();
  // Processes that have been killed cannot end while their tracer is stopped.
  const bool needs_tracer = watcher_ && processes.is_terminated();
  resources_.publish_lease(needs_tracer ? Instant::max() : processes.board().lease());
}

void NodeAgent::flush() {
  effects_.saved_state.clear();
  effects_.datagrams.clear();
  effects_.events.clear();
  node_.flush(Clock::now(), effects_);
  if (!effects_.saved_state.empty() && resources_.save_acceptor_state)
    resources_.save_acceptor_state(effects_.saved_state);
  // Some of the datagrams may say that this node has given up its lease, and some may be for nodes
  // that have only now been admitted.
  for (const protocol::Event& event : effects_.events) {
    if (const auto* lease = std::get_if<protocol::LeaseChanged>(&event)) {
      job_.on_lease(lease->until);
      publish_lease();
    }
    if (const auto* change = std::get_if<protocol::ViewChanged>(&event)) {
      settings_.add_newcomers(change->admissions);
      connections_.set_seat_count(settings_.nodes.size());
    }
  }
  datagrams_.send(effects_.datagrams);
  if (effects_.events.empty()) return;

  const std::int64_t time_ns = wall_clock_ns();
  // Once the job is over, nodes that exit would be logged as failures.
  const bool worth_logging = !context_.settings.events_path.empty() && !shutdown_;
  for (const protocol::Event& event : effects_.events) act_on(event);
  job_.attempt().wake();
  for (const protocol::Event& event : effects_.events) {
    status_history_.note(event, time_ns);
    if (worth_logging) log_event(context_, job_.attempt().placement(), event, time_ns);
  }
}

// Passes on state that is polled, because it changes too often or on another thread.
void NodeAgent::refresh() {
  refresh_.start(refresh_interval);
  node_.set_inventory(checkpoint_server_.inventory());
  node_.set_frozen_commits(checkpoint_server_.set_commits_frozen(node_.wants_commits_frozen()));
  const Instant now = Clock::now();
  port_meter_.add_job_bytes(job_.attempt().local_processes().board().take_bytes_moved() +
                            checkpoint_server_.take_bytes_moved());
  const PortMeter::Traffic rates = port_meter_.rates(now);
  node_.set_port_rate(now, rates.own_port);
  node_.set_workload(now,
                     {.awaited = job_.attempt().awaited_hosts(now),
                      .is_port_busy = rates.machine >= protocol::thresholds::busy_port_rate &&
                                      rates.job >= protocol::thresholds::busy_job_rate,
                      .survives_evictions = job_.survives_evictions(),
                      .checkpoint_need = job_.checkpoint_need(),
                      .is_resumed_if_it_ends = protection_ && settings_.protect->launcher_resumes,
                      .on_same_machine = on_same_machine_});
  if (!is_over()) network_wait_.update(now);
  log_wait_.update(log_.busy_since());
  if (resources_.output_busy_since) output_wait_.update(resources_.output_busy_since());
}

void NodeAgent::act_on(const protocol::Event& event) {
  std::visit(
      Overloaded{
          [&](const protocol::Revoked& revoked) { job_.attempt().on_revoked(revoked.group); },
          [&](const protocol::Died& died) {
            connections_.hand_over_arrivals();
            job_.attempt().on_died(died.death);
            host_health_.on_death_notice(died.death.process);
          },
          [&](const protocol::Decided& decided) {
            const bool is_on_protection =
                protection_ &&
                (is_checkpoint_group(decided.key.group) || is_conference_group(decided.key.group) ||
                 decided.key.group.id == departures_group(0).id);
            is_on_protection ? protection_->on_decided(decided) : job_.on_decided(decided);
          },
          [&](const protocol::Announced& update) { on_announced(update.announcement); },
          [&](const protocol::Received& received) { on_message(received.from, received.payload); },
          [&](const protocol::ViewChanged& change) { on_view(change); },
          [](const protocol::LeaseChanged&) {},  // `flush` has acted on it.
          [&](const protocol::ProbeWanted& wanted) { prober_.probe(wanted.node); },
          [&](const protocol::TcpTestWanted& wanted) { tcp_tester_.test(wanted.node); },
          [&](const protocol::TrafficHeld& held) { hold_traffic(held.until); },
          [&](const protocol::OutageTimedOut& outage) { on_outage(outage.peer); },
          [&](const protocol::DrainWanted&) {
            job_.attempt().local_processes().drain();
            node_.on_channels_drained();
          },
          [&](const protocol::MustExit& exit) { on_must_exit(exit); },
          [](const protocol::SuspicionChanged&) {},
      },
      event);
}

void NodeAgent::on_datagram(const SocketAddress& sender, ByteView datagram) {
  const auto& bootstrap = resources_.answer_bootstrap;
  if (bootstrap && bootstrap(datagrams_.get(), sender, datagram)) return;
  if (!is_over() && join_server_.answer(datagrams_.get(), sender, datagram)) return;
  node_.on_datagram(Clock::now(), datagram);
}

void NodeAgent::on_port_unreachable(NodeId node) {
  node_.on_port_unreachable(Clock::now(), node);
  // Until the node's kernel has closed its sentinel connection, a firewall may have sent this.
  if (shutdown_ && !sentinels_.holds(node)) shutdown_->mark_informed(node);
}

void NodeAgent::on_connected(bool dialled_here, const ConnectRequest& request, Descriptor socket) {
  const NodeId peer = dialled_here ? request.to : request.from;
  const auto hand_over = Overloaded{
      [&](const ProcessLink& link) {
        job_.attempt().on_link(link, std::move(socket), dialled_here);
      },
      [&](CheckpointServerLink link) {
        checkpoint_server_.server().adopt_connection(peer, link.channel, std::move(socket),
                                                     dialled_here);
      },
      [&](SentinelLink) { sentinels_.adopt(peer, std::move(socket)); },
      [&](TcpTest) { tcp_tester_.adopt(peer, std::move(socket), dialled_here); },
  };
  std::visit(hand_over, request.purpose);
}

void NodeAgent::on_announced(const protocol::Announcement& announcement) {
  if (topic_of(announcement) == Topic::wait_line) {
    wait_reporter_.on_announced(announcement);
  } else if (topic_of(announcement) == Topic::unconfirmed_output) {
    output_flusher_.on_announced(announcement);
  } else if (topic_of(announcement) == Topic::stopped_alone) {
    stopped_alone_.insert(node_at(announcement.key.subject));
  } else if (topic_of(announcement) == Topic::notice) {
    hand_over_.on_announced(announcement);
  } else if (topic_of(announcement) == Topic::exclusion) {
    host_health_.on_announced(announcement);
  } else if (topic_of(announcement) == Topic::late_death) {
    host_health_.on_late_death(announcement);
  } else if (topic_of(announcement) == Topic::loaded_code) {
    program_.code().on_announced(announcement);
    spare_check_.on_code_announced();
  } else if (topic_of(announcement) == Topic::rank_programs ||
             topic_of(announcement) == Topic::rank_builds) {
    program_.code().on_announced(announcement);
  } else if (topic_of(announcement) == Topic::script) {
    program_.scripts().on_announced(announcement);
  } else if (topic_of(announcement) == Topic::files_visible) {
    spare_check_.on_files_visible();
  } else if (topic_of(announcement) == Topic::held_lock) {
    checkpoint_server_.on_held_lock(announcement);
  } else if (topic_of(announcement) == Topic::demand) {
    if (protection_) protection_->demands().on_announced(announcement);
  } else if (topic_of(announcement) == Topic::reread) {
    if (protection_) protection_->files().rereads().on_announced(announcement);
  } else if (topic_of(announcement) == Topic::caught_signal) {
    if (protection_) protection_->fallbacks().on_announced(announcement);
  } else if (topic_of(announcement) == Topic::journal) {
    if (protection_) protection_->files().journals().on_announced(announcement);
  } else {
    job_.attempt().on_announced(announcement);
  }
}

void NodeAgent::on_message(NodeId from, ByteView payload) {
  const std::optional<AgentMessage> message = wire::decode<AgentMessage>(payload);
  if (!message) return;
  std::visit(Overloaded{
                 [&](const SpawnRequest& wanted) { job_.on_spawn_request(wanted); },
                 [&](const SpawnReply& done) { job_.attempt().spawner().on_done(done); },
                 [&](const HangReport& hang) { job_.attempt().hang_watch().on_report(from, hang); },
                 [&](const IdleReport& report) {
                   job_.attempt().progress_monitor().on_report(from, report);
                 },
                 [&](const JournalOffer& offer) {
                   if (protection_) protection_->files().journals().on_offer(from, offer);
                 },
                 [&](const JournalReceipt& receipt) {
                   if (protection_) protection_->files().journals().on_receipt(from, receipt);
                 },
                 [&](const snapshot::files::Reread& survey) {
                   if (protection_) protection_->files().rereads().keep_survey(survey);
                 },
                 [&](const ArrivalQuery& query) {
                   Program& program = job_.attempt().local_processes().program();
                   if (protection_) protection_->on_query(from, query, program);
                 },
                 [&](const MoveQuery& query) {
                   if (protection_) protection_->arrivals().on_query(from, query);
                 },
                 [&](const MoveVerdict& verdict) {
                   if (protection_) protection_->departure().on_verdict(from, verdict);
                 },
                 [&](const MoveChecked&) {
                   if (protection_) protection_->arrivals().on_checked(from);
                 },
                 [&](const UndoLetter& letter) {
                   if (protection_) protection_->files().on_letter(from, letter);
                 },
                 [&](const UndoReceipt& receipt) {
                   if (protection_) protection_->files().on_receipt(from, receipt);
                 },
                 [&](const BusyReport& report) { slow_watch_.on_report(from, report.percent); },
                 [&](const status::TimeLost& theirs) {
                   if (protection_) protection_->accounts().on_heard(theirs);
                 },
                 [&](const Welcome& welcome) { on_welcome(welcome); },
                 [&](const JobResult& result) {
                   conclude(result);
                   if (shutdown_) shutdown_->on_result(from, result);
                 },
             },
             *message);
}

void NodeAgent::on_welcome(Welcome welcome) {
  for (const protocol::Announcement& known : std::exchange(welcome.announcements, {}))
    node_.announce(known);
  welcomes_.push_back(std::move(welcome));
}

void NodeAgent::on_view(const protocol::ViewChanged& change) {
  apply_view(change);
  if (!change.admissions.empty()) spare_check_.on_code_announced();
  if (protection_ && !is_over()) protection_->demands().on_view();
  sentinels_.follow_overlay();
  if (is_over()) return;
  if (resources_.report_seat) {
    for (const auto& [node, claim] : change.admissions) resources_.report_seat({node, claim.name});
    for (const protocol::Eviction& eviction : change.evictions)
      resources_.report_seat({.node = eviction.node, .is_evicted = true});
  }
  if (context_.first_live_node() != settings_.self) return;
  for (const protocol::Admission& admission : change.admissions)
    print_message(fmt::format("{} has joined the job as node {}", admission.claim.name,
                              index_of(admission.node)));
}

void NodeAgent::apply_view(const protocol::ViewChanged& change) {
  job_.on_view(change);
  if (!change.admissions.empty()) on_same_machine_ = nodes_on_own_machine(context_.settings);
  for (const protocol::Admission& admission : change.admissions) {
    host_health_.on_admission();
    hand_over_.on_admission();
    if (protection_) protection_->exits().on_admission();
    checkpoint_server_.on_admission(admission.node);
  }
  if (protection_) protection_->files().journals().advance();
  if (protection_) protection_->files().rereads().on_neighbors_changed();
  for (const protocol::Eviction& eviction : change.evictions) {
    if (eviction.node == context_.settings.self) continue;  // MustExit follows.
    if (!is_over()) evicted_.push_back(eviction.node);
    has_evicted_silent_ |= protocol::is_silence(eviction.cause);
    if (protection_) protection_->files().on_eviction(eviction);
    if (protection_) protection_->files().rereads().flood_survey_of(eviction.node);
    if (protection_) protection_->arrivals().on_checked(eviction.node);
    if (protection_) protection_->departure().on_eviction(eviction.node);
    job_.on_eviction(eviction);
    host_health_.on_eviction(eviction.node);
    connections_.on_eviction(eviction.node);
    checkpoint_server_.on_eviction(eviction.node);
  }
}

void NodeAgent::on_probe_result(NodeId node, protocol::ProbeResult result) {
  using enum protocol::ProbeResult;
  // A short job may be over before its sentinel connections have been made.
  if (shutdown_ && result == refused && !sentinels_.holds(node)) shutdown_->mark_informed(node);
  if (result == refused && !sentinels_.was_closed_by(node)) result = silent;
  if (result == accepted) sentinels_.on_probe_accepted(node);
  node_.on_probe_result(Clock::now(), node, result);
}

void NodeAgent::conclude(const JobResult& result) {
  if (is_over()) return;
  if (!result.is_success() && result.status != 128 + SIGINT && is_checkpoint_divided())
    checkpoint_server_.salvage();
  shutdown_.emplace(context_, result, stopped_alone_);
  // Without a launcher, the shell has seen the program's status already.
  const bool is_unseen = !resources_.singleton || job_.attempt().local_processes().is_terminated();
  // If the chosen reporter voted and then died, the next live node prints instead.
  const bool is_reporter = context_.first_live_node(result.reporter) == context_.settings.self;
  if (protection_) protection_->accounts().close(is_reporter);
  if (!result.explanation.empty() && is_unseen && is_reporter) print_message(result.explanation);
  job_.close();
  if (watcher_) tracer_timeout_.start(tracer_patience);
}

void NodeAgent::on_must_exit(const protocol::MustExit& exit) {
  protocols_stopped_ = true;
  has_lost_majority_ = !is_over() && exit.reason == protocol::ExitReason::no_majority;
  if (has_lost_majority_) checkpoint_server_.salvage();
  leave({fenced_status, describe_self() + " " + in_words(exit)});
}

void NodeAgent::hold_traffic(Instant until) {
  job_.hold_traffic(until);
  checkpoint_server_.hold_traffic(until);
}

void NodeAgent::on_outage(NodeId peer) {
  const std::string text = fmt::format(
      "the job gave up after --outage-timeout ({}), in which no data got from {} to {}\n"
      "Both are alive. Either the fault affects the whole network, or evicting a node for it "
      "would have lost a checkpoint.",
      in_words(context_.settings.outage_timeout), describe_self(), context_.describe(peer));
  job_.attempt().attribution().stop({fenced_status, text});
}

// A node that wakes after its eviction may first find that an undo has killed its tracer.
void NodeAgent::give_up(const Error& error) {
  const Instant lease = job_.attempt().local_processes().board().lease();
  const bool is_fenced = lease != Instant() && lease < Clock::now();
  leave({static_cast<std::uint8_t>(is_fenced ? fenced_status : 1),
         fmt::format("{} has left the job: {}", context_.name_of(context_.settings.self),
                     error.what())});
}

void NodeAgent::leave(JobResult departure) {
  if (is_over()) return;
  job_.close();
  if (protection_) protection_->accounts().close(false);
  print_message(departure.explanation);
  departure_ = std::move(departure);
  if (protocols_stopped_) return;
  node_.leave();
  leave_timeout_.start(leave_timeout(context_.settings));
  protocol_deadline_.start(Duration::zero());
}

void NodeAgent::leave_if_due() {
  if (!due_departure_ || job_.attempt().termination().sigterm_grace().is_running()) return;
  job_.attempt().attribution().ledger().announce_told();
  const bool is_flushed = last_flush_.may_leave();
  if ((protection_ || hand_over_.may_leave()) && is_flushed) leave(*due_departure_);
}

std::optional<protocol::NetworkWait> NodeAgent::outage() const {
  std::optional<protocol::NetworkWait> wait = node_.network_wait(Clock::now());
  return wait && wait->stops_the_job() ? wait : std::nullopt;
}

bool NodeAgent::is_checkpoint_divided() {
  return checkpoint_server_.confirmed().has_folder &&
         (outage() || (has_evicted_silent_ && checkpoint_server_.server().would_lose_version({})));
}

// A drain or a stop needs every node, and SIGKILL may come long before the outage timeout.
void NodeAgent::leave_if_cut_off() {
  const bool is_job_stopping = protection_ && protection_->demands().termination();
  if (!has_notice_ && !is_job_stopping) return;
  const std::optional<protocol::NetworkWait> wait = outage();
  if (!wait) return;
  if (resources_.note_saving) resources_.note_saving();
  if (Clock::now() - wait->since < outage_patience) return;
  checkpoint_server_.salvage();
  const bool has_folder = checkpoint_server_.confirmed().has_folder;
  leave({static_cast<std::uint8_t>(is_job_stopping ? fenced_status : 128 + SIGTERM),
         fmt::format(
             "{} has left the job because of SIGTERM, while {} did not answer{}", describe_self(),
             wait->holders.empty() ? "a majority of the nodes" : "nodes that hold the checkpoint",
             has_folder ? "\nIt writes its part of the newest checkpoint to the folder first."
                        : "")});
}

void NodeAgent::on_signal(int signal) {
  const auto status = static_cast<std::uint8_t>(128 + signal);
  was_signalled_ |= signal != SIGCHLD;
  if (was_signalled_ && resources_.input_spool) resources_.input_spool->end().on_stop_signal();
  has_notice_ |= signal == SIGTERM || signal == save_signal;
  if (signal == SIGINT) last_flush_.skip();
  if (signal == SIGCHLD) {
    while (const auto change = next_child_change())
      job_.attempt().local_processes().on_child_change(*change);
  } else if (is_over()) {
    // A SIGTERM to all of the node's processes arrives twice, because the supervisor forwards its
    // own.
    const bool is_leaving = leave_timeout_.running() && signal != SIGINT;
    if (exit_deadline_.running() || (signal != SIGINT && checkpoint_server_.is_salvaging())) return;
    exit_deadline_.start(is_leaving ? leave_timeout(context_.settings) : exit_deadline);
  } else if (resources_.singleton && job_.attempt().local_processes().processes().size() <= 1) {
    // It was sent to the program's process group. The job ends if the program does.
  } else if (signal == save_signal && has_checkpoint_folder(context_.settings)) {
    protection_->demands().ask_to_terminate("it got SIGTERM");
  } else if (signal == SIGTERM && saves_on_sigterm(context_.settings)) {
    context_.settings.sigterm_leaves ? protection_->exits().on_notice()
                                     : protection_->demands().ask_to_terminate(sigterm_cause);
  } else if (signal == save_signal ||
             (signal == SIGTERM && has_had_slurms_sigterm() && !job_.survives_evictions())) {
    job_.attempt().attribution().stop({128 + SIGTERM, "the job was stopped by SIGTERM"});
  } else if (signal != SIGINT && context_.settings.sigterm_leaves) {
    due_departure_ = {status, fmt::format("{} got {}, and has left the job", describe_self(),
                                          signal_name(signal))};
    host_health_.on_notice();
    if (has_had_slurms_sigterm()) job_.attempt().termination().sigterm_grace().begin();
    leave_if_due();
  } else {
    job_.attempt().attribution().stop({status, "the job was stopped by " + signal_name(signal)});
  }
}

void NodeAgent::on_supervisor_gone() {
  supervisor_.reset();
  const bool job_goes_on = context_.settings.sigterm_leaves;
  // A job on one machine dies with its supervisor, so there is no other node to notify.
  if (!job_goes_on) protocols_stopped_ = has_job_died_ = true;
  leave({128 + SIGKILL,
         job_goes_on ? describe_self() + " lost its mpiexec, and has left the job" : ""});
  exit_deadline_.start(job_goes_on ? leave_timeout(context_.settings) : exit_deadline);
}

void NodeAgent::on_refusal(const snapshot::files::Refusal& refusal) {
  if (is_over()) return;
  const std::optional<std::uint32_t> rank =
      job_.attempt().local_processes().rank_above(refusal.pid);
  const std::string name = rank ? fmt::format("rank {}", *rank) : describe_self();
  if (refusal.is_unreadable) {
    return job_.attempt().attribution().stop(
        {1, fmt::format("--protect cannot save {}: the kernel hides the memory of its process {}\n"
                        "It does so for a program that you may run but not read, and after "
                        "prctl(PR_SET_DUMPABLE, 0).\n"
                        "Have the program made readable, or run it without --protect.",
                        name, refusal.pid)});
  }
  job_.attempt().attribution().stop(
      {1, fmt::format("--protect could not undo what {} does to files: {}\n"
                      "Files that need not go back can be named with --protect-ignore.",
                      name, refusal.reason)});
}

// The last node stays for the error that follows, which ends the job.
void NodeAgent::on_home_failed(const snapshot::files::HomeFailed& failed) {
  const NodeId self = context_.settings.self;
  const NodeId next = node_at((index_of(self) + 1) % context_.settings.nodes.size());
  if (is_over() || context_.first_live_node(next) == self) return;
  protection_->files().ignore_answers();
  leave({1, fmt::format("{} has left the job, since {}", describe_self(), failed.reason)});
}

bool NodeAgent::may_exit() {
  if (!is_over()) return false;
  if (out_of_time_) return true;
  if (checkpoint_server_.is_salvaging()) return false;
  if (shutdown_ && protection_ && protection_->has_waiting_command()) return false;
  const bool others_know =
      protocols_stopped_ || (shutdown_ ? shutdown_->is_done() : !leave_timeout_.running());
  const LocalProcesses& processes = job_.attempt().local_processes();
  return others_know && (processes.is_gone() || processes.is_stuck() ||
                         (watcher_ && is_interrupted() && !tracer_timeout_.running()));
}

void NodeAgent::print_message(const std::string& text) const {
  const std::string lines = as_message(resources_.singleton ? "tocsin" : "mpiexec", text);
  if (resources_.print) {
    resources_.print(lines);
  } else {
    std::fputs(lines.c_str(), stderr);
  }
}

}  // namespace tocsin::agent
