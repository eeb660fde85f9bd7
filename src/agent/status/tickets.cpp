#include "agent/status/tickets.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sodium.h>
#include <sys/un.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <set>

#include "agent/status/credentials.hpp"
#include "base/own_peer.hpp"

namespace tocsin::agent::status {
namespace {

constexpr std::size_t ticket_size_max = 1 << 16;

// The whole name goes on with JOB.RANDOM, so that nobody can take it first.
std::string name_prefix() { return fmt::format("tocsin.{}.", ::geteuid()); }

Address address_of(const std::string& name) {
  Address address;
  auto& local = reinterpret_cast<sockaddr_un&>(address.storage);
  local.sun_family = AF_UNIX;
  address.length = offsetof(sockaddr_un, sun_path) + 1 +
                   name.copy(local.sun_path + 1, sizeof local.sun_path - 1);
  return address;
}

Descriptor make_socket() {
  return Descriptor(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

Ticket make_ticket(const Settings& settings) {
  std::error_code ignored;
  Ticket ticket{.key = status_key(settings.key), .folder = std::filesystem::current_path(ignored)};
  // Spread out, since neighbors in the list tend to fail together.
  const std::size_t count = settings.nodes.size();
  const std::size_t doors = std::min(count, doors_max);
  for (std::size_t door = 0; door < doors; ++door) {
    const std::size_t node = (index_of(settings.self) + door * count / doors) % count;
    ticket.doors.push_back(Place::of(settings.nodes[node]));
  }
  return ticket;
}

}  // namespace

TicketOffice::TicketOffice(EventLoop& loop, const Settings& settings)
    : ticket_(wire::encode(make_ticket(settings))),
      resume_(loop, [this] { socket_.set_events(EPOLLIN); }) {
  const Address address =
      address_of(fmt::format("{}{:016x}.{:08x}", name_prefix(),
                             static_cast<std::uint64_t>(settings.job), randombytes_random()));
  Descriptor socket = make_socket();
  if (::bind(socket.get(), address.get(), address.length) < 0) return;
  if (::listen(socket.get(), SOMAXCONN) < 0) return;
  socket_ = Watch(loop, std::move(socket), EPOLLIN, [this](std::uint32_t) { serve(); });
}

void TicketOffice::serve() {
  const Descriptor caller(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (caller && own_peer(caller.get())) {
    ::send(caller.get(), ticket_.data(), ticket_.size(), MSG_NOSIGNAL);
    return;
  }
  // Neither a stranger who keeps calling nor a lack of descriptors may cost the ranks a core.
  socket_.set_events(0);
  resume_.start(1ms);
}

std::vector<std::vector<std::string>> find_offices(const std::string& id) {
  const std::string sought = " @" + name_prefix() + id;
  std::map<std::string, std::set<std::string>> by_job;
  std::ifstream sockets("/proc/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    const std::size_t found = line.find(sought);
    if (found == std::string::npos) continue;
    const std::string name = line.substr(found + 2);
    by_job[name.substr(0, name.rfind('.'))].insert(name);
  }
  std::vector<std::vector<std::string>> offices;
  offices.reserve(by_job.size());
  for (const auto& [job, names] : by_job) offices.emplace_back(names.begin(), names.end());
  return offices;
}

std::optional<Ticket> fetch_ticket(const std::string& office, Duration timeout) {
  const Address address = address_of(office);
  const Descriptor socket = make_socket();
  if (::connect(socket.get(), address.get(), address.length) < 0) return std::nullopt;
  if (!own_peer(socket.get())) return std::nullopt;
  pollfd readable{.fd = socket.get(), .events = POLLIN};
  ::poll(&readable, 1, static_cast<int>(timeout / 1ms));
  Bytes ticket(ticket_size_max);
  const ssize_t size = ::recv(socket.get(), ticket.data(), ticket.size(), 0);
  return size > 0 ? wire::decode<Ticket>(ByteView(ticket).first(size)) : std::nullopt;
}

}  // namespace tocsin::agent::status
