#include "launch/remote/launch_proxy.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <ranges>

#include "agent/network/abstract_socket.hpp"
#include "agent/protect/case_marking.hpp"
#include "base/error.hpp"
#include "launch/addresses.hpp"
#include "launch/checkpoint_folder.hpp"
#include "launch/checks/host_checks.hpp"
#include "launch/files.hpp"
#include "launch/ports.hpp"
#include "launch/remote/join_socket.hpp"
#include "launch/remote/launch_commands.hpp"
#include "launch/remote/port_check.hpp"
#include "launch/remote/stdio_relay.hpp"
#include "launch/remote/unheard.hpp"
#include "launch/requeue.hpp"
#include "launch/run.hpp"
#include "launch/steps/left_files.hpp"
#include "store/disk/folder.hpp"
#include "store/disk/lock_files.hpp"

namespace tocsin::launch {
namespace {

constexpr Duration job_spec_timeout = 1min;

// The environment is set first, because it holds the default of --transport.
RunOptions adopt_options(const JobSpec& job_spec, Words words) {
  for (const auto* variables : {&job_spec.slurm_variables, &job_spec.environment}) {
    for (const std::string& variable : *variables) {
      const std::size_t equals = variable.find('=');
      if (equals == std::string::npos) continue;
      ::setenv(variable.substr(0, equals).c_str(), &variable[equals + 1],
               variables == &job_spec.environment ? 1 : 0);
    }
  }
  ::umask(job_spec.umask);
  rlimit stack{};
  ::getrlimit(RLIMIT_STACK, &stack);
  stack.rlim_cur = std::clamp<rlim_t>(job_spec.stack_limit, stack.rlim_cur, stack.rlim_max);
  ::setrlimit(RLIMIT_STACK, &stack);
  return parse_run_options("tocsin run", words,
                           {.layout = job_spec.layout, .needs_program = !job_spec.is_check_only});
}

std::string first_lock_in(const std::string& path) {
  const Descriptor folder = store::open_folder(path, store::FolderUse::read).handle;
  if (!folder) return {};
  const std::vector<std::string> locks = store::foreign_locks(folder.get(), std::nullopt);
  return locks.empty() ? "" : locks.front();
}

// A host that has only asked to join has the run's record too.
bool has_run(const std::string& folder) {
  return has_record_of_run(folder) && !agent::list_markers(folder).empty();
}

bool lacks_ports(const RunOptions& options) {
  std::vector<agent::NodeAddress> nodes = locate_nodes({"127.0.0.1"}, options.local_nodes, 0);
  std::vector<agent::Resources> sockets;
  sockets.reserve(nodes.size());
  try {
    for (agent::NodeAddress& node : nodes)
      sockets.push_back(listen_in_range(node, ports_for(options.first_port, nodes.size())));
  } catch (const Error&) {
    return true;
  }
  return false;
}

class LaunchProxy {
 public:
  LaunchProxy(EventLoop& loop, ControlChannel& control, const JobSpec& job_spec, RunOptions options)
      : loop_(loop),
        control_(control),
        options_(std::move(options)),
        first_(std::size_t{control.host()} * options_.local_nodes),
        start_(job_spec.late_start.value_or(LateStart{options_.hosts})) {
    options_.is_launched = true;
    if (options_.readmits) control.answer_heartbeats();
    options_.joins = job_spec.late_start.has_value();
    options_.job.job = job_spec.job;
    options_.job.key = job_spec.key;
    options_.job.sigterm_leaves = true;
    enter_folder(job_spec.folder, options_.working_folder);
    if (!options_.job.protect) return;
    options_.job.protect->folder = job_spec.checkpoint_folder;
    options_.inherited = job_spec.inherited;
    options_.job.protect->is_restart = job_spec.is_restart();
    // The user has vouched for the files as they were when the command was typed.
    options_.job.protect->adopts_files &= !job_spec.is_restart();
    if (job_spec.layout.through_slurm)
      options_.job.protect->allocation_end = control.allocation_end();
  }

