#include "snapshot/tracer/handover.hpp"

#include <sys/ptrace.h>

#include <cstring>

#include "base/abstract_socket.hpp"
#include "base/socket_option.hpp"
#include "snapshot/tracer/detours.hpp"

namespace tocsin::snapshot::files {
namespace {

// The argument of `sendmsg`, with all that it points to.
struct Message {
  msghdr header;
  std::array<char, 8> name;  // The start of a sockaddr_un. A name from the kernel has five digits.
  std::array<char, sizeof(cmsghdr)> control;
  int descriptor;
};

}  // namespace

Handover::Handover(pid_t thread, const user_regs_struct& call, int descriptor)
    : thread_(thread),
      descriptor_(descriptor),
      receiver_(checked(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "make a socket")),
      message_address_((call.rsp - stack_in_use - sizeof(Message)) & ~7UL),
      next_{SYS_socket, {AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC}} {
  set_option(receiver_.get(), SOL_SOCKET, SO_PASSCRED, 1);
  const AbstractAddress address(bind_to_free_name(receiver_.get(), "name a socket"));
  const auto at = [&](std::size_t offset) {
    return reinterpret_cast<void*>(message_address_ + offset);
  };
  Message message{.header = {.msg_name = at(offsetof(Message, name)),
                             .msg_namelen = address.size,
                             .msg_control = at(offsetof(Message, control)),
                             .msg_controllen = CMSG_LEN(sizeof descriptor)},
                  .descriptor = descriptor};
  const cmsghdr control{CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(message.name.data(), address.get(), message.name.size());
  std::memcpy(message.control.data(), &control, sizeof control);
  write_below_stack(thread, message_address_, std::as_bytes(std::span(&message, 1)));
  constexpr std::uint64_t all_signals = UINT64_MAX;
  ::ptrace(PTRACE_GETSIGMASK, thread, sizeof signal_mask_, &signal_mask_);
  ::ptrace(PTRACE_SETSIGMASK, thread, sizeof all_signals, &all_signals);
}

void Handover::on_returned(long result) {
  if (next_.number == SYS_socket && result >= 0) {
    next_ = {SYS_sendmsg, {static_cast<std::uint64_t>(result), message_address_, MSG_DONTWAIT}};
  } else if (next_.number == SYS_sendmsg) {
    next_.number = SYS_close;
  } else {
    next_ = {};
    ::ptrace(PTRACE_SETSIGMASK, thread_, sizeof signal_mask_, &signal_mask_);
  }
}

// Anybody may send to an abstract name.
Descriptor Handover::take_copy(pid_t process) const {
  for (;;) {
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred)) + CMSG_LEN(sizeof(int))> control{};
    msghdr header{.msg_control = control.data(), .msg_controllen = control.size()};
    if (::recvmsg(receiver_.get(), &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) < 0) return {};
    ucred sender{};
    int number = -1;
    for (cmsghdr* part = CMSG_FIRSTHDR(&header); part != nullptr;
         part = CMSG_NXTHDR(&header, part)) {
      if (part->cmsg_type == SCM_RIGHTS) std::memcpy(&number, CMSG_DATA(part), sizeof number);
      if (part->cmsg_type == SCM_CREDENTIALS) std::memcpy(&sender, CMSG_DATA(part), sizeof sender);
    }
    if (Descriptor copy(number); sender.pid == process) return copy;
  }
}

}  // namespace tocsin::snapshot::files
