#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/output/forwarder.hpp"
#include "launch/remote/input_log.hpp"
#include "launch/remote/job_reports.hpp"
#include "launch/remote/proxy_process.hpp"

namespace tocsin::launch {

// The launcher's side of all launch proxies: starts them, sends them messages, prints their output
// and records their replies. The owner calls `run_once` until the state that it waits for is
// reached.
class ProxySet {
 public:
  // A login costs public-key operations at both ends, and may go through a shared gateway.
  static constexpr std::size_t logins_at_once = 32;

  struct Host {
    std::string name;
    std::optional<RecordedRun> recorded_run;
    std::optional<Ready> ready;
    std::optional<Checked> checked;
    std::optional<Present> present;
    std::optional<Notice> notice;
    Instant last_heard = Clock::now();
    std::optional<std::string> problem;   // Why it cannot take part.
    std::optional<agent::NodeExit> exit;  // Once it has come, so has all the host's output.
    bool has_dropped_output = false;      // In any of its logins.
    bool is_unreachable = false;          // Its problem is that the login has failed or ended.
    // Where its nodes listen, or did when it was last ready.
    std::vector<ListenAddress> nodes;
    // For a host that was started while the job ran.
    bool is_late = false;
    bool was_lost_unheard = false;  // An earlier proxy of it never reported its end.
    bool reads_input_log = false;   // It is late, or the launcher has run an earlier job.
    std::uint64_t input_sent = 0;
    bool wants_input = false;

    [[nodiscard]] bool has_refused() const { return problem && !is_unreachable; }
  };

  // There is one command for each host, in their order.
  ProxySet(const std::vector<LaunchCommand>& commands, const JobSpec& job_spec);

  void run_once();
  void send(const LauncherMessage& message);
  void send_input(std::string_view text, bool is_all_kept);
  // Starts a proxy while the job runs. Its host is the next new one, or one whose proxy has exited.
  // Once that is ready, call `let_join`. Throws Error.
  void start_late(const std::string& name, LaunchCommand command, JobSpec job_spec);
  void let_join(HostIndex host, const Go& go);
  // Starts the job, whose input begins with what `log` holds. The rest is added there.
  void start_job(const Go& go, InputLog& log, bool is_restart);
  // Logs in to a silent host a second time, and disconnects its proxy if that is not there. After a
  // reboot, TCP could take two minutes to find that out. Throws Error.
  void probe(LaunchCommand command, JobSpec job_spec);
  // Ends a proxy whose nodes are not in the job.
  void dismiss(HostIndex host);
  void disconnect(HostIndex host) { process_of(host).kill(); }
  void print_message(const std::string& text);
  // Waits until all is written. Nothing can be printed after that.
  [[nodiscard]] agent::FlushReply finish_printing();
  // Closes the proxies' input, and waits briefly for them to exit, which they do if the job has not
  // started.
  void terminate();

  [[nodiscard]] EventLoop& loop() { return loop_; }
  [[nodiscard]] const std::vector<Host>& hosts() const { return hosts_; }
  [[nodiscard]] const JobReports& reports() const { return reports_; }
  [[nodiscard]] const std::optional<agent::NodeExit>& outcome() const { return reports_.outcome(); }
  // Empty for a node that was started by hand, and so has its own output.
  [[nodiscard]] std::optional<HostIndex> host_of(NodeId node) const;
  // How many nodes each host has in the job.
  [[nodiscard]] std::vector<std::uint32_t> count_nodes() const;
  // How often a host has reported its exit.
  [[nodiscard]] std::size_t exit_count() const { return exit_count_; }
  // The first signal received. SIGPIPE means that the reader of the launcher's output has exited.
  [[nodiscard]] std::optional<int> signal() const { return signal_; }
  void forget_signal() { signal_.reset(); }
  [[nodiscard]] bool awaits_input() const { return awaits_input_; }
  [[nodiscard]] bool is_gone() const {
    return commands_.empty() && std::ranges::none_of(processes_, &ProxyProcess::is_running);
  }
  [[nodiscard]] bool is_connected(HostIndex host) const { return processes_[host]->is_running(); }
  [[nodiscard]] bool is_printing() const { return !busy_printers_.empty(); }
  [[nodiscard]] Instant last_heard() const { return last_heard_; }

 private:
  struct Printer {
    std::optional<PipeWriter> output;
    std::optional<PipeWriter> errors;
    agent::ChildOutput child;
  };

  void start_logins();
  [[nodiscard]] std::unique_ptr<ProxyProcess> log_in(LaunchCommand command,
                                                     const std::string& job_spec);
  void feed_from_log(HostIndex index);
  void on_report(HostIndex host, ProxyMessage report);
  void on_output(HostIndex host, const OutputData& output);
  void on_other_line(HostIndex host, std::string_view line);
  void on_signal(int signal);
  // A host's proxy has exited with that status, and its last report has not come.
  void on_unheard_end(int status);
  void resume_printed();
  void begin_flush();
  void on_flushed();
  [[nodiscard]] ProxyProcess& process_of(HostIndex host) { return *processes_[host]; }

  agent::OutputForwarder forwarder_;
  EventLoop loop_;
  IoWatcher signals_;
  Timer heartbeat_;

  std::string job_spec_;
  std::deque<LaunchCommand> commands_;  // Not yet started.
  std::vector<std::unique_ptr<ProxyProcess>> processes_;
  std::map<HostIndex, std::unique_ptr<ProxyProcess>> probes_;
  std::vector<std::string> other_output_;  // What each process printed before the job started.
  std::set<std::string> srun_lines_;       // Printed since then.

  std::vector<Host> hosts_;
  std::deque<Printer> printers_;
  std::set<HostIndex> busy_printers_;

  // One flush of the forwarder answers all the hosts that were waiting when it began.
  agent::FlushSocket flush_socket_;
  IoWatcher flush_watch_;
  std::map<HostIndex, Flush> waiting_flushes_;
  std::map<HostIndex, Flush> running_flushes_;

  bool started_ = false;
  bool awaits_input_ = true;
  std::uint64_t input_size_ = 0;
  InputLog* input_log_ = nullptr;
  std::size_t founder_count_;  // Of nodes.
  std::uint32_t local_nodes_;
  JobReports reports_;
  std::size_t exit_count_ = 0;
  std::optional<int> signal_;
  Instant last_heard_ = Clock::now();
};

// A new job's id and key, and everything else that a proxy cannot get from its command line.
[[nodiscard]] JobSpec make_job_spec(const RunOptions& options);

}  // namespace tocsin::launch