  void confirm_finish(const std::vector<std::string>& finished_runs) {
    check_no_other_run(options_, finished_runs);
    put_back_temporary_files(options_, control_.host());
    control_.send(Ready{});
  }

  // These two return false if the launcher cancels the job.
  bool agree_on_blocks() {
    control_.send(RecordedRun{describe_recorded_run(options_)});
    const std::optional<RecordedRun> run = control_.await<RecordedRun>(options_.start_timeout);
    if (run) take_blocks_from(run->description, options_.job);
    is_new_run_ = run && run->description.empty();
    return run.has_value();
  }

  bool make_ready(const JobSpec& job_spec) {
    const bool is_check_only = job_spec.is_check_only;
    Ready ready{.nodes = open_ports(), .processor = image::this_processor()};
    if (is_check_only) {
      ready.check_results = run_host_checks(options_);
    } else {
      if (has_checkpoint_folder(options_.job)) ready.recorded_input = recorded_input(options_);
      // A run that has finished would be refused in other words.
      if (can_be_resumed()) check_not_ended(options_.job.protect->folder, job_spec);
      prepare_beside_last_job(job_spec);
      if (const auto& protect = options_.job.protect; protect && !protect->adopts_files) {
        ready.has_shared_journal = protect->journal_state.is_shared;
        ready.is_in_shared_folder = protect->journal_state.is_in_shared_folder;
      }
      // Until the job forms no node writes to the log, so each may truncate it even if it is
      // shared.
      const bool continues_run = options_.joins || job_spec.is_restart() ||
                                 (has_checkpoint_folder(options_.job) && !is_new_run_);
      if (!options_.job.events_path.empty())
        prepare_event_log(options_.job.events_path, continues_run);
    }
    control_.send(ready);

    PortCheck check(loop_, options_.job.job, node_at(first_), sockets_);
    const std::optional<AddressTable> table = control_.await<AddressTable>(options_.start_timeout);
    if (!table) return false;
    locate(*table);
    if (!is_check_only) shares_ = plan_cores(options_, first_);
    control_.send(try_others(check, *table));
    return control_.await<Go>(options_.start_timeout).has_value();
  }

  int run(const Boot& boot) {
    RelaySettings settings{.host_name = host_name(),
                           .boot = options_.readmits ? &boot : nullptr,
                           .output_patience = options_.output_folder.empty()
                                                  ? options_.job.outage_timeout
                                                  : Duration()};
    if (options_.requeues && options_.through_slurm)
      settings.on_unheard_end = std::bind_front(&LaunchProxy::stand_in_for_launcher, this);
    if (can_be_resumed() && options_.output_folder.empty()) {
      const std::string& folder = options_.job.protect->checked_folder;
      settings.has_lost_output = has_lost_output_;
      settings.on_unsent_output =
          std::bind_front(note_unsent_output, folder, options_.job.job,
                          fmt::format("{} {}", control_.host(), wall_clock_ns()));
    }
    return relay_stdio(
        loop_, control_, settings,
        [this](RelayEnds relay) {
          return run_nodes(options_, shares_, first_, std::move(sockets_), std::move(relay));
        },
        [this] { sockets_.clear(); });  // A port has to close when its agent dies.
  }

 private:
  [[nodiscard]] bool can_be_resumed() const {
    return options_.job.protect && options_.job.protect->launcher_resumes;
  }

  static void check_not_ended(const std::string& folder, const JobSpec& job_spec) {
    if (job_spec.is_restart() && has_ended_unheard(folder, job_spec.earlier_jobs.back()))
      throw Error(std::string(ended_unheard));
  }

  // The last job's marks are all there once it has let go of the folder, for which this may wait.
  void prepare_beside_last_job(const JobSpec& job_spec) {
    prepare_to_run(options_, first_);
    if (!can_be_resumed() || options_.joins) return;
    const std::string& folder = options_.job.protect->checked_folder;
    if (!job_spec.is_restart()) return forget_unheard(folder);
    check_not_ended(folder, job_spec);
    has_lost_output_ = has_unsent_output(folder, job_spec.earlier_jobs);
  }

