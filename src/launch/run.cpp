#include "launch/run.hpp"
#include "launch/checkpoint_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <fstream>
#include <sstream>

#include "agent/bootstrap/bootstrap.hpp"
#include "agent/bootstrap/joining.hpp"
#include "agent/children/async_exec.hpp"
#include "agent/children/process_table.hpp"
#include "agent/limits.hpp"
#include "agent/protect/file_rollback.hpp"
#include "agent/protect/rollback_mark.hpp"
#include "agent/protect/stamps.hpp"
#include "base/error.hpp"
#include "base/run_briefly.hpp"
#include "launch/addresses.hpp"
#include "launch/checks/protection.hpp"
#include "launch/cores/allowance.hpp"
#include "launch/cores/shares.hpp"
#include "launch/files.hpp"
#include "launch/host_sites.hpp"
#include "launch/idle_fabric.hpp"
#include "launch/job_parameters.hpp"
#include "launch/library_variables.hpp"
#include "launch/line_labels.hpp"
#include "launch/messages.hpp"
#include "launch/ports.hpp"
#include "launch/programs.hpp"
#include "launch/resident_code.hpp"
#include "launch/steps/step.hpp"
#include "launch/supervisor/supervisor.hpp"

namespace tocsin::launch {
namespace {

constexpr std::size_t fresh_key_size = 32;

Bytes read_accounts(const agent::ProtectSettings& settings) try {
  const std::string text = read_file(settings.checked_folder + '/' + agent::accounts_record);
  const ByteView bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
} catch (const Error&) {
  return {};
}

// The parent may have closed a standard stream, whose number a socket would then reuse. Output must
// go on failing, so it gets a folder, to which nothing can be written.
void open_standard_streams() {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(number, F_GETFD) >= 0) continue;
    checked(::open(number == STDIN_FILENO ? "/dev/null" : "/", O_RDONLY), "open a standard stream");
  }
}

std::string audit_library() { return library_folder() + "/libtocsin-audit.so"; }

std::vector<agent::NodeAddress> nodes_on_this_machine(std::uint32_t count,
                                                      std::uint16_t first_port) {
  const std::string loopback = "127.0.0.1";
  std::array<char, HOST_NAME_MAX + 1> name{};
  checked(::gethostname(name.data(), name.size() - 1), "learn this machine's name");
  std::vector<agent::NodeAddress> nodes = locate_nodes({loopback}, count, first_port);
  for (agent::NodeAddress& node : nodes) node.name.replace(0, loopback.size(), name.data());
  return nodes;
}

// Until the agent takes them over, these signals simply end the process.
void unblock_signals() {
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
}

