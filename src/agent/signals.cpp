#include "agent/signals.hpp"

#include <sys/signalfd.h>

#include <atomic>
#include <csignal>

#include "agent/agent.hpp"
#include "base/error.hpp"

namespace tocsin::agent {
namespace {

constinit std::atomic<bool> sigterm_came = false;

}  // namespace

sigset_t watched_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGCHLD, save_signal}) ::sigaddset(&signals, signal);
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
  // A scheduler sends these to every process of a job, and means them for the program.
  for (const int signal : {SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU}) ::sigaddset(&signals, signal);
  for (int signal = SIGRTMIN; signal <= SIGRTMAX; ++signal) ::sigaddset(&signals, signal);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

IoWatcher watch_signals(EventLoop& loop, std::function<void(int signal)> handler) {
  const sigset_t signals = watched_signals();
  Descriptor source(
      checked(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "watch for signals"));
  const int number = source.get();
  return {loop, std::move(source), EPOLLIN, [number, handler = std::move(handler)](std::uint32_t) {
            signalfd_siginfo info{};
            if (::read(number, &info, sizeof info) <= 0) return;
            if (info.ssi_signo == SIGTERM) sigterm_came = true;
            handler(static_cast<int>(info.ssi_signo));
          }};
}

bool has_had_sigterm() { return sigterm_came; }

}  // namespace tocsin::agent
