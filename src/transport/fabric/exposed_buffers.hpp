#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <utility>

#include "base/checksum.hpp"
#include "transport/fabric/packet.hpp"

namespace tocsin::transport {

class Fabric;

// The sender's half of a link's gets by RDMA. packet.hpp has the protocol.
class ExposedBuffers {
 public:
  // A numbered packet that the link is to send.
  struct Notice {
    PacketKind kind;
    BufferNotice payload;
  };

  explicit ExposedBuffers(Fabric& fabric) : fabric_(fabric) {}
  ExposedBuffers(const ExposedBuffers&) = delete;
  ~ExposedBuffers();

  // These three are as in Link.
  [[nodiscard]] bool expose(std::uint32_t number, ByteView bytes);
  void invalidate(std::uint32_t number);
  void release(std::uint32_t number);

  // The offer of the buffer that has just been exposed, if there is one, for the next frame.
  [[nodiscard]] std::optional<BufferNotice> take_offer();
  // Forgets the buffers whose region had this key and is now closed, or by default all of them.
  void on_regions_closed(std::optional<std::uint64_t> key = std::nullopt);

  // The peer asks whether its reads of the buffer, which have ended, were all in time.
  void answer(std::uint32_t number);
  // Asks that of the peer.
  void ask(std::uint32_t number) { notices_.push_back({PacketKind::question, {.number = number}}); }

  // Sums up to `size` more offered bytes, while the peer reads them. Returns whether there were
  // any.
  bool advance_checksums(std::size_t size);
  [[nodiscard]] bool has_notice() const { return !notices_.empty(); }
  // `packet` is the number that the notice's packet will have.
  [[nodiscard]] Notice take_notice(std::uint64_t packet);
  void on_acknowledged(std::uint64_t packet_count);
  [[nodiscard]] bool is_idle() const { return unsummed_.empty() && notices_.empty(); }

 private:
  struct Buffer {
    std::uint32_t number = 0;
    std::shared_ptr<MemoryRegion> region;
    ByteView unsummed;
    RunningChecksum checksum;
  };

  void announce_withdrawal(std::uint32_t number);

  Fabric& fabric_;
  // A buffer goes through these in turn.
  std::optional<Buffer> unoffered_;
  std::list<Buffer> unsummed_;
  std::list<Buffer> summed_;

  std::list<Notice> notices_;
  std::list<std::uint64_t> sent_withdrawals_;  // The numbers of their packets.
};

}  // namespace tocsin::transport