agent::NodeExit run_node(const RunOptions& options, const CoreShares& shares, std::uint32_t count,
                         std::size_t index, agent::Resources resources,
                         agent::OutputForwarder& output) {
  agent::AgentSettings settings = options.job;
  settings.self = node_at(index);
  locate_in_site(options, index, settings);
  settings.nodes_per_mpiexec = count;
  settings.core_shares = shares[index];
  if (options.libfabric) settings.fabric_host = in_numbers(settings.nodes[index].address);
  const bool first_on_host = index % options.local_nodes == 0;
  settings.has_own_output = options.is_started_alone() && first_on_host;
  resources.join_parameters = parameters_for_joining(settings, parameters_of(settings));
  std::ranges::copy(options.rank_parameters, std::back_inserter(resources.join_parameters));
  const auto report = [&](const std::string& text) {
    if (first_on_host) output.print(as_message(text));
  };

  std::optional<agent::Bootstrap> bootstrap;
  if (options.joins) {
    unblock_signals();
    std::optional<std::string> journal;
    try {
      journal = agent::join_running_job(settings, options.job.nodes[index], options.job.nodes,
                                        resources, options.start_timeout, report);
    } catch (const Error&) {
      withdraw_claim(options);
      throw;
    }
    if (!journal) {
      withdraw_claim(options);
      return {.status = agent::fenced_status, .cause = agent::NodeExit::Cause::no_majority};
    }
    if (has_checkpoint_folder(settings)) adopt_journal_of_job(options, *journal, *settings.protect);
    index = index_of(settings.self);
    bootstrap.emplace(settings, parameters_of(settings)).on_joined();
  } else if (options.host_index) {
    unblock_signals();
    bootstrap.emplace(settings, parameters_of(settings));
    try {
      settings.job = bootstrap->gather(resources, options.start_timeout, report);
    } catch (const Error&) {
      // After a mere timeout, hosts that share the folder may still be waiting, and rely on it.
      if (bootstrap->has_failed()) withdraw_claim(options);
      throw;
    }
  }
  if (bootstrap)
    resources.answer_bootstrap = std::bind_front(&agent::Bootstrap::answer, &*bootstrap);
  keep_transcript(options, index, output);
  if (!options.output_folder.empty()) {
    // A job that resumes does not print its earlier lines again.
    output.keep_copies(fmt::format("{}/node-{}", options.output_folder, index),
                       /*appends=*/has_checkpoint_folder(settings));
  }
  agent::block_signals();
  resources.forward_output = [&](Descriptor printed, Descriptor errors,
                                 std::optional<std::uint32_t> rank, std::uint64_t stamp) {
    return output.adopt(std::move(printed), std::move(errors),
                        fill_in_labels(options.output_style, rank, settings.nodes[index].name),
                        rank, stamp);
  };
  resources.note_generation = std::bind_front(&agent::OutputForwarder::note_generation, &output);
  auto [asking, answering] = agent::FlushSocket::make_pair();
  resources.output_flushes = std::move(asking);
  output.serve_flushes(std::move(answering));
  resources.print = [&](const std::string& lines) { output.print(lines); };
  resources.output_busy_since = [&] { return output.busy_with_files_since(); };
  if (const auto warning = index == 0 ? describe_idle_fabric(options) : std::nullopt)
    report(*warning);
  if (options.reports_bindings) {
    for (const std::string& line : describe_shares(settings)) output.print(as_message(line));
  }
  return agent::run(settings, std::move(resources));
}

// No agent has seen the job end, but none of its processes is left to roll it back.
void remove_undo_records(const agent::AgentSettings& job, const agent::NodeExit& outcome) {
  const bool is_interrupted = outcome.status == 128 + SIGINT || outcome.status == 128 + SIGTERM;
  const Duration patience = is_interrupted ? 1s : 10s;
  if (!job.protect || has_checkpoint_folder(job)) return;
  if (!run_briefly(patience, [job] { agent::remove_journals(job); }))
    agent::close_all_and_exit(outcome.status);
}

// Until they have their seats, this machine's nodes follow the listed ones.
int join_as_unlisted_host(RunOptions& options) {
  agent::AgentSettings& job = options.job;
  const std::size_t first = options.node_count();
  prepare_to_run(options, first);
  job.nodes = nodes_of(options);
  job.sigterm_leaves = true;
  job.newcomer_count = options.local_nodes;
  const std::optional<agent::SocketAddress> here = source_address_towards(job.nodes.front());
  if (!here) throw Error("this machine has no route to " + job.nodes.front().name);

  std::vector<agent::Resources> nodes;
  for (agent::NodeAddress node : nodes_on_this_machine(options.local_nodes, 0)) {
    node.address = *here;
    nodes.push_back(
        bind_unlisted_node(node, job.nodes, options.first_port.value_or(default_first_port)));
    job.nodes.push_back(std::move(node));
  }
  if (!job.events_path.empty()) prepare_event_log(job.events_path, true);
  return run_nodes(options, plan_cores(options, first), first, std::move(nodes)).status;
}

}  // namespace

