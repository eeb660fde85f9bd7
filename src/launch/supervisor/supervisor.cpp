#include "launch/supervisor/supervisor.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>
#include <list>
#include <map>
#include <memory>

#include "agent/children/process_table.hpp"
#include "agent/signals.hpp"
#include "base/error.hpp"
#include "base/pipe.hpp"
#include "base/signal_name.hpp"
#include "board/brake.hpp"
#include "launch/messages.hpp"
#include "launch/supervisor/lease_enforcer.hpp"
#include "launch/supervisor/leave_proxy_runner.hpp"
#include "launch/supervisor/shared_agent_state.hpp"

namespace tocsin::launch {
namespace {

// After a signal, how long the reader of our output has to take the rest.
constexpr Duration last_output_limit = 1s;
constexpr Duration signal_check_interval = 100ms;

void die_with(pid_t parent) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) ::_exit(EXIT_FAILURE);
}

// A shell aborts its script only if the command was killed by the signal, and not if it exited.
void die_of(int signal) {
  ::raise(signal);
  const sigset_t blocked = agent::watched_signals();
  ::pthread_sigmask(SIG_UNBLOCK, &blocked, nullptr);
}

class Supervisor {
 public:
  Supervisor(const agent::AgentSettings& job, std::size_t first,
             std::vector<agent::Resources> nodes, agent::FlushSocket proxy,
             const NodeRunner& run_node)
      : job_(job), first_(first), run_node_(run_node), next_flush_(std::move(proxy)) {
    for (agent::Resources& resources : nodes) {
      const agent::SocketAddress port = agent::address_of(resources.datagram_socket.get());
      children_.push_back(
          {first + children_.size(), port, std::move(resources), SharedAgentState(job)});
    }
  }

  agent::NodeExit run() {
    agent::adopt_orphans();
    agent::block_signals();
    board::brake::install(children_.size());
    for (SupervisedAgent& child : children_) start(child);
    gate_.writing.reset();
    const std::unique_ptr<LeaseEnforcer> enforcer = enforce_leases();

    agent::OutputForwarder output;
    if (!pipes_.empty()) output.flush_through(std::move(next_flush_));
    for (auto& [printed, errors, flushes] : pipes_) {
      output.serve_flushes(std::move(flushes), output.adopt(std::move(printed), std::move(errors)));
    }
    supervise(output);
    for (const pid_t pid : agent::end_children()) {
      output.print(as_message(fmt::format(
          "process {} on {} cannot end until a call to the kernel returns\n"
          "  A disk or a file server may have stalled. The process will go when that answers.",
          pid, job_.nodes[children_.front().index].name)));
    }
    agent::NodeExit outcome = conclude(output);
    if (!finish_output(output)) ::_exit(outcome.status);
    return outcome;
  }

 private:
  struct SupervisedAgent {
    std::size_t index = 0;
    agent::SocketAddress port;
    agent::Resources resources;
    SharedAgentState shared_state;
  };

  void start(SupervisedAgent& child) {
    const bool merges_output = children_.size() > 1;
    Pipe printed = merges_output ? make_pipe() : Pipe();
    Pipe errors = merges_output ? make_pipe() : Pipe();
    agent::FlushSocket asking;
    agent::FlushSocket answering;
    if (merges_output) std::tie(asking, answering) = agent::FlushSocket::make_pair();
    const pid_t supervisor = ::getpid();
    const pid_t pid = checked(::fork(), "start a node");
    if (pid == 0) {
      die_with(supervisor);
      ::prctl(PR_SET_NAME, "tocsin-agent");  // So that `pkill -USR1 mpiexec` passes it over.
      if (merges_output) {
        ::dup2(std::exchange(printed, {}).writing.get(), STDOUT_FILENO);
        ::dup2(std::exchange(errors, {}).writing.get(), STDERR_FILENO);
        answering = {};
        next_flush_ = std::move(asking);
      }
      const int status = report_errors([&] { return become(std::move(child), supervisor); });
      if (!agent::has_other_threads()) std::exit(status);
      ::kill(supervisor, SIGCHLD);  // The kernel sends none until the last thread has ended.
      agent::close_all_and_exit(status);
    }
    agents_[pid] = &child;
    child.resources = {};  // Its port has to close when it dies.
    if (!merges_output) return;
    pipes_.emplace_back(std::move(printed.reading), std::move(errors.reading),
                        std::move(answering));
  }

