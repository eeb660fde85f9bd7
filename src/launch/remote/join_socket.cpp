#include "launch/remote/join_socket.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "agent/network/abstract_socket.hpp"
#include "base/same_user_peer.hpp"

namespace tocsin::launch {
namespace {

constexpr int queue_length = 32;

// A random number follows, which keeps other processes from binding the name first.
std::string name_prefix(JobId job) {
  return fmt::format("tocsin-launcher.{}.{:016x}.", ::geteuid(), static_cast<std::uint64_t>(job));
}

}  // namespace

Descriptor listen_for_joins(JobId job) {
  return listen_abstractly(fmt::format("{}{:08x}", name_prefix(job), randombytes_random()));
}

Descriptor listen_abstractly(const std::string& name) {
  const auto address = agent::abstract_address(name);
  Descriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (::bind(socket.get(), address.get(), address.length) < 0 ||
      ::listen(socket.get(), queue_length) < 0)
    return {};
  return socket;
}

Descriptor accept_join_client(int listener) {
  Descriptor client(::accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!client || !same_user_peer_pid(client.get())) return {};
  return client;
}

Descriptor connect_to_launcher(JobId job) {
  for (const std::string& name : agent::abstract_sockets_named(name_prefix(job))) {
    const auto address = agent::abstract_address(name);
    Descriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (::connect(socket.get(), address.get(), address.length) == 0 &&
        same_user_peer_pid(socket.get()))
      return socket;
  }
  return {};
}

void send_text(int socket, const std::string& text) {
  ::send(socket, text.data(), text.size(), MSG_NOSIGNAL);
}

std::string receive_text(int socket) {
  std::string text(4096, '\0');
  text.resize(std::max<ssize_t>(::recv(socket, text.data(), text.size(), 0), 0));
  return text;
}

}  // namespace tocsin::launch
