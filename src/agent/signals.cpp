#include "agent/signals.hpp"

#include <fmt/format.h>
#include <sys/signalfd.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include "agent/agent.hpp"
#include "agent/children/process_table.hpp"
#include "base/error.hpp"

namespace tocsin::agent {
namespace {

constinit std::atomic<bool> sigterm_came = false;
constinit std::atomic<bool> sigint_came = false;
constinit std::atomic<bool> schedulers_sigterm_came = false;
constinit std::atomic<bool> slurms_sigterm_came = false;

// Stands for a SIGTERM of Slurm's as it is passed on. Under its own number it could merge with one
// that Slurm has sent to the same process.
constexpr int relayed_sigterm = SIGVTALRM;

// A scheduler sends these to a job, and means them for the program.
sigset_t program_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU}) ::sigaddset(&signals, signal);
  for (int signal = SIGRTMIN; signal <= SIGRTMAX; ++signal) ::sigaddset(&signals, signal);
  return signals;
}

IoWatcher watch(EventLoop& loop, const sigset_t& signals,
                std::function<void(const signalfd_siginfo&)> handler) {
  Descriptor source(
      checked(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "watch for signals"));
  const int number = source.get();
  return {loop, std::move(source), EPOLLIN, [number, handler = std::move(handler)](std::uint32_t) {
            signalfd_siginfo info{};
            if (::read(number, &info, sizeof info) > 0) handler(info);
          }};
}

std::string name_of_sender(const signalfd_siginfo& info) {
  std::string name;
  std::ifstream(fmt::format("/proc/{}/comm", info.ssi_pid)) >> name;
  return name;
}

// Only root's daemons signal an agent itself. In a job of root's, the name has to tell.
bool is_from_scheduler(const signalfd_siginfo& info) {
  return info.ssi_pid != 0 && info.ssi_uid == 0 &&
         (::getuid() != 0 || name_of_sender(info).starts_with("slurmstepd"));
}

// A site may hide root's processes.
bool is_from_slurm(const signalfd_siginfo& info) {
  if (info.ssi_pid <= 1 || info.ssi_uid != 0) return false;
  const std::string name = name_of_sender(info);
  return name.starts_with("slurmstepd") ||
         (name.empty() && std::getenv("SLURM_STEP_ID") != nullptr);
}

// mpiexec's process group holds its agents, and not the ranks. timeout(1) signals that group, and
// so does a shell with job control, which has made mpiexec its leader.
bool is_sent_to_group(const signalfd_siginfo& info) {
  const auto sender = static_cast<pid_t>(info.ssi_pid);
  if (sender == ::getpgrp()) return name_of_sender(info) == "timeout";
  return ::getpgrp() == ::getppid() && sender == parent_of(::getppid()) &&
         ::getsid(sender) == ::getsid(0);
}

}  // namespace

sigset_t watched_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGCHLD, save_signal, relayed_sigterm})
    ::sigaddset(&signals, signal);
  // Under nohup it is ignored, and blocking it would undo that.
  struct sigaction hangup {};
  ::sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler != SIG_IGN) ::sigaddset(&signals, SIGHUP);
  return signals;
}

void block_signals() {
  std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, exit statuses would be thrown away.
  sigset_t signals = watched_signals();
  // A log whose reader has gone, or a file at its limit, is then an error of one call.
  for (const int signal : {SIGPIPE, SIGXFSZ}) ::sigaddset(&signals, signal);
  const sigset_t for_program = program_signals();
  ::sigorset(&signals, &signals, &for_program);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

IoWatcher watch_signals(EventLoop& loop, std::function<void(int signal)> handler) {
  return watch(loop, watched_signals(), [handler = std::move(handler)](const auto& info) {
    const bool is_relayed = info.ssi_signo == relayed_sigterm;
    const int signal = is_relayed ? SIGTERM : static_cast<int>(info.ssi_signo);
    if (signal == SIGINT) sigint_came = true;
    if (signal == SIGTERM) sigterm_came = true;
    if (signal == SIGTERM && (is_relayed || is_from_slurm(info))) slurms_sigterm_came = true;
    if (info.ssi_signo == SIGTERM && is_from_scheduler(info)) schedulers_sigterm_came = true;
    handler(signal);
  });
}

bool has_had_sigterm() { return sigterm_came; }

bool has_had_sigint() { return sigint_came; }

bool has_had_schedulers_sigterm() { return schedulers_sigterm_came; }

bool has_had_slurms_sigterm() { return slurms_sigterm_came; }

void pass_on_signal(pid_t child, int signal) {
  ::kill(child, signal == SIGTERM && slurms_sigterm_came ? relayed_sigterm : signal);
}

IoWatcher watch_program_signals(EventLoop& loop, std::function<void(int, bool)> handler,
                                bool is_for_every_kind) {
  return watch(loop, program_signals(), [=, handler = std::move(handler)](const auto& info) {
    const auto signal = static_cast<int>(info.ssi_signo);
    if (signal == SIGRTMAX && info.ssi_code == SI_QUEUE) return handler(info.ssi_int, false);
    // One from the kernel is about this process's own limit or timer.
    if (signal == SIGUSR1 || signal == SIGUSR2 || (is_for_every_kind && info.ssi_code == SI_USER))
      handler(signal, !is_sent_to_group(info));
  });
}

void relay_program_signal(pid_t child, int signal) {
  ::sigqueue(child, SIGRTMAX, {.sival_int = signal});
}

}  // namespace tocsin::agent
