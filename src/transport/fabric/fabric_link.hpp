#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/intrusive_list.hpp"
#include "base/time.hpp"
#include "transport/fabric/packet.hpp"
#include "transport/fabric/reassembly.hpp"
#include "transport/link.hpp"

namespace tocsin::transport {

class Fabric;

// A link between nodes that runs on a fabric, with the agents' authenticated socket beside it.
//
// The socket introduces the two ends, and carries their packets whenever the fabric is not known to
// work: until a probe has first been echoed, and again after an error or a second with no receipt.
// Packets are numbered and kept until their receipt, so a change of route loses and repeats
// nothing. A provider is thus never asked to report a fault or to recover from one, and whether a
// path is dead is decided by the socket, as without a fabric.
//
// Lent bytes are copied at once, so there is never anything to recall.
class FabricLink final : public Link, public Listed<FabricLink>, private Inbox {
 public:
  using MakeSocket = std::function<std::unique_ptr<Link>(Inbox&)>;

  // `report` is told when the socket works but the fabric has long failed, and when that is over.
  FabricLink(Inbox& inbox, Fabric& fabric, const MakeSocket& make_socket,
             std::function<void(bool works)> report);
  ~FabricLink() override;

  void open(const board::LinkOpened& opened, std::vector<Descriptor> descriptors) override;
  [[nodiscard]] bool was_opened() const override { return socket_->was_opened(); }
  bool send(const Header& header, ByteView payload) override;
  std::size_t lend(const Header& header, ByteView payload) override;
  [[nodiscard]] Mark mark() const override { return forgotten_ + kept_.size(); }
  [[nodiscard]] bool has_left(Mark mark) const override { return left_ >= mark; }
  [[nodiscard]] bool has_returned(Mark mark) const override { return has_left(mark); }
  void recall(const Header& /*header*/) override {}
  bool receive() override;

  // For the Fabric.
  void on_fabric_packet(const Packet& packet);
  void on_sent(std::uint64_t number, bool succeeded);
  // Sends what is due. Returns whether anything moved.
  bool take_turn(Instant now);
  void tend();
  [[nodiscard]] bool is_held_up_by_fabric() const { return on_fabric_ && posted_ < mark(); }

 private:
  struct Kept {
    Bytes bytes;
    std::optional<Mark> socket_mark;
    bool left_by_fabric = false;
  };
  struct FarEnd {
    Pass pass;
    Datagrams::Address address;
  };

  // From the socket, which is only ever given packets to `send`.
  bool on_frame(const Header& header, ByteView payload) override;
  std::byte* landing(const Header& /*header*/, std::size_t /*size*/) override { return nullptr; }
  bool on_landed(const Header& /*header*/, std::size_t /*size*/) override { return false; }

  bool take(const Packet& packet);
  void on_receipt(std::uint64_t received);

  bool introduce();
  bool has_room();
  void push(PacketKind kind, const Header& header, ByteView payload);
  bool post();
  bool send_by_fabric(std::span<std::byte> packet, std::uint64_t number);
  bool signal_by_fabric(PacketKind kind, std::uint64_t number);
  void send_receipt();
  void leave_fabric();

  Fabric& fabric_;
  std::function<void(bool)> report_;
  std::unique_ptr<Link> socket_;
  Pass pass_;
  bool introduced_ = false;
  std::optional<FarEnd> far_end_;

  bool on_fabric_ = false;
  std::uint64_t departures_ = 0;  // From the fabric. An echo from before the last proves nothing.
  Instant next_probe_;
  Duration probe_interval_{};
  std::optional<std::uint64_t> echo_wanted_;
  int in_provider_ = 0;    // Sends that are not over.
  int ticks_stalled_ = 0;  // On the fabric, with no receipt.
  int ticks_astray_ = 0;   // Off it, although the peer was heard from.
  bool heard_ = false;     // Since the last tick.

  // These count packets from the link's first.
  std::uint64_t forgotten_ = 0;
  std::uint64_t left_ = 0;
  std::uint64_t posted_ = 0;
  std::deque<Kept> kept_;
  std::size_t weight_ = 0;

  Reassembly reassembly_;
  std::size_t weight_unreported_ = 0;
  bool receipt_overdue_ = false;
  bool peer_on_fabric_ = false;
};

}  // namespace tocsin::transport
