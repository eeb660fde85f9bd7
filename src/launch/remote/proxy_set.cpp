#include "launch/remote/proxy_set.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <ranges>

#include "agent/children/process_table.hpp"
#include "agent/signals.hpp"
#include "base/overloaded.hpp"
#include "base/pipe.hpp"
#include "launch/addresses.hpp"
#include "launch/files.hpp"
#include "launch/messages.hpp"
#include "launch/run.hpp"

namespace tocsin::launch {
namespace {

constexpr Duration heartbeat_interval = 1s;
constexpr Duration termination_timeout = 3s;

std::string framed(const LauncherMessage& message) { return frame(0, wire::encode(message)); }

}  // namespace

JobSpec make_job_spec(const RunOptions& options) {
  agent::AgentSettings identity;
  if (!options.key_path.empty()) identity.key = read_key_file(options.key_path);
  generate_identity(identity);
  const mode_t mask = ::umask(S_IRWXG | S_IRWXO);
  ::umask(mask);
  rlimit stack{};
  ::getrlimit(RLIMIT_STACK, &stack);
  return {.version = version_line(),
          .job = identity.job,
          .key = identity.key,
          .layout = layout_of(options),
          .local_nodes = options.local_nodes,
          .folder = working_folder(),
          .environment = variables_to_send(options),
          .slurm_variables = variables_hidden_from_srun(options),
          .checkpoint_folder = options.job.protect ? options.job.protect->folder : "",
          .inherited = options.inherited,
          .umask = mask,
          .stack_limit = stack.rlim_cur};
}

ProxySet::ProxySet(const std::vector<LaunchCommand>& commands, const JobSpec& job_spec)
    : heartbeat_(loop_,
                 [this] {
                   send(LauncherHeartbeat{});
                   heartbeat_.start(heartbeat_interval);
                 }),
      job_spec_(framed(job_spec)),
      commands_(commands.begin(), commands.end()),
      printers_(job_spec.layout.hosts.size()),
      founder_count_(job_spec.layout.hosts.size() * job_spec.local_nodes),
      local_nodes_(job_spec.local_nodes) {
  for (const std::string& name : job_spec.layout.hosts) hosts_.push_back({name});
  std::signal(SIGPIPE, SIG_IGN);
  agent::block_signals();
  signals_ = agent::watch_signals(loop_, [this](int signal) { on_signal(signal); });
  auto [asking, answering] = agent::FlushSocket::make_pair();
  flush_socket_ = std::move(asking);
  forwarder_.serve_flushes(std::move(answering));
  flush_watch_ = {loop_, flush_socket_.descriptor(), EPOLLIN,
                  [this](std::uint32_t) { on_flushed(); }};
  heartbeat_.start(heartbeat_interval);
}

void ProxySet::run_once() {
  start_logins();
  loop_.run_once();
  resume_printed();
  begin_flush();
}

void ProxySet::start_logins() {
  if (commands_.empty()) return;
  const auto answered =
      static_cast<std::size_t>(std::ranges::count_if(hosts_, [](const Host& host) {
        return host.present || host.recorded_run || host.ready || host.problem;
      }));
  for (; !commands_.empty() && processes_.size() < answered + logins_at_once;
       commands_.pop_front()) {
    other_output_.emplace_back();
    processes_.push_back(log_in(std::move(commands_.front()), job_spec_));
  }
}

std::unique_ptr<ProxyProcess> ProxySet::log_in(LaunchCommand command, const std::string& job_spec) {
  const HostIndex host = command.host;
  const auto on_message = [this, host](HostIndex, ByteView message) {
    std::optional<ProxyMessage> report = wire::decode<ProxyMessage>(message);
    if (report) on_report(host, std::move(*report));
  };
  const LineFrameReader::Handlers handlers{on_message,
                                           std::bind_front(&ProxySet::on_other_line, this, host)};
  auto process = std::make_unique<ProxyProcess>(loop_, std::move(command), handlers);
  process->to_proxy().write(job_spec);
  return process;
}

void ProxySet::start_late(const std::string& name, LaunchCommand command, JobSpec job_spec) {
  const HostIndex index = command.host;
  const std::size_t count = std::max<std::size_t>(hosts_.size(), index + 1);
  Host host{.name = name, .is_late = true, .reads_input_log = true};
  if (index < hosts_.size()) {
    const Host& old = hosts_[index];
    host.nodes = old.nodes;
    host.has_dropped_output = old.has_dropped_output;
    host.was_lost_unheard = old.was_lost_unheard || (old.ready && !old.exit);
  }
  job_spec.late_start = {std::vector(count, name), host.nodes};
  std::ranges::transform(hosts_, job_spec.late_start->hosts.begin(), &Host::name);
  std::unique_ptr<ProxyProcess> process = log_in(std::move(command), framed(job_spec));

  probes_.erase(index);
  hosts_.resize(count);
  processes_.resize(count);
  other_output_.resize(count);
  printers_.resize(count);
  hosts_[index] = std::move(host);
  processes_[index] = std::move(process);
  other_output_[index].clear();
  // The new proxy counts its flushes from zero.
  waiting_flushes_.erase(index);
  if (running_flushes_.contains(index)) running_flushes_[index].number = 0;
}

void ProxySet::let_join(HostIndex host, const Go& go) {
  AddressTable table;
  for (const Host& each : hosts_) {
    const std::size_t end = table.nodes.size() + hosts_[host].nodes.size();
    table.nodes.insert(table.nodes.end(), each.nodes.begin(), each.nodes.end());
    table.nodes.resize(end);
  }
  process_of(host).to_proxy().write(framed(table) + framed(go));
  hosts_[host].wants_input = true;
  feed_from_log(host);
}

void ProxySet::start_job(const Go& go, InputLog& log, bool is_restart) {
  started_ = true;
  input_log_ = &log;
  send(go);
  for (HostIndex host = 0; is_restart && host < hosts_.size(); ++host) {
    hosts_[host].reads_input_log = hosts_[host].wants_input = true;
    feed_from_log(host);
  }
}

void ProxySet::probe(LaunchCommand command, JobSpec job_spec) {
  const HostIndex host = command.host;
  std::unique_ptr<ProxyProcess>& process = probes_[host];
  if (process && process->is_running()) return;
  job_spec.is_probe = true;
  job_spec.heeds_notice = false;
  job_spec.late_start = {std::vector(hosts_.size(), hosts_[host].name)};
  const LineFrameReader::Handlers handlers{[this, host](HostIndex, ByteView) { disconnect(host); },
                                           [](std::string_view) {}};
  process = std::make_unique<ProxyProcess>(loop_, std::move(command), handlers);
  process->to_proxy().write(framed(job_spec));
}

std::optional<HostIndex> ProxySet::host_of(NodeId node) const {
  if (index_of(node) < founder_count_) return index_of(node) / local_nodes_;
  const auto name = reports_.newcomers().find(node);
  if (name == reports_.newcomers().end()) return std::nullopt;
  const auto host =
      std::ranges::find(hosts_, host_of_node(name->second, local_nodes_), &Host::name);
  if (host == hosts_.end() || !host->is_late) return std::nullopt;
  return host - hosts_.begin();
}

std::vector<std::uint32_t> ProxySet::count_nodes() const {
  std::vector<std::uint32_t> counts(hosts_.size());
  const auto count = [&](NodeId node) {
    if (reports_.is_evicted(node)) return;
    if (const std::optional<HostIndex> host = host_of(node)) ++counts[*host];
  };
  for (std::size_t seat = 0; seat < founder_count_; ++seat) count(node_at(seat));
  for (const NodeId node : reports_.newcomers() | std::views::keys) count(node);
  return counts;
}

void ProxySet::dismiss(HostIndex host) {
  hosts_[host].ready ? process_of(host).to_proxy().write(framed(Stop{})) : disconnect(host);
}

void ProxySet::feed_from_log(HostIndex index) {
  Host& host = hosts_[index];
  if (!host.wants_input) return;
  const std::optional<StdinData> next = input_log_->read(host.input_sent);
  awaits_input_ |= !next;
  if (!next) return;
  host.wants_input = false;
  host.input_sent += next->text.size();
  process_of(index).to_proxy().write(framed(*next));
}

void ProxySet::send(const LauncherMessage& message) {
  const std::string lines = framed(message);
  const bool is_heartbeat = std::holds_alternative<LauncherHeartbeat>(message);
  for (const auto& process : processes_) {
    if (!is_heartbeat || process->to_proxy().is_drained()) process->to_proxy().write(lines);
  }
}

void ProxySet::send_input(std::string_view text, bool is_all_kept) {
  const StdinData message{std::string(text)};
  awaits_input_ = false;
  const std::uint64_t sent_before = std::exchange(input_size_, input_size_ + text.size());
  const bool is_for_all = is_all_kept || input_size_ <= agent::InputSpool::short_size_max;
  const StdinData cut{.is_cut = true};
  input_log_->append(is_for_all ? message : cut);
  const std::string lines = framed(message);
  for (HostIndex host = 0; host < processes_.size(); ++host) {
    if (hosts_[host].reads_input_log) {
      feed_from_log(host);
    } else if (is_for_all || host == 0) {
      process_of(host).to_proxy().write(lines);
    } else if (sent_before <= agent::InputSpool::short_size_max) {
      process_of(host).to_proxy().write(framed(cut));
    }
  }
}

void ProxySet::print_message(const std::string& text) { forwarder_.print(as_message(text)); }

agent::FlushReply ProxySet::finish_printing() {
  while (!forwarder_.close(heartbeat_interval)) {
  }
  return forwarder_.final_flush();
}

void ProxySet::terminate() {
  commands_.clear();
  for (const auto& process : processes_) {
    process->to_proxy().close();
    const LaunchCommand& command = process->launch_command();
    if (command.kind == LaunchCommand::Kind::ssh && !hosts_[command.host].ready) process->kill();
  }
  Timer timeout(loop_, [] {});
  for (timeout.start(termination_timeout); !is_gone() && timeout.running();) run_once();
}

void ProxySet::on_report(HostIndex index, ProxyMessage report) {
  Host& host = hosts_[index];
  host.last_heard = Clock::now();
  if (!std::holds_alternative<Present>(report)) last_heard_ = host.last_heard;
  std::visit(Overloaded{
                 [&](Present& present) { host.present = std::move(present); },
                 [&](Notice& notice) { host.notice = std::move(notice); },
                 [&](const agent::SeatChange& change) { reports_.on_seat(change); },
                 [&](Ready& ready) {
                   host.nodes = ready.nodes;
                   host.ready = std::move(ready);
                 },
                 [&](Refusal& refusal) {
                   if (started_ && host.ready)
                     print_message(fmt::format("on {}, {}", host.name, refusal.reason));
                   host.problem = std::move(refusal.reason);
                 },
                 [&](RecordedRun& run) { host.recorded_run = std::move(run); },
                 [&](Checked& checked) { host.checked = std::move(checked); },
                 [&](const OutputData& output) { on_output(index, output); },
                 [&](Flush flush) { waiting_flushes_[index] = flush; },
                 [&](StdinAck) {
                   (host.reads_input_log ? host.wants_input : awaits_input_) = true;
                   feed_from_log(index);
                 },
                 [&](const Ended& ended) {
                   host.exit = ended.outcome;
                   ++exit_count_;
                   host.has_dropped_output |= ended.has_dropped_output;
                   reports_.on_exit(ended.outcome, founder_count_);
                   process_of(index).to_proxy().write(framed(Released{}));
                 },
             },
             report);
}

// Each host has pipes of its own into the forwarder, which is what keeps its lines whole.
void ProxySet::on_output(HostIndex host, const OutputData& output) {
  Printer& printer = printers_[host];
  if (!printer.output) {
    Pipe printed = make_pipe();
    Pipe errors = make_pipe();
    printer.child = forwarder_.adopt(std::move(printed.reading), std::move(errors.reading));
    printer.output.emplace(loop_, std::move(printed.writing));
    printer.errors.emplace(loop_, std::move(errors.writing));
  }
  PipeWriter& writer = output.is_error ? *printer.errors : *printer.output;
  writer.write(output.text);
  if (writer.is_closed() && !signal_) signal_ = SIGPIPE;
  if (!writer.is_drained() && busy_printers_.insert(host).second)
    process_of(host).reports().pause(true);
}

void ProxySet::resume_printed() {
  if (busy_printers_.empty()) return;
  last_heard_ = Clock::now();  // The silence is due to the launcher's own backpressure.
  for (const HostIndex host : busy_printers_) process_of(host).reports().pause(false);
  std::erase_if(busy_printers_, [this](HostIndex host) {
    return printers_[host].output->is_drained() && printers_[host].errors->is_drained();
  });
  for (const HostIndex host : busy_printers_) process_of(host).reports().pause(true);
}

void ProxySet::begin_flush() {
  if (!running_flushes_.empty()) return;
  agent::FlushRequest request;
  std::erase_if(waiting_flushes_, [&](const auto& entry) {
    const auto& [host, flush] = entry;
    if (busy_printers_.contains(host)) return false;
    forwarder_.pass_on_unfinished(printers_[host].child);
    request.is_durable |= flush.request.is_durable;
    running_flushes_.insert(entry);
    return true;
  });
  if (!running_flushes_.empty()) flush_socket_.send(request);
}

void ProxySet::on_flushed() {
  const std::optional<agent::FlushReply> reply = flush_socket_.receive<agent::FlushReply>();
  if (!reply) return flush_watch_.reset();
  last_heard_ = Clock::now();  // Those hosts were waiting for the launcher.
  for (const auto& [host, flush] : std::exchange(running_flushes_, {}))
    process_of(host).to_proxy().write(framed(FlushAck{flush.number, *reply}));
}

void ProxySet::on_other_line(HostIndex host, std::string_view line) {
  if (line.ends_with('\r')) line.remove_suffix(1);
  if (started_ && hosts_[host].ready) {
    // Once the job is over, srun only repeats the status. Before, each may say the same.
    if (outcome() && outcome()->job_is_over) return;
    if (!line.starts_with("srun: ") || srun_lines_.emplace(line).second)
      forwarder_.print(fmt::format("{}\n", line));
    return;
  }
  other_output_[host] += fmt::format("\n    {}", line);
}

void ProxySet::on_signal(int signal) {
  if (signal != SIGCHLD) {
    if (!signal_) signal_ = signal;
    return;
  }
  while (const std::optional<agent::ChildChange> change = agent::next_child_change()) {
    for (const auto& probe : probes_ | std::views::values) {
      if (change->exit && probe->pid() == change->pid) probe->on_reaped();
    }
    const auto process = std::ranges::find(processes_, change->pid, &ProxyProcess::pid);
    if (!change->exit || process == processes_.end()) continue;
    (*process)->on_reaped();
    const LaunchCommand& command = (*process)->launch_command();
    Host& host = hosts_[command.host];
    if (started_ && !host.exit) on_unheard_end(change->exit->code);
    if (host.problem) continue;
    host.problem = explain_failure(command.kind, other_output_[command.host]);
    host.is_unreachable = true;
  }
}

void ProxySet::on_unheard_end(int status) {
  if (status != unheard_success_status && status != agent::saved_status) return;
  last_heard_ = Clock::now();
  if (outcome() && outcome()->job_is_over) return;
  reports_.on_exit({.status = status == unheard_success_status ? EXIT_SUCCESS : status,
                    .job_is_over = true,
                    .is_final = true},
                   founder_count_);
}

}  // namespace tocsin::launch
