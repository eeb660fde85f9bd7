#include "cli/local_nodes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <fstream>
#include <map>
#include <span>

#include "base/error.hpp"
#include "cli/messages.hpp"

namespace tocsin::cli {
namespace {

// The status with which each agent returned. A node's own exit says less and comes later: it may
// have crashed, or be waiting for a slow reader of its output.
class Verdicts {
 public:
  explicit Verdicts(std::size_t count) {
    void* memory = ::mmap(nullptr, count * sizeof(Slot), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw_system_error("map memory");
    slots_ = {static_cast<Slot*>(memory), count};
    std::uninitialized_fill(slots_.begin(), slots_.end(), none);
  }
  Verdicts(const Verdicts&) = delete;
  Verdicts& operator=(const Verdicts&) = delete;
  ~Verdicts() { ::munmap(slots_.data(), slots_.size_bytes()); }

  void record(std::size_t node, int status) { slots_[node] = status; }
  [[nodiscard]] bool recorded(std::size_t node) const { return slots_[node] != none; }

  // What the nodes that stayed in the job until its end say of it.
  [[nodiscard]] std::optional<int> of_job() const {
    std::optional<int> verdict;
    for (const int status : slots_) {
      if (status != none && status != agent::fenced_status && verdict.value_or(0) == 0) {
        verdict = status;
      }
    }
    return verdict;
  }

 private:
  using Slot = std::atomic<int>;
  static constexpr int none = -1;

  std::span<Slot> slots_;
};

struct Pipe {
  Pipe() {
    std::array<int, 2> ends{};
    checked(::pipe2(ends.data(), O_CLOEXEC), "make a pipe");
    reading.reset(ends[0]);
    writing.reset(ends[1]);
  }

  Descriptor reading;
  Descriptor writing;
};

sigset_t awaited_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) sigaddset(&signals, number);
  return signals;
}

class Supervisor {
 public:
  Supervisor(std::vector<agent::Resources> nodes, Duration patience, const NodeRunner& run_node)
      : nodes_(std::move(nodes)),
        verdicts_(nodes_.size()),
        patience_(patience),
        run_node_(run_node) {}

  int run() {
    checked(::prctl(PR_SET_CHILD_SUBREAPER, 1), "adopt orphans");
    const sigset_t signals = awaited_signals();
    ::sigprocmask(SIG_BLOCK, &signals, nullptr);
    for (std::size_t node = 0; node < nodes_.size(); ++node) start(node);

    agent::OutputForwarder output;  // Its thread must not exist while we fork.
    for (auto& [printed, errors] : pipes_) output.adopt(std::move(printed), std::move(errors));
    while (!agents_.empty()) {
      await_signal();
      reap(output);
      kill_orphans();
      if (!deadline_ && (interruption_ || verdicts_.of_job())) deadline_ = Clock::now() + patience_;
      if (deadline_ && Clock::now() >= *deadline_) kill_stragglers();
    }
    do {
      kill_orphans();
    } while (::wait(nullptr) > 0);
    return conclude(output);
  }

 private:
  void start(std::size_t node) {
    Pipe printed;
    Pipe errors;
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
    agent::OutputForwarder output;
    const int status = run_node_(node, std::move(own), output);
    verdicts_.record(node, status);
    return status;
  }

  void await_signal() {
    const sigset_t signals = awaited_signals();
    const timespec tick{.tv_nsec = 100'000'000};
    const int number = ::sigtimedwait(&signals, nullptr, deadline_ ? &tick : nullptr);
    if (number < 0 || number == SIGCHLD) return;
    if (!interruption_) interruption_ = number;
    for (const auto& [pid, node] : agents_) ::kill(pid, number);
  }

  void reap(agent::OutputForwarder& output) {
    int status = 0;
    for (pid_t pid = 0; (pid = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      const auto ended = agents_.extract(pid);
      if (!ended) continue;
      const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
      last_exit_ = signal != 0 ? 128 + signal : WEXITSTATUS(status);
      if (signal != 0 && signal != SIGKILL && signal != interruption_) {
        output.print(
            as_message(fmt::format("the agent of local node {} (pid {}) was killed by SIG{}",
                                   ended.mapped(), pid, ::sigabbrev_np(signal))));
      }
    }
  }

  // What a dead agent had started becomes ours, and dies as it would have with its machine.
  void kill_orphans() const {
    std::ifstream children(fmt::format("/proc/self/task/{}/children", ::getpid()));
    for (pid_t pid = 0; children >> pid;) {
      if (!agents_.contains(pid)) ::kill(pid, SIGKILL);
    }
  }

  void kill_stragglers() const {
    for (const auto& [pid, node] : agents_) {
      if (!verdicts_.recorded(node)) ::kill(pid, SIGKILL);
    }
  }

  int conclude(agent::OutputForwarder& output) const {
    if (const std::optional<int> verdict = verdicts_.of_job()) return *verdict;
    for (std::size_t node = 0; node < nodes_.size(); ++node) {
      if (verdicts_.recorded(node)) return agent::fenced_status;
    }
    if (interruption_) return 128 + *interruption_;
    if (last_exit_ > 128) output.print(as_message("every node on this machine was killed"));
    return last_exit_;
  }

  std::vector<agent::Resources> nodes_;
  std::vector<std::pair<Descriptor, Descriptor>> pipes_;
  Verdicts verdicts_;
  Duration patience_;
  const NodeRunner& run_node_;

  std::map<pid_t, std::size_t> agents_;
  std::optional<int> interruption_;
  std::optional<Instant> deadline_;
  int last_exit_ = 0;
};

}  // namespace

int run_local_nodes(std::vector<agent::Resources> nodes, Duration patience,
                    const NodeRunner& run_node) {
  return Supervisor(std::move(nodes), patience, run_node).run();
}

}  // namespace tocsin::cli
