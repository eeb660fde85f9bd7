#pragma once

#include <memory>
#include <optional>

#include "agent/bootstrap/joining.hpp"
#include "agent/code/spare_check.hpp"
#include "agent/job/hand_over.hpp"
#include "agent/job/job.hpp"
#include "agent/job/last_flush.hpp"
#include "agent/job/shutdown_handshake.hpp"
#include "agent/machines.hpp"
#include "agent/network/datagram_socket.hpp"
#include "agent/network/port_meter.hpp"
#include "agent/network/prober.hpp"
#include "agent/network/sentinel_connections.hpp"
#include "agent/network/tcp_tester.hpp"
#include "agent/protect/protection.hpp"
#include "agent/status/history.hpp"
#include "agent/status/server.hpp"
#include "agent/waits/network_wait_tracker.hpp"
#include "agent/waits/polled_wait.hpp"
#include "agent/waits/slow_watch.hpp"
#include "agent/waits/wait_reporter.hpp"

namespace tocsin::agent {

// Connects the protocols to the sockets and to the job. Each iteration of its loop
// reads all input, and then acts in order of urgency: other nodes, local ranks, the log.
class NodeAgent {
 public:
  NodeAgent(AgentSettings settings, Resources resources);

  [[nodiscard]] NodeExit run();

 private:
  [[nodiscard]] std::unique_ptr<Protection> make_protection();
  [[nodiscard]] status::CommandResult obey(const status::Command& command);
  [[nodiscard]] status::NodeSnapshot take_snapshot();
  void close_watcher();
  // Whether it is certain that no node goes on.
  [[nodiscard]] bool has_job_ended() const;
  void remove_temporary_files();
  // How long the node's exit waits for a disk, in order to remove files there.
  [[nodiscard]] Duration cleanup_limit() const;
  // Whether a signal to any node has ended the job.
  [[nodiscard]] bool is_interrupted() const;
  [[nodiscard]] NodeExit::Cause cause_of_exit(const JobResult& result);
  void close_log();
  void run_once();
  void flush();
  void publish_lease();
  void refresh();
  void act_on(const protocol::Event& event);
  void on_datagram(const SocketAddress& sender, ByteView datagram);
  void on_port_unreachable(NodeId node);
  void on_connected(bool dialled_here, const ConnectRequest& request, Descriptor socket);
  void on_announced(const protocol::Announcement& announcement);
  void on_message(NodeId from, ByteView payload);
  void on_view(const protocol::ViewChanged& change);
  // Tells the components of a view. For those from before this node joined, that is all to do.
  void apply_view(const protocol::ViewChanged& change);
  void on_welcome(Welcome welcome);
  void on_probe_result(NodeId node, protocol::ProbeResult result);
  void on_must_exit(const protocol::MustExit& exit);
  void hold_traffic(Instant until);
  void on_outage(NodeId peer);
  void on_signal(int signal);
  void on_supervisor_gone();
  void on_refusal(const snapshot::files::Refusal& refusal);
  void on_home_failed(const snapshot::files::HomeFailed& failed);

  void conclude(const JobResult& job_result);
  void give_up(const Error& error);
  void leave(JobResult departure);
  void leave_if_due();
  // After SIGTERM, a job that cannot reach enough of its nodes is not waited for.
  void leave_if_cut_off();
  // The wait for those nodes, if there is one.
  [[nodiscard]] std::optional<protocol::NetworkWait> outage() const;
  // Whether nodes that are out of reach may hold the rest of a checkpoint that this job cannot
  // flush.
  [[nodiscard]] bool is_checkpoint_divided();
  [[nodiscard]] bool is_over() const { return shutdown_ || departure_; }
  [[nodiscard]] bool may_exit();
  [[nodiscard]] std::string describe_self() const {
    return context_.describe(context_.settings.self);
  }
  void print_message(const std::string& text) const;

  AgentSettings settings_;
  Resources resources_;
  EventLoop loop_;
  EventLog log_;
  WaitRegistry waits_;
  protocol::Node node_;
  std::unique_ptr<snapshot::files::Watcher> watcher_;  // Null unless the job is protected.
  const AgentContext context_;
  protocol::Effects effects_;
  Timer protocol_deadline_;

  Program program_;
  JoinServer join_server_{context_, resources_.join_parameters};
  DatagramSocket datagrams_;
  ConnectionManager connections_;
  Prober prober_;
  TcpTester tcp_tester_;
  SentinelConnections sentinels_;
  CheckpointServerHost checkpoint_server_;
  LastFlush last_flush_{context_, checkpoint_server_};
  HandOver hand_over_{context_, checkpoint_server_};
  std::vector<NodeId> on_same_machine_ = nodes_on_own_machine(context_.settings);
  HostHealth host_health_;
  SpareCheck spare_check_{context_, program_, [this](const std::string& cause) {
                            std::ignore = host_health_.exclude_for(cause, {});
                          }};
  status::StatusHistory status_history_;
  status::StatusServer status_server_;
  IoWatcher signals_;
  IoWatcher supervisor_;

  std::unique_ptr<Protection> protection_;  // Null unless the job is protected.
  OutputFlusher output_flusher_;
  std::set<std::string> temporary_files_;  // See board::TemporaryFile.
  InputRecord input_record_{context_};
  Job job_;

  std::vector<Welcome> welcomes_;  // Waiting until their announcements have been acted on.
  std::optional<ShutdownHandshake> shutdown_;
  std::optional<JobResult> departure_;      // Set if this node exits while the job may go on.
  std::optional<JobResult> due_departure_;  // It waits for the last flush and the hand-over.
  Timer leave_timeout_;
  Timer exit_deadline_;
  Timer tracer_timeout_;
  WaitReporter wait_reporter_;
  SlowWatch slow_watch_{context_, job_, protection_ ? &protection_->accounts() : nullptr};
  PolledWait log_wait_{waits_, "the disk of the event log"};
  PolledWait output_wait_{waits_, "the disk that takes its output"};
  bool was_signalled_ = false;
  bool has_lost_majority_ = false;
  bool has_notice_ = false;  // It has got SIGTERM, or `save_signal`.
  bool is_drained_ = false;
  PortMeter port_meter_{context_.settings.nodes[index_of(context_.settings.self)].address};
  NetworkWaitTracker network_wait_{context_};
  Timer refresh_;
  std::set<NodeId> stopped_alone_;   // Those that have ended their part without an agreement.
  std::vector<NodeId> evicted_;      // While the job ran.
  bool has_evicted_silent_ = false;  // A node that may still be running.
  bool has_job_died_ = false;        // With its supervisor.
  bool protocols_stopped_ = false;
  bool out_of_time_ = false;
};

}  // namespace tocsin::agent
