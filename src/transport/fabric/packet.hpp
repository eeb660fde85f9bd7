// The wire format of a fabric link, on the fabric and the socket. All nodes share a byte order.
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
  // for a hello in return.
  hello,
  probe,  // Only on the fabric, like its echo. `number` pairs them.
  echo,
  nak,  // Only on the socket. A packet arrived corrupt by the fabric, so its sender is to fall
        // back.
  ack,  // Carries only `received`.
  // The rest are numbered.
  fragment,  // A leading part of a copied frame that is too long for one packet.
  copied,
  zero_copy,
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

inline constexpr std::size_t packet_payload_max = datagram_max - sizeof(FabricPacketHeader);

// `packet` must hold at least a header.
[[nodiscard]] inline std::uint64_t compute_checksum(ByteView packet) {
  return checksum(packet.subspan(sizeof FabricPacketHeader::checksum));
}

struct FabricPacket {
  FabricPacketHeader head;
  ByteView payload;

  [[nodiscard]] static std::optional<FabricPacket> from(ByteView bytes) {
    if (bytes.size() < sizeof head || bytes.size() > datagram_max) return std::nullopt;
    FabricPacket packet{.payload = bytes.subspan(sizeof head)};
    std::memcpy(&packet.head, bytes.data(), sizeof head);
    if (packet.head.kind > PacketKind::zero_copy) return std::nullopt;
    return packet;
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
