#include "agent/bootstrap/bootstrap.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sodium.h>

#include <algorithm>
#include <array>
#include <utility>

#include "agent/job/wording.hpp"
#include "base/error.hpp"

namespace tocsin::agent {
namespace {

constexpr Duration first_report_delay = 2s;
constexpr Duration report_interval_max = 60s;
constexpr Duration failure_linger = 500ms;  // Time to tell the tree neighbors, despite loss.
constexpr int batch_max = 256;

std::uint64_t random_number() {
  std::uint64_t number = 0;
  randombytes_buf(&number, sizeof number);
  return number;
}

std::uint64_t digest_of(const std::vector<std::string>& words) {
  const Bytes bytes = wire::encode(words);
  std::array<std::uint64_t, 2> digest{};
  crypto_generichash(reinterpret_cast<unsigned char*>(digest.data()), sizeof digest,
                     reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), nullptr,
                     0);
  return digest[0];
}

BootstrapProtocol::Settings bootstrap_settings(const AgentSettings& settings,
                                               std::vector<JobParameter> parameters) {
  std::vector<std::string> names;
  names.reserve(settings.nodes.size());
  for (const NodeAddress& node : std::span(settings.nodes).first(settings.founder_count()))
    names.push_back(node.name);
  parameters.push_back(digest_parameter("the host list", names));
  // Not `block_sizes`, which for equal blocks is filled in only on hosts that have read the run's
  // record.
  const protocol::Placement placement(shape_of(settings));
  std::vector<std::string> counts;
  for (const protocol::Placement::Block& block : placement.blocks())
    counts.push_back(fmt::format("{}:{}", index_of(block.node), block.count));
  std::vector<std::string> commands = settings.command;
  for (const AppContext& context : settings.app_contexts) {
    counts.push_back(std::to_string(context.rank_count));
    commands.insert(commands.end(), context.command.begin(), context.command.end());
  }
  parameters.push_back(digest_parameter("the rank counts", counts));
  return {settings.self, std::move(names), std::move(parameters), digest_of(commands),
          random_number};
}

}  // namespace

JobParameter digest_parameter(std::string_view name, const std::vector<std::string>& words) {
  return {fmt::format("the digest of {}", name), fmt::format("{:x}", digest_of(words))};
}

std::vector<JobParameter> parameters_for_joining(const AgentSettings& settings,
                                                 std::vector<JobParameter> flags) {
  BootstrapProtocol::Settings all = bootstrap_settings(settings, std::move(flags));
  all.parameters.push_back({command_parameter, fmt::format("{:x}", all.command_digest)});
  return all.parameters;
}

void send_to(int socket, const SocketAddress& address, const Bytes& datagram) {
  ::sendto(socket, datagram.data(), datagram.size(), MSG_DONTWAIT, address.get(), address.length);
}

void receive_until(int socket, Instant deadline, const DatagramHandler& handle) {
  const auto wait = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  pollfd readable{.fd = socket, .events = POLLIN};
  ::poll(&readable, 1, static_cast<int>(std::max<std::int64_t>(wait.count(), 0)));

  std::array<std::byte, 2048> buffer;
  for (int count = 0; count < batch_max; ++count) {
    SocketAddress sender{.length = sizeof(sockaddr_storage)};
    const ssize_t size = ::recvfrom(socket, buffer.data(), buffer.size(), MSG_DONTWAIT,
                                    sender.get(), &sender.length);
    if (size < 0 || !handle(sender, ByteView(buffer.data(), static_cast<std::size_t>(size))))
      return;
  }
}

Bootstrap::Bootstrap(const AgentSettings& settings, std::vector<JobParameter> parameters)
    : settings_(settings),
      codec_(settings.key),
      protocol_(bootstrap_settings(settings, std::move(parameters)), Clock::now()) {}

