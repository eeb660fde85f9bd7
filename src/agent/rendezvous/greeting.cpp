#include "agent/rendezvous/greeting.hpp"

namespace tocsin::agent {

Bytes GreetingSeal::seal(const Greeting& greeting) const {
  Bytes datagram{mark};
  wire::Writer(datagram).put(greeting);
  authenticator_.seal(datagram);
  return datagram;
}

std::optional<Greeting> GreetingSeal::open(ByteView datagram) const {
  const std::optional<ByteView> content = authenticator_.open(datagram);
  if (!content || !marks(*content)) return std::nullopt;
  return wire::decode<Greeting>(content->subspan(1));
}

std::optional<NodeId> GreetingSeal::claimed_sender(ByteView datagram) {
  constexpr std::size_t overhead = 1 + protocol::Authenticator::tag_size;
  if (!marks(datagram) || datagram.size() < overhead) return std::nullopt;
  const auto greeting = wire::decode<Greeting>(datagram.subspan(1, datagram.size() - overhead));
  return greeting ? std::optional(greeting->sender) : std::nullopt;
}

}  // namespace tocsin::agent
