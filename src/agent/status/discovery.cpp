#include "agent/status/discovery.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sodium.h>

#include <filesystem>

#include "agent/network/abstract_socket.hpp"
#include "agent/status/authenticator.hpp"
#include "base/checksum.hpp"
#include "base/same_user_peer.hpp"

namespace tocsin::agent::status {
namespace {

constexpr std::size_t discovery_info_size_max = 1 << 16;
// Any user can connect. A short queue that is emptied whole keeps the owner's turn near.
constexpr int queue_length = 32;

// The full name continues with JOB.FOLDER_RANDOM. The last part keeps other processes from binding
// it first. In a Slurm allocation, `slurm_suffix` follows.
std::string name_prefix() { return fmt::format("tocsin.{}.", ::geteuid()); }

std::string slurm_suffix(const std::string& slurm_job) { return "_slurm" + slurm_job; }

std::string tag_of(const std::string& folder) {
  return fmt::format("{:08x}_", static_cast<std::uint32_t>(checksum(wire::encode(folder))));
}

std::string current_folder() {
  std::error_code ignored;
  return std::filesystem::current_path(ignored);
}

Descriptor make_socket() {
  return Descriptor(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

DiscoveryInfo make_discovery_info(const AgentSettings& settings) {
  DiscoveryInfo info{.key = status_key(settings.key), .folder = current_folder()};
  // Spread out, since neighbors in the list tend to fail together.
  const std::size_t count = settings.nodes.size();
  const std::size_t wanted = std::min(count, contact_nodes_max);
  for (std::size_t step = 0; step < wanted; ++step) {
    const std::size_t node = (index_of(settings.self) + step * count / wanted) % count;
    info.contact_nodes.push_back(NodeEndpoint::of(settings.nodes[node]));
  }
  return info;
}

}  // namespace

DiscoveryServer::DiscoveryServer(EventLoop& loop, const AgentSettings& settings)
    : discovery_info_(wire::encode(make_discovery_info(settings))),
      resume_(loop, [this] { socket_.set_events(EPOLLIN); }) {
  const char* slurm_job = std::getenv("SLURM_JOB_ID");
  const SocketAddress address = abstract_address(
      fmt::format("{}{:016x}.{}{:08x}{}", name_prefix(), static_cast<std::uint64_t>(settings.job),
                  tag_of(current_folder()), randombytes_random(),
                  slurm_job != nullptr ? slurm_suffix(slurm_job) : ""));
  Descriptor socket = make_socket();
  if (::bind(socket.get(), address.get(), address.length) < 0) return;
  if (::listen(socket.get(), queue_length) < 0) return;
  socket_ = IoWatcher(loop, std::move(socket), EPOLLIN, [this](std::uint32_t) { serve(); });
}

void DiscoveryServer::set_nodes(const AgentSettings& settings) {
  discovery_info_ = wire::encode(make_discovery_info(settings));
}

void DiscoveryServer::serve() {
  for (int taken = 0; taken < queue_length; ++taken) {
    const Descriptor caller(
        ::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!caller) break;
    if (same_user_peer_pid(caller.get()))
      ::send(caller.get(), discovery_info_.data(), discovery_info_.size(), MSG_NOSIGNAL);
  }
  // Pause, so that neither another user's connections nor a lack of descriptors can make this
  // thread spin.
  socket_.set_events(0);
  resume_.start(1ms);
}

std::map<std::string, std::set<std::string>> find_discovery_sockets(const std::string& id) {
  std::map<std::string, std::set<std::string>> by_job;
  std::map<std::string, std::set<std::string>> in_allocation;
  for (const std::string& name : abstract_sockets_named(name_prefix())) {
    const bool is_in_allocation = !id.empty() && name.ends_with(slurm_suffix(id));
    if ((is_in_allocation || name.starts_with(name_prefix() + id)) && find_own_listener(name))
      (is_in_allocation ? in_allocation : by_job)[name.substr(0, name.rfind('.'))].insert(name);
  }
  return in_allocation.empty() ? by_job : in_allocation;
}

bool may_have_begun_in(const std::string& socket_name, const std::string& folder) {
  const std::string last = socket_name.substr(socket_name.rfind('.') + 1);
  return last.starts_with(tag_of(folder)) || last.find('_') == last.npos;
}

std::optional<DiscoveryInfo> fetch_discovery_info(const std::string& socket_name,
                                                  Duration timeout) {
  const SocketAddress address = abstract_address(socket_name);
  const Descriptor socket = make_socket();
  // A blocking call waits for room in the queue, which another user may be filling.
  const timeval limit{.tv_sec = timeout / 1s, .tv_usec = timeout % 1s / 1us};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
  ::fcntl(socket.get(), F_SETFL, 0);
  if (::connect(socket.get(), address.get(), address.length) < 0) return std::nullopt;
  if (!same_user_peer_pid(socket.get())) return std::nullopt;
  pollfd readable{.fd = socket.get(), .events = POLLIN};
  ::poll(&readable, 1, static_cast<int>(timeout / 1ms));
  Bytes info(discovery_info_size_max);
  const ssize_t size = ::recv(socket.get(), info.data(), info.size(), MSG_DONTWAIT);
  return size > 0 ? wire::decode<DiscoveryInfo>(ByteView(info).first(size)) : std::nullopt;
}

}  // namespace tocsin::agent::status