JobId Bootstrap::gather(const Resources& resources, Duration timeout, const Report& report) {
  const int socket = resources.datagram_socket.get();
  const Instant begin = Clock::now();
  Instant next_report = begin + first_report_delay;
  bool listening = false;

  for (send_due(socket); protocol_.started() == nullptr; send_due(socket)) {
    if (const Failed* failure = protocol_.failed()) {
      for (const Instant end = Clock::now() + failure_linger; Clock::now() < end;) {
        receive_until(socket, std::min(end, protocol_.next_deadline()));
        send_due(socket);
      }
      throw Error(failure->reason);
    }
    // Others may start first, and are to take this node for frozen if it is held up meanwhile. But
    // a node that was restarted must not answer their probes in the name of its dead incarnation.
    const int stream = resources.stream_socket.get();
    if (std::exchange(listening, protocol_.may_be_awaited()) != listening) {
      checked(listening ? ::listen(stream, SOMAXCONN) : ::shutdown(stream, SHUT_RDWR),
              "listen for connections");
    }
    const Instant now = Clock::now();
    if (now - begin >= timeout) {
      throw Error(fmt::format(
          "gave up waiting for {}\n  Check that the same command runs there with its own "
          "--node-index, and that no firewall\n  blocks the port, or wait longer with "
          "--start-timeout.",
          list_missing_nodes()));
    }
    if (now >= next_report) {
      report("still waiting for " + list_missing_nodes());
      next_report = now + std::min(2 * (now - begin), report_interval_max);
    }
    receive_until(socket, protocol_.next_deadline());
    for (const std::string& warning : protocol_.take_warnings()) report(warning);
  }
  checked(::listen(resources.stream_socket.get(), SOMAXCONN), "listen for connections");
  return protocol_.started()->job;
}

bool Bootstrap::answer(int socket, const SocketAddress& sender, ByteView datagram) {
  const std::optional<BootstrapHello> hello =
      HelloCodec::marks(datagram) ? codec_.open(datagram) : std::nullopt;
  if (!hello) return false;
  if (const std::optional<BootstrapHello> reply = protocol_.receive(Clock::now(), *hello)) {
    send_to(socket, sender, codec_.seal(*reply));
  }
  return true;
}

void Bootstrap::receive_until(int socket, Instant deadline) {
  agent::receive_until(socket, deadline, [&](const SocketAddress& sender, ByteView datagram) {
    if (!answer(socket, sender, datagram)) take_hint(sender, datagram);
    return protocol_.started() == nullptr;
  });
}

void Bootstrap::take_hint(const SocketAddress& sender, ByteView datagram) {
  const std::optional<NodeId> node = node_with(sender, settings_.nodes);
  if (!node) return;
  if (!HelloCodec::marks(datagram)) {
    protocol_.on_traffic_of_a_job(Clock::now(), *node);
  } else if (HelloCodec::claimed_sender(datagram) == node) {
    protocol_.on_wrong_key(Clock::now(), *node);
  }
}

void Bootstrap::send_due(int socket) {
  std::vector<BootstrapProtocol::Envelope> due;
  protocol_.flush(Clock::now(), due);
  const int copies = protocol_.started() != nullptr ? BootstrapProtocol::start_copies : 1;
  for (int copy = 0; copy < copies; ++copy) {
    for (const auto& [to, hello] : due) {
      send_to(socket, settings_.nodes[index_of(to)].address, codec_.seal(hello));
    }
  }
}

std::string Bootstrap::list_missing_nodes() const {
  const MissingNodes absent = protocol_.missing_nodes(Clock::now());
  std::vector<std::string> names;
  for (const NodeId node : absent.named) {
    if (index_of(node) >= settings_.nodes.size()) continue;
    names.push_back(
        fmt::format("{} (node {})", settings_.nodes[index_of(node)].name, index_of(node)));
  }
  if (names.empty()) return "the other nodes to answer";
  std::string list = list_with_rest(names, absent.count);
  if (absent.unknown_descendants == 0) return list;
  return fmt::format("{}; until then, nothing is known of {} more", list,
                     absent.unknown_descendants);
}

}  // namespace tocsin::agent
