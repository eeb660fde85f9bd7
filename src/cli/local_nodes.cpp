#include "cli/local_nodes.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <map>
#include <memory>
#include <span>

#include "agent/children/process_table.hpp"
#include "agent/signals.hpp"
#include "base/error.hpp"
#include "base/mapping.hpp"
#include "base/pipe.hpp"
#include "cli/messages.hpp"

namespace tocsin::cli {
namespace {

// What each agent returned. A node's own exit says less and comes later: it may be waiting for a
// slow reader of its output.
class Outcomes {
 public:
  explicit Outcomes(std::size_t count)
      : memory_(Mapping::shared_with_children(count * sizeof(Slot))) {
    if (!memory_) throw_system_error("map memory");
    slots_ = {reinterpret_cast<Slot*>(memory_.bytes().data()), count};
    std::uninitialized_value_construct(slots_.begin(), slots_.end());
  }

  void record(std::size_t node, agent::Outcome outcome) {
    slots_[node].outcome = outcome;
    slots_[node].filled = true;
  }
  [[nodiscard]] bool recorded(std::size_t node) const { return slots_[node].filled; }

  // That of a node which stayed until the job's end, or else of any.
  [[nodiscard]] std::optional<agent::Outcome> best() const {
    std::optional<agent::Outcome> best;
    for (const Slot& slot : slots_) {
      if (slot.filled && !(best && best->job_is_over)) best = slot.outcome;
    }
    return best;
  }

 private:
  struct Slot {
    std::atomic<bool> filled;
    agent::Outcome outcome;
  };

  Mapping memory_;
  std::span<Slot> slots_;
};

class Supervisor {
 public:
  Supervisor(std::vector<agent::Resources> nodes, Duration patience, const NodeRunner& run_node)
      : nodes_(std::move(nodes)),
        outcomes_(nodes_.size()),
        patience_(patience),
        run_node_(run_node) {}

  agent::Outcome run() {
    agent::adopt_orphans();
    agent::block_signals();
    for (std::size_t node = 0; node < nodes_.size(); ++node) start(node);
    gate_.writing.reset();

    agent::OutputForwarder output;
    for (auto& [printed, errors] : pipes_) output.adopt(std::move(printed), std::move(errors));
    while (!agents_.empty()) {
      await_signal();
      reap(output);
      const std::optional<agent::Outcome> outcome = outcomes_.best();
      const bool ending = interruption_ || (outcome && outcome->job_is_over);
      if (ending && !deadline_) deadline_ = Clock::now() + patience_;
      if (deadline_ && Clock::now() >= *deadline_) kill_stragglers();
    }
    while (agent::has_children()) {
      agent::kill_children();
      ::wait(nullptr);
    }
    return conclude(output);
  }

 private:
  void start(std::size_t node) {
    Pipe printed = make_pipe();
    Pipe errors = make_pipe();
    const pid_t supervisor = ::getpid();
    const pid_t pid = checked(::fork(), "start a node");
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (::getppid() != supervisor) ::_exit(EXIT_FAILURE);
      ::dup2(printed.writing.get(), STDOUT_FILENO);
      ::dup2(errors.writing.get(), STDERR_FILENO);
      for (Pipe* pipe : {&printed, &errors}) {
        pipe->reading.reset();
        pipe->writing.reset();
      }
      std::exit(report_errors([&] { return become(node); }));
    }
    agents_[pid] = node;
    nodes_[node] = {};  // Its port has to close when it dies.
    pipes_.emplace_back(std::move(printed.reading), std::move(errors.reading));
  }

  int become(std::size_t node) {
    agent::Resources own = std::move(nodes_[node]);
    nodes_.clear();
    pipes_.clear();
    gate_.writing.reset();
    std::byte nothing{};
    checked(::read(gate_.reading.get(), &nothing, 1), "wait for the other nodes");
    gate_.reading.reset();

    agent::OutputForwarder output;
    const agent::Outcome outcome = run_node_(node, std::move(own), output);
    outcomes_.record(node, outcome);
    return outcome.status;
  }

  void await_signal() {
    const sigset_t signals = agent::watched_signals();
    const timespec tick{.tv_nsec = 100'000'000};
    const int number = ::sigtimedwait(&signals, nullptr, deadline_ ? &tick : nullptr);
    if (number < 0 || number == SIGCHLD) return;
    if (!interruption_) interruption_ = number;
    for (const auto& [pid, node] : agents_) ::kill(pid, number);
  }

  void reap(agent::OutputForwarder& output) {
    bool orphans_possible = false;
    while (const std::optional<agent::ChildChange> change = agent::next_child_change()) {
      if (!change->exit) continue;
      const auto ended = agents_.extract(change->pid);
      orphans_possible |= !ended || !outcomes_.recorded(ended.mapped());
      if (!ended) continue;
      last_exit_ = *change->exit;
      const int signal = last_exit_.signal;
      if (signal != 0 && signal != SIGKILL && signal != interruption_) {
        output.print(
            as_message(fmt::format("the agent of local node {} (pid {}) was killed by {}",
                                   ended.mapped(), change->pid, agent::signal_name(signal))));
      }
    }
    // What a dead agent had started becomes ours, and dies as it would have with its machine.
    if (orphans_possible) agent::kill_children([this](pid_t pid) { return agents_.contains(pid); });
  }

  void kill_stragglers() const {
    for (const auto& [pid, node] : agents_) {
      if (!outcomes_.recorded(node)) ::kill(pid, SIGKILL);
    }
  }

  agent::Outcome conclude(agent::OutputForwarder& output) const {
    if (const std::optional<agent::Outcome> outcome = outcomes_.best()) return *outcome;
    if (interruption_) return {128 + *interruption_};
    if (last_exit_.signal != 0) output.print(as_message("every node on this machine was killed"));
    return {last_exit_.as_number()};
  }

  std::vector<agent::Resources> nodes_;
  std::vector<std::pair<Descriptor, Descriptor>> pipes_;
  // Closed once all are forked. Agents outrank this process, and the first would starve it.
  Pipe gate_ = make_pipe();
  Outcomes outcomes_;
  Duration patience_;
  const NodeRunner& run_node_;

  std::map<pid_t, std::size_t> agents_;
  std::optional<int> interruption_;
  std::optional<Instant> deadline_;
  agent::ExitStatus last_exit_;
};

}  // namespace

agent::Outcome run_local_nodes(std::vector<agent::Resources> nodes, Duration patience,
                               const NodeRunner& run_node) {
  return Supervisor(std::move(nodes), patience, run_node).run();
}

}  // namespace tocsin::cli