  // A lone node cannot be evicted, so it needs only the brake, and can do without.
  [[nodiscard]] std::unique_ptr<LeaseEnforcer> enforce_leases() const {
    std::vector<LeaseEnforcer::Node> nodes;
    nodes.reserve(agents_.size());
    for (const auto& [pid, child] : agents_)
      nodes.push_back({pid, child->index - first_, &child->shared_state});
    try {
      return std::make_unique<LeaseEnforcer>(nodes, job_.protect.has_value(),
                                             job_.nodes.size() > 1);
    } catch (const std::system_error&) {  // The user is at `ulimit -u`.
      if (job_.nodes.size() > 1) throw;
      return nullptr;
    }
  }

  int become(SupervisedAgent own, pid_t supervisor) {
    children_.clear();
    pipes_.clear();
    gate_.writing.reset();
    liveness_pipe_.writing.reset();
    std::byte nothing{};
    checked(::read(gate_.reading.get(), &nothing, 1), "wait for the other nodes");
    gate_.reading.reset();

    board::brake::connect(own.index - first_);
    own.resources.supervisor = std::move(liveness_pipe_.reading);
    own.resources.save_acceptor_state =
        std::bind_front(&SharedAgentState::save_acceptor_state, &own.shared_state);
    const auto publish_lease = [&state = own.shared_state, supervisor](Instant until) {
      if (until == state.lease() && Clock::now() < until) return;
      state.set_lease(until);
      // Only the supervisor can end its hold, or pass on the exit of a process that it holds. So it
      // must not stay stopped, and it may stop itself at any time while the lease has lapsed.
      if (state.is_held() && ::getppid() == supervisor) ::kill(supervisor, SIGCONT);
    };
    own.resources.publish_lease = publish_lease;
    own.resources.note_saving = std::bind_front(&SharedAgentState::note_saving, &own.shared_state);
    agent::OutputForwarder output;
    output.flush_through(std::move(next_flush_));
    const agent::NodeExit outcome = run_node_(own.index, std::move(own.resources), output);
    own.shared_state.write_outcome(outcome);
    // The node's processes are gone, and nobody would end a hold on a child that exiting needs,
    // such as a leak checker's.
    publish_lease(Instant::max());
    board::brake::disconnect(own.index - first_);
    die_with(supervisor);  // Cleanup is done, and only output remains, which may block.
    return outcome.status;
  }

  void supervise(agent::OutputForwarder& output) {
    EventLoop loop;
    // After a signal, every agent must exit by this deadline, even one that only has output left.
    Timer deadline(loop, [&] { extend_for_saving(deadline); });
    const IoWatcher signals = agent::watch_signals(loop, [&](int number) {
      if (number == SIGCHLD) return reap(output);
      const bool saves = number == SIGTERM
                             ? agent::saves_on_sigterm(job_)
                             : number == agent::save_signal && has_checkpoint_folder(job_);
      if (!interruption_ && !saves) {
        interruption_ = number;
        deadline.start(job_.pause_tolerance + 2s);
      }
      for (const auto& [pid, child] : agents_) agent::pass_on_signal(pid, number);
    });
    const IoWatcher program_signals = agent::watch_program_signals(loop, [&](int number, bool) {
      for (const auto& [pid, child] : agents_) agent::relay_program_signal(pid, number);
    });
    Timer straggler_timer(loop, [&] {
      if (!extend_for_saving(straggler_timer)) kill_stragglers();
    });
    bool all_are_stuck = false;
    Timer stuck_check(loop, [&] { all_are_stuck = are_all_stuck_in_exit(); });
    std::list<LeaveProxyRunner> leave_proxies;

    for (bool is_ending = false;;) {
      loop.run_once();
      if (!has_orphans_) run_leave_proxies(loop, leave_proxies, output);
      leave_proxies.remove_if(std::mem_fn(&LeaveProxyRunner::is_done));

      if (interruption_ && !deadline.running()) return;
      if (!is_ending && (interruption_ || best_outcome().value_or(agent::NodeExit{}).job_is_over)) {
        is_ending = true;
        straggler_timer.start(job_.pause_tolerance + 2s);
      }
      if ((is_ending || best_outcome()) && !stuck_check.running()) stuck_check.start(1s);
      const bool must_notify_other_machines = children_.size() < job_.nodes.size() && !is_ending &&
                                              !(pending_leaves_.empty() && leave_proxies.empty());
      if ((agents_.empty() || all_are_stuck) && !must_notify_other_machines) return;
    }
  }

  // The time that an agent has to exit counts from the end of its last flush.
  bool extend_for_saving(Timer& timer) const {
    Instant last;
    for (const SupervisedAgent& child : children_)
      last = std::max(last, child.shared_state.last_saving());
    const Instant end = last + job_.pause_tolerance + 2s;
    if (Clock::now() < end) timer.start(end);
    return timer.running();
  }

