#include "launch/remote/shared_step.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sodium.h>

#include "base/error.hpp"
#include "base/socket_option.hpp"
#include "launch/addresses.hpp"
#include "launch/ports.hpp"

namespace tocsin::launch {
namespace {

constexpr std::size_t ports_per_srun = 4;  // As slurm.conf(5) says.
constexpr std::size_t strangers_max = 64;  // Callers that have yet to show the secret.

std::string draw_secret() {
  std::array<unsigned char, 16> bytes{};
  randombytes_buf(bytes.data(), bytes.size());
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

// Takes nothing that follows the line.
std::string read_line(int descriptor) {
  std::string line;
  for (char letter = 0; ::read(descriptor, &letter, 1) == 1; line += letter) {
    if (letter == '\n') return line;
  }
  throw Error("the launcher is gone");
}

}  // namespace

bool has_ports_for_sruns(const SrunPorts& ports, std::size_t srun_count) {
  std::size_t wanted = srun_count * ports_per_srun;
  for (std::uint32_t port = ports.first; port <= ports.last && wanted > 0; ++port) {
    const Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(static_cast<std::uint16_t>(port))};
    if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0)
      --wanted;
  }
  return wanted == 0;
}

SharedStep::SharedStep(EventLoop& loop, const LaunchCommand& command,
                       const LineFrameReader::Handlers& handlers, OnConnection on_connection)
    : loop_(loop),
      on_connection_(std::move(on_connection)),
      awaited_(command.hosts_by_node),
      secret_(draw_secret()),
      // For loopback, `listen_in_range` takes every interface.
      address_(locate_nodes({command.ports.has_ipv6 ? "::1" : "127.0.0.1"}, 1, 0).front()),
      listener_(loop,
                listen_in_range(address_, {command.ports.first, command.ports.last}).stream_socket,
                EPOLLIN, [this](std::uint32_t) { accept(); }),
      srun_(loop, command, handlers) {
  ::fcntl(listener_.get(), F_SETFL, O_NONBLOCK);
  srun_.to_proxy().write(fmt::format("{} {}\n", address_.address.port(), secret_));
}

void SharedStep::stop_listening() {
  listener_.reset();
  for (IoWatcher& caller : callers_) caller.reset();
}

void SharedStep::accept() {
  Descriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!socket) return;
  std::erase_if(callers_, [](const IoWatcher& caller) { return !caller; });
  if (callers_.size() > awaited_.size() + strangers_max) callers_.pop_front();
  IoWatcher& caller = callers_.emplace_back();
  caller = IoWatcher(loop_, std::move(socket), EPOLLIN,
                     [this, &caller](std::uint32_t) { identify(caller); });
}

void SharedStep::identify(IoWatcher& caller) {
  Descriptor socket = caller.release();
  std::array<char, 512> greeting{};  // It fits one packet.
  if (::read(socket.get(), greeting.data(), greeting.size() - 1) <= 0 ||
      sodium_memcmp(greeting.data(), secret_.data(), secret_.size()) != 0)
    return;
  const auto host = awaited_.extract(&greeting[secret_.size() + 1]);
  if (!host) return;
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  on_connection_(host.mapped(), std::move(socket));
  if (awaited_.empty()) stop_listening();
}

std::string connect_to_shared_step_launcher() {
  const char* launcher = std::getenv("SLURM_LAUNCH_NODE_IPADDR");
  const char* node = std::getenv("SLURMD_NODENAME");
  if (launcher == nullptr || node == nullptr) throw Error("Slurm does not say where srun runs");
  const std::string invitation = read_line(STDIN_FILENO);
  const auto port = static_cast<std::uint16_t>(std::stoi(invitation));
  const agent::SocketAddress address = locate_nodes({launcher}, 1, port).front().address;
  const std::string action =
      fmt::format("connect from {} to mpiexec, on port {} of {}", node, port, launcher);
  const Descriptor socket(checked(::socket(address.storage.ss_family, SOCK_STREAM, 0), action));
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  checked(::connect(socket.get(), address.get(), address.length), action);
  const std::string greeting = invitation.substr(invitation.find(' ') + 1) + ' ' + node;
  checked(::write(socket.get(), greeting.data(), greeting.size()), action);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO})
    checked(::dup2(socket.get(), stream), action);
  return read_line(STDIN_FILENO);
}

}  // namespace tocsin::launch
