// The handshake of a fabric link. The provider is given any name that a peer may send, and no
// packet without the link token is accepted from the fabric, before the hello or after it.
#include <cstdlib>

#include "../transport/fabric/fake_routes.hpp"
#include "input.hpp"
#include "transport/fabric/endpoint.hpp"
#include "transport/fabric/fabric.hpp"
#include "transport/fabric/provider.hpp"

using namespace tocsin;
using namespace tocsin::transport;

namespace {

struct RejectingInbox final : Inbox {
  bool on_frame(const FrameHeader& /*header*/, ByteView /*payload*/) override { std::abort(); }
  std::byte* payload_destination(const FrameHeader& /*header*/, std::size_t /*size*/) override {
    std::abort();
  }
  bool on_payload_written(const FrameHeader& /*header*/, std::size_t /*size*/) override {
    std::abort();
  }
};

// Only resolves names: nothing may be sent to an address that the fuzzer made up.
FabricEndpoint& real_endpoint() {
  ::setenv("FI_PROVIDER", "tcp", 1);
  static auto* const endpoint = new FabricEndpoint(choose_provider("127.0.0.1", 2));
  return *endpoint;
}

LinkToken forge(LinkToken token, fuzz::Input& input) {
  (input.draw<bool>() ? token.link : token.secret) ^= input.draw<std::uint64_t>() | 1;
  return token;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fuzz::Input input(data, size);
  RejectingInbox inbox;
  Fabric fabric(std::make_unique<FakeDatagrams>(), input.draw<bool>());
  auto& datagrams = static_cast<FakeDatagrams&>(fabric.datagrams());
  FakeSocket* socket = nullptr;
  FabricLink link(inbox, fabric, FakeSocket::maker(socket), {[](bool) {}, [] {}});
  TOCSIN_ASSERT(link.send({}, {}));
  const LinkToken token = FabricPacket::from(socket->outgoing.front()).value().head.token;

  for (Instant now; !input.empty(); now += 100ms) {
    const Bytes bytes = input.draw<Bytes>();
    const std::size_t choice = input.below(4);
    if (choice == 0) {
      (void)real_endpoint().resolve(bytes);
      const FabricPacketHeader head{.token = forge(token, input), .kind = PacketKind::hello};
      TOCSIN_ASSERT(socket->inbox.on_frame({}, FabricPacket{head, bytes}.bytes()));
    } else if (choice == 1) {
      datagrams.incoming.push_back(bytes);
    } else {
      const FabricPacketHeader head{input.draw<std::uint64_t>(), forge(token, input),
                                    input.draw<PacketKind>(), input.draw<std::uint64_t>(),
                                    input.draw<std::uint64_t>()};
      datagrams.incoming.push_back(FabricPacket{head, bytes}.bytes());
    }
    fabric.poll(now);
    (void)link.send({}, {});
    // An echo would show that a probe was accepted, and data that an echo was accepted.
    for (const Bytes& sent : std::exchange(datagrams.outgoing, {})) {
      TOCSIN_ASSERT(FabricPacket::from(sent).value().head.kind == PacketKind::probe);
    }
  }
  return 0;
}