  // A reader or a disk may block forever. False if a signal ended the wait.
  bool finish_output(agent::OutputForwarder& output) const {
    sigset_t signals = agent::watched_signals();
    ::sigdelset(&signals, SIGCHLD);
    constexpr timespec at_once{};
    while (!interruption_ && ::sigtimedwait(&signals, nullptr, &at_once) < 0) {
      if (output.close(signal_check_interval)) return true;
    }
    return output.close(last_output_limit);
  }

  void reap(agent::OutputForwarder& output) {
    while (const std::optional<agent::ChildChange> change = agent::next_child_change()) {
      const auto found = agents_.find(change->pid);
      if (!change->exit || found == agents_.end()) continue;
      SupervisedAgent& child = *found->second;
      agents_.erase(found);
      child.shared_state.set_lease(Instant::max());  // Another process may get its pid.
      board::brake::disconnect(child.index - first_);
      last_exit_ = *change->exit;
      if (!child.shared_state.outcome()) {
        has_orphans_ = true;
        if (!child.shared_state.saved_state().empty()) pending_leaves_.push_back(&child);
      }
      const int signal = last_exit_.signal;
      if (signal != 0 && signal != SIGKILL && signal != interruption_) {
        output.print(as_message(fmt::format("the agent of node {} (pid {}) was killed by {}",
                                            child.index, change->pid, signal_name(signal))));
      }
    }
    // A dead agent's children are reparented to this process, which kills them, as a crash of their
    // machine would.
    if (has_orphans_) {
      has_orphans_ = agent::kill_children([this](pid_t pid) { return agents_.contains(pid); }) > 0;
    }
  }

  void run_leave_proxies(EventLoop& loop, std::list<LeaveProxyRunner>& leave_proxies,
                         agent::OutputForwarder& output) {
    for (const SupervisedAgent* child : std::exchange(pending_leaves_, {})) {
      try {
        leave_proxies.emplace_back(loop, job_, node_at(child->index), child->port,
                                   child->shared_state.saved_state());
      } catch (const Error& error) {
        output.print(as_message(fmt::format("the others cannot be told that node {} is dead: {}",
                                            child->index, error.what())));
      }
    }
  }

  [[nodiscard]] bool are_all_stuck_in_exit() const {
    return std::ranges::all_of(agents_, [](const auto& entry) {
      return !agent::has_memory(entry.first) && agent::is_uninterruptible(entry.first);
    });
  }

  void kill_stragglers() const {
    for (const auto& [pid, child] : agents_) {
      if (!child->shared_state.outcome()) ::kill(pid, SIGKILL);
    }
  }

  // The exit of the node that knew most of the job's end.
  [[nodiscard]] std::optional<agent::NodeExit> best_outcome() const {
    std::optional<agent::NodeExit> best;
    for (const SupervisedAgent& child : children_) {
      const std::optional<agent::NodeExit> outcome = child.shared_state.outcome();
      if (outcome && (!best || outcome->knows_more_than(*best))) best = outcome;
    }
    return best;
  }

  agent::NodeExit conclude(agent::OutputForwarder& output) const {
    if (const std::optional<agent::NodeExit> outcome = best_outcome()) return *outcome;
    if (interruption_ == last_exit_.signal) die_of(last_exit_.signal);
    if (interruption_) return {128 + *interruption_};
    if (last_exit_.signal != 0) {
      output.print(as_message(
          fmt::format("every agent on {} was killed", job_.nodes[children_.front().index].name)));
    }
    return {last_exit_.as_number()};
  }

  const agent::AgentSettings& job_;
  std::size_t first_;  // The index of this machine's first node.
  const NodeRunner& run_node_;
  agent::FlushSocket next_flush_;  // To whoever of ours reads this process's output.
  std::vector<SupervisedAgent> children_;
  std::vector<std::tuple<Descriptor, Descriptor, agent::FlushSocket>> pipes_;
  // Agents wait until this closes, after the last fork. They run at a higher priority than this
  // process, so the first one could otherwise starve it.
  Pipe gate_ = make_pipe();
  Pipe liveness_pipe_ = make_pipe();  // Closes when this process dies.

  std::map<pid_t, SupervisedAgent*> agents_;
  bool has_orphans_ = false;
  // Dead agents, whose leave notices are sent once every orphan is dead too.
  std::vector<const SupervisedAgent*> pending_leaves_;
  std::optional<int> interruption_;
  agent::ExitStatus last_exit_;
};

}  // namespace

agent::NodeExit supervise_nodes(const agent::AgentSettings& job, std::size_t first,
                                std::vector<agent::Resources> nodes, agent::FlushSocket proxy,
                                const NodeRunner& run_node) {
  return Supervisor(job, first, std::move(nodes), std::move(proxy), run_node).run();
}

}  // namespace tocsin::launch