  bool stand_in_for_launcher(const agent::NodeExit& outcome) {
    // The hosts take turns, for the sake of Slurm's controller.
    const Duration interval = 5s + 200ms * control_.host();
    bool is_heard = false;
    stand_in_for_batch_host(options_, outcome, [&] {
      is_heard = control_.await_release(interval);
      return !is_heard && !control_.has_ended();
    });
    return is_heard;
  }

  [[nodiscard]] const std::string& host_name() const { return start_.hosts[control_.host()]; }

  // An absolute --wdir does not need the launcher's folder, which may not exist on this host.
  static void enter_folder(const std::string& folder, const std::filesystem::path& next) {
    if (::chdir(folder.c_str()) == 0 || next.is_absolute()) return;
    throw Error(
        fmt::format("the folder {} cannot be entered\n  Start in one that all hosts have, "
                    "or name such a one with --wdir.",
                    folder));
  }

  // The address from which this host reaches srun, or else another host. Empty if it knows of none.
  [[nodiscard]] std::string outward_address() const {
    std::vector<std::string> peers = start_.hosts;
    const char* launcher = std::getenv("SLURM_LAUNCH_NODE_IPADDR");
    if (options_.through_slurm && launcher != nullptr) {
      peers.insert(peers.begin(), launcher);
      // srun runs on this host, and Slurm's names for the others may be only labels.
      if (is_name_of_loopback(launcher))
        std::ranges::copy(other_names_of_nodes() | std::views::values, std::back_inserter(peers));
    }
    for (const std::string& peer : peers) {
      const std::string address = address_in_numbers(peer);
      if (address.empty() || is_name_of_loopback(address)) continue;
      if (const auto source = source_address_towards(locate_nodes({address}, 1, 0).front()))
        return in_numbers(*source);
    }
    return {};
  }

  [[nodiscard]] agent::SocketAddress own_address() const {
    if (!options_.interface.empty()) return address_of_interface(options_.interface);
    // Slurm's name for a node is only a label, which no resolver need know.
    const bool is_label = options_.through_slurm && address_in_numbers(host_name()).empty();
    const std::string outward = is_label ? outward_address() : "";
    return locate_nodes({!is_label         ? host_name()
                         : outward.empty() ? "127.0.0.1"
                                           : outward},
                        1, 0)
        .front()
        .address;
  }

  std::vector<ListenAddress> open_ports() {
    const agent::SocketAddress own = own_address();
    const bool is_guess = is_loopback({host_name(), own});
    const std::string address = is_guess ? outward_address() : in_numbers(own);
    PortRange ports = ports_for(options_.first_port, options_.local_nodes);
    std::vector<ListenAddress> endpoints;
    while (sockets_.size() < options_.local_nodes) {
      agent::NodeAddress node{host_name(), own};
      if (!start_.old_nodes.empty())
        ports.first = ports.last = start_.old_nodes.at(sockets_.size()).port;
      sockets_.push_back(listen_in_range(node, ports));
      endpoints.push_back({address, node.address.port(), is_guess});
    }
    return endpoints;
  }

  void locate(const AddressTable& table) {
    std::vector<std::string> addresses;
    for (std::size_t host = 0; host < start_.hosts.size(); ++host) {
      const bool is_ready = table.nodes.at(host * options_.local_nodes).port != 0;
      const std::size_t named = is_ready ? host : control_.host();
      const ListenAddress& first = table.nodes.at(named * options_.local_nodes);
      const std::string known = first.is_guess ? address_in_numbers(start_.hosts[named]) : "";
      addresses.push_back(!known.empty() && !is_name_of_loopback(known) ? known
                          : first.address.empty()                       ? start_.hosts[named]
                                                                        : first.address);
    }
    std::vector<agent::NodeAddress>& nodes = options_.job.nodes;
    nodes = locate_nodes(addresses, options_.local_nodes, 0);
    options_.job.newcomer_count = nodes.size() - options_.node_count();
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const std::size_t host = index / options_.local_nodes;
      nodes[index].name.replace(0, addresses[host].size(), start_.hosts[host]);
      nodes[index].address.set_port(table.nodes.at(index).port);
    }
  }