void prepare_launcher(const RunOptions& options) {
  if (options.ignores_input) {
    open_standard_streams();
    const Descriptor empty(checked(::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"));
    checked(::dup2(empty.get(), STDIN_FILENO), "apply --stdin");
  }
  if (!options.timeout) return;
  // By system calls, since glibc before 2.34 has these functions in a library of their own.
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGINT;
  int timer = 0;
  const itimerspec delay{.it_value = {*options.timeout / 1s, *options.timeout % 1s / 1ns}};
  checked(::syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer), "apply --timeout");
  checked(::syscall(SYS_timer_settime, timer, 0, &delay, nullptr), "apply --timeout");
}

void prepare_process() {
  open_standard_streams();
  agent::raise_descriptor_limit();
  // A shell starts background commands with SIGINT ignored, and ignoring SIGCHLD would discard exit
  // statuses.
  for (const int number : {SIGINT, SIGTERM, SIGCHLD}) std::signal(number, SIG_DFL);
  if (sodium_init() < 0) throw Error("cannot start libsodium");
}

void generate_identity(agent::AgentSettings& job) {
  randombytes_buf(&job.job, sizeof job.job);
  if (!job.key.empty()) return;
  job.key.resize(fresh_key_size);
  randombytes_buf(job.key.data(), job.key.size());
}

std::vector<agent::NodeAddress> nodes_of(const RunOptions& options) {
  if (options.is_started_alone()) {
    return locate_nodes(options.hosts, options.local_nodes,
                        options.first_port.value_or(default_first_port));
  }
  const std::uint16_t first_port = options.first_port.value_or(0);
  if (options.hosts.empty()) return nodes_on_this_machine(options.local_nodes, first_port);
  return locate_nodes(options.hosts, options.local_nodes, first_port);
}

void prepare_to_run(RunOptions& options, std::size_t first) {
  agent::AgentSettings& job = options.job;
  options.rank_parameters = parameters_of_ranks(options);
  if (has_checkpoint_folder(job)) {
    claim_checkpoint_folder(options, first);
    job.protect->accounts = read_accounts(*job.protect);
  }
  if (!job.events_path.empty()) job.events_path = std::filesystem::absolute(job.events_path);
  if (!options.output_folder.empty())
    options.output_folder = prepare_output_folder(options.output_folder);
  if (job.protect) {
    job.protect->printed_to = options.inherited.printed_to;
    job.protect->own_paths = options.inherited.printed_paths;
    if (!job.events_path.empty()) job.protect->own_paths.push_back(job.events_path);
    job.protect->output_folder = options.output_folder;
  }
  if (const auto stamp = options.inherited.replayed_until) {
    job.protect->replayed_until = stamp;
    // This copy does have what was printed after that checkpoint.
    if ((first == 0 || options.is_started_alone()) && !job.protect->was_stopped &&
        !job.protect->markers_at_launch.empty()) {
      std::ofstream(fmt::format("{}/node-{}.out", options.output_folder, first), std::ios::app)
          << as_message(agent::RollbackMark::text_for(agent::label_of(*stamp)));
    }
  }
  if (!options.working_folder.empty()) {
    checked(::chdir(options.working_folder.c_str()), "enter " + options.working_folder);
    // Only shells check the inherited one. It comes first, so that `-x PWD=...` still counts.
    job.environment.insert(job.environment.begin(), "PWD=" + working_folder());
  }
  for (agent::AppContext& context : job.app_contexts) {
    // A program's own LD_LIBRARY_PATH takes the place of the job's, so it needs our folder too.
    context.environment = variables_for(context, job);
    put_our_library_first(context.environment);
  }
  find_programs(job);
  put_our_library_first(job.environment);
  job.audit_library = audit_library();
  if (job.protect) check_protection();
  make_code_resident();
}

CoreShares plan_cores(RunOptions& options, std::size_t first) {
  agent::AgentSettings& job = options.job;
  job.nodes_on_machine = static_cast<std::uint32_t>(std::ranges::count_if(
      job.nodes,
      [&](const agent::NodeAddress& node) { return same_machine(node, job.nodes[first]); }));
  confine_to_cpu_set(options.binding);
  job.usable_cores = usable_processors();
  return plan_shares(options, first);
}

agent::NodeExit run_nodes(const RunOptions& options, const CoreShares& shares, std::size_t first,
                          std::vector<agent::Resources> nodes, std::optional<RelayEnds> relay) {
  const auto spool = std::make_shared<const agent::InputSpool>(agent::InputSpool::Settings{
      .keeps_all = keeps_all_input(options.job),
      .is_lazy = !options.job.protect,
      .is_compared = !relay && nodes.size() < options.job.nodes.size(),
      .may_be_other = !relay && (first != 0 || options.joins),
      .doubts_end = !relay && has_checkpoint_folder(options.job),
      .cut_signal = relay ? std::move(relay->input_cut) : options.input_comparison.cut_signal(),
      .silence_signal = relay ? std::move(relay->input_silence) : Descriptor()});
  std::shared_ptr<const agent::InheritedFiles> inherited_files;
  const std::vector<int> descriptors = agent::inheritable_descriptors();
  if (keeps_all_input(options.job) || !descriptors.empty()) {
    inherited_files = std::make_shared<const agent::InheritedFiles>(
        descriptors, spool, options.job.protect.has_value(), !keeps_all_input(options.job));
  }
  for (agent::Resources& node : nodes) {
    node.input_spool = spool;
    node.inherited_files = inherited_files;
    if (relay)
      node.report_seat = [&seats = relay->seats](const auto& change) { seats.send(change); };
  }
  const auto count = static_cast<std::uint32_t>(nodes.size());
  const bool is_whole_job = count == options.job.nodes.size();
  agent::NodeExit outcome =
      supervise_nodes(options.job, first, std::move(nodes),
                      relay ? std::move(relay->flushes) : agent::FlushSocket(),
                      std::bind_front(run_node, std::cref(options), std::cref(shares), count));
  if (inherited_files) inherited_files->hand_back();
  // With --node-index, only the agents know the job's id.
  if (is_whole_job && !options.is_started_alone() && !outcome.is_final)
    remove_undo_records(options.job, outcome);
  // After a failure the folder is not looked at, since its disk may have stalled.
  if (has_checkpoint_folder(options.job) && outcome.status == 0)
    remove_checkpoints_if_finished(*options.job.protect);
  if (has_checkpoint_folder(options.job) && outcome.status == agent::saved_status && first == 0)
    restore_purged_runtime(*options.job.protect);
  return outcome;
}

bool needs_other_hosts(const RunOptions& options) {
  if (options.is_started_alone() || options.hosts.empty()) return false;
  return options.through_slurm || !all_on_loopback(locate_nodes(options.hosts, 1, 0));
}

int run_job(RunOptions options) {
  prepare_process();
  agent::AgentSettings& job = options.job;
  if (!options.key_path.empty()) job.key = read_key_file(options.key_path);
  if (options.readmits && options.is_started_alone()) {
    throw Error(
        "--readmit is for jobs that mpiexec starts through ssh or Slurm\n"
        "  On a host that comes back, run its command again, with --join.");
  }
  if (options.joins && !options.host_index) return join_as_unlisted_host(options);
  const std::size_t first = options.host_index.value_or(0) * options.local_nodes;
  prepare_to_run(options, first);
  job.nodes = nodes_of(options);
  job.sigterm_leaves = options.host_index.has_value();
  if (!options.host_index) generate_identity(job);

  const std::size_t count = options.host_index ? options.local_nodes : job.nodes.size();
  // A node may be started again the moment that it was killed. Its old agent holds the port until
  // the kernel has freed that agent's memory, checkpoints included.
  const Duration port_patience = options.host_index ? 10s : 0s;
  std::vector<agent::Resources> nodes;
  for (std::size_t index = first; index < first + count; ++index) {
    nodes.push_back(bind_node(job.nodes, node_at(index), port_patience));
    // The first agent may connect to the last before the last has been forked.
    if (!options.host_index) {
      checked(::listen(nodes.back().stream_socket.get(), SOMAXCONN), "listen for connections");
    }
  }
  const bool continues_run = has_checkpoint_folder(job) && !options.has_made_record;
  if (!job.events_path.empty())
    prepare_event_log(job.events_path, options.host_index || continues_run);

  const CoreShares shares = plan_cores(options, first);
  return run_nodes(options, shares, first, std::move(nodes)).status;
}

int adopt_singleton(pid_t pid) {
  Descriptor channel(
      checked(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1), "take the channel"));
  ::close(STDIN_FILENO);
  prepare_process();
  agent::AgentSettings settings{.nodes = nodes_on_this_machine(1, 0),
                                .audit_library = audit_library(),
                                .usable_cores = usable_processors()};
  generate_identity(settings);
  std::istringstream words(read_file(fmt::format("/proc/{}/cmdline", pid)));
  for (std::string word; std::getline(words, word, '\0');) settings.command.push_back(word);

  agent::Resources resources = bind_node(settings.nodes, NodeId{});
  resources.singleton = agent::Resources::Singleton{pid, std::move(channel)};
  agent::block_signals();
  sigset_t quit;  // Like Ctrl-C, it is meant for the program.
  ::sigemptyset(&quit);
  ::sigaddset(&quit, SIGQUIT);
  ::pthread_sigmask(SIG_BLOCK, &quit, nullptr);
  const int status = agent::run(settings, std::move(resources)).status;
  if (agent::has_other_threads()) agent::close_all_and_exit(status);
  return status;
}

}  // namespace tocsin::launch
