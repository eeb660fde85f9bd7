// The wire format of a fabric link, on the fabric and the socket. All nodes share a byte order.
//
// A long message does not travel in packets. Its receiver reads it from the sender's buffer:
//
//   sender                                      receiver
//   offer: the RTS, an address and a key   ->
//   sums the buffer                        <=   RDMA reads, once a receive has matched the RTS
//   checksum                               ->   compares it with its own
//                                          <-   the messaging layer's CTS, for 0 bytes
//
// Whatever goes wrong, the receiver's CTS asks for all the bytes, and they come in packets.
//
// A sender that closes the buffer's region early follows the offer with a withdrawal. The provider
// may give the same key to its next region, and a read for the old offer would then fetch that
// one's bytes. So the sender exposes nothing, to anybody, until the withdrawal has been
// acknowledged. But the provider may also make regions of its own readable. So where no checksum
// would show that, a receiver that has read all asks whether the offer still stands, and the sender
// answers with a checksum of zero, or with a withdrawal.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>

#include "base/checksum.hpp"
#include "base/copy_bytes.hpp"
#include "transport/fabric/datagrams.hpp"
#include "transport/link.hpp"

namespace tocsin::transport {

// Anybody can send to an endpoint, so a packet is accepted only with the random token that its
// receiver chose for that link. Destroying a link invalidates its token, which fences a peer that
// has been declared dead.
struct LinkToken {
  std::uint64_t link = 0;
  std::uint64_t secret = 0;
};

enum class PacketKind : std::uint64_t {
  // Only on the socket. It carries the sender's token and its endpoint's name. A `number` of 1 asks
  // for a hello in return, and `received` is the size of the endpoint's longest datagram.
  hello,
  probe,  // Only on the fabric, like its echo. `number` pairs them.
  echo,
  nak,   // Only on the socket. A packet arrived corrupt by the fabric, so its sender is to fall
         // back.
  ping,  // Only on the socket, like its pong. It asks whether the peer is polling its endpoint.
  pong,
  ack,  // Carries only `received`.
  // The rest are numbered.
  fragment,  // A leading part of a copied frame that is too long for one packet.
  copied,
  zero_copy,
  // The payload of these is a BufferNotice.
  offer,  // It is also a copied frame with no payload.
  checksum,
  question,
  withdrawal,
};

// The offer of a buffer up to this size has its checksum, which takes less time than another
// packet.
inline constexpr std::size_t summed_in_offer_max = std::size_t{256} << 10;

struct BufferNotice {
  std::uint64_t number = 0;  // As in `Link::expose`.
  RemoteAddress source;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

struct FabricPacketHeader {
  // Of all that follows it in the packet. It is unused under `--checksums off`, and on the socket,
  // which has its own.
  std::uint64_t checksum = 0;
  LinkToken token;
  PacketKind kind = PacketKind::ack;
  std::uint64_t number = 0;
  std::uint64_t received = 0;  // The cumulative acknowledgement.
  FrameHeader header{};
};
static_assert(sizeof(FabricPacketHeader) == encapsulation_max);

struct FabricPacket {
  FabricPacketHeader head;
  ByteView payload;

  // `bytes` must hold at least a header, which is not checked.
  [[nodiscard]] static FabricPacket split(ByteView bytes) {
    FabricPacket packet{.payload = bytes.subspan(sizeof head)};
    std::memcpy(&packet.head, bytes.data(), sizeof head);
    return packet;
  }

  [[nodiscard]] static std::optional<FabricPacket> from(ByteView bytes) {
    if (bytes.size() < sizeof head || bytes.size() > datagram_max) return std::nullopt;
    const FabricPacket packet = split(bytes);
    if (packet.head.kind > PacketKind::withdrawal) return std::nullopt;
    return packet;
  }

  [[nodiscard]] std::uint64_t compute_checksum() const {
    return checksum(bytes_of(head).subspan(sizeof head.checksum)) + checksum(payload);
  }

  [[nodiscard]] Bytes bytes() const {
    const ByteView first = bytes_of(head);
    Bytes all;
    all.reserve(first.size() + payload.size());
    all.insert(all.end(), first.begin(), first.end());
    all.insert(all.end(), payload.begin(), payload.end());
    return all;
  }
};

inline constexpr std::size_t packet_window = std::size_t{2} << 20;

}  // namespace tocsin::transport
