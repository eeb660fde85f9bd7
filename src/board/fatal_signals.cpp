#include "board/fatal_signals.hpp"

#include <sys/socket.h>

#include <array>
#include <csignal>
#include <cstring>

#include "board/channel.hpp"
#include "board/messages.hpp"

namespace tocsin::board {
namespace {

// The handler cannot allocate, so its data is prepared beforehand, and is never destroyed.
struct Announcer {
  int channel = -1;
  pid_t owner = 0;
  std::array<Bytes, NSIG> packets;
  std::array<std::byte, 64 << 10> stack;  // In case the fault is a stack overflow.
};
Announcer* announcer = nullptr;

void announce(int signal) {
  // A forked child inherits the handler, but its death is not the rank's.
  if (getpid() == announcer->owner) {
    const Bytes& packet = announcer->packets[signal];
    ::send(announcer->channel, packet.data(), packet.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  }
  // The signal stays pending until the handler returns, so the core shows the original fault.
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

}  // namespace

void announce_fatal_signals(int channel) {
  announcer = new Announcer;
  announcer->channel = channel;
  announcer->owner = getpid();

  stack_t stack{};
  if (sigaltstack(nullptr, &stack) == 0 && (stack.ss_flags & SS_DISABLE)) {
    stack = {.ss_sp = announcer->stack.data(), .ss_size = announcer->stack.size()};
    sigaltstack(&stack, nullptr);
  }
  for (const int signal :
       {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ}) {
    struct sigaction action {};
    if (sigaction(signal, nullptr, &action) < 0 || action.sa_handler != SIG_DFL) continue;
    announcer->packets[signal] = Channel::single_packet(wire::encode(AgentRequest{Dying{signal}}));
    action.sa_handler = announce;
    action.sa_flags = SA_ONSTACK;
    // The agent does not kill a process that may be dumping core, so nothing may park this thread
    // once it has announced that. sigfillset would leave out the signal that parks.
    std::memset(&action.sa_mask, 0xff, sizeof action.sa_mask);
    sigaction(signal, &action, nullptr);
  }
}

}  // namespace tocsin::board