  Checked try_others(PortCheck& check, const AddressTable& table) {
    const std::vector<agent::NodeAddress>& nodes = options_.job.nodes;
    const std::size_t end =
        std::min(nodes.size(), std::size_t{options_.local_nodes} * (table.hosts_to_try + 1));
    for (std::size_t step = options_.local_nodes; step < end; ++step) {
      const std::size_t index = (first_ + step) % nodes.size();
      if (table.nodes[index].port != 0) check.try_to_reach(node_at(index), nodes[index].address);
    }
    Timer timeout(loop_, [] {});
    timeout.start(options_.job.pause_tolerance + 1s);
    while (!check.blocked_ports().empty() && timeout.running() && !control_.has_ended())
      control_.run_once();
    return {check.blocked_ports()};
  }

  EventLoop& loop_;
  ControlChannel& control_;
  RunOptions options_;
  std::size_t first_;
  LateStart start_;  // Has only the job's own hosts, unless this one is joining.
  CoreShares shares_;
  bool has_lost_output_ = false;
  bool is_new_run_ = false;  // No host's checkpoint folder has had the record of a run.
  std::vector<agent::Resources> sockets_;
};

}  // namespace

int run_launch_proxy(std::string_view index, Words words) {
  prepare_process();
  std::signal(SIGPIPE, SIG_IGN);
  EventLoop loop;
  ControlChannel control(loop);
  const std::optional<JobSpec> job_spec = control.await<JobSpec>(job_spec_timeout);
  if (!job_spec || job_spec->version != version_line()) {
    throw Error("the launcher is gone, or is of another version than " + version_line());
  }
  const std::vector<std::string>& hosts =
      job_spec->late_start ? job_spec->late_start->hosts : job_spec->layout.hosts;
  control.set_host(parse_number(index, 0, static_cast<std::uint32_t>(hosts.size() - 1)));
  if (job_spec->layout.through_slurm) describe_all_steps(control.host(), job_spec->layout.hosts);

  int status = EXIT_SUCCESS;
  try {
    const std::string name =
        fmt::format("tocsin-proxy.{:x}.{}", static_cast<std::uint64_t>(job_spec->job), index);
    RunOptions options = adopt_options(*job_spec, unescape_words(words));
    const Boot boot(hosts[control.host()], job_spec->first_job());
    if (job_spec->heeds_notice && boot.has_notice(job_spec->boots_with_notice)) {
      control.send(Notice{boot.id()});
    } else if (job_spec->is_probe) {
      const std::string& folder = job_spec->checkpoint_folder;
      if (!agent::find_own_listener(name)) {
        control.send(Present{
            first_lock_in(folder), has_run(folder), lacks_ports(options),
            job_spec->is_restart() && has_seen_preemption(folder, job_spec->earlier_jobs.back())});
      }
    } else {
      boot.remove_record();
      const Descriptor sign = listen_abstractly(name);
      LaunchProxy proxy(loop, control, *job_spec, std::move(options));
      if (job_spec->finished_runs) {
        proxy.confirm_finish(*job_spec->finished_runs);
      } else if ((!job_spec->asks_for_recorded_run || proxy.agree_on_blocks()) &&
                 proxy.make_ready(*job_spec)) {
        status = proxy.run(boot);
      }
    }
  } catch (const std::exception& error) {
    // Exit with success: after a failure srun would bury this message under its own errors.
    control.send(Refusal{error.what()});
  }
  control.flush();
  return status;
}

}  // namespace tocsin::launch
