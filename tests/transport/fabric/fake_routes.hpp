// The two routes of a fabric link. Neither carries anything until a test moves it by hand.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "transport/fabric/datagrams.hpp"
#include "transport/link.hpp"

namespace tocsin::transport {

inline constexpr std::size_t packet_payload_max = common_datagram_max - encapsulation_max;

class FakeDatagrams final : public Datagrams {
 public:
  enum class Behaviour { works, refuses, fails, withholds_completions };

  [[nodiscard]] Bytes name() const override { return Bytes(16); }
  std::optional<Address> resolve(ByteView /*name*/) override { return 0; }
  SendResult send(Address /*peer*/, ByteView head, ByteView payload, SendId send_id,
                  bool may_inject) override {
    if (behaviour == Behaviour::refuses) return SendResult::refused;
    Bytes& datagram = outgoing.emplace_back(head.begin(), head.end());
    datagram.insert(datagram.end(), payload.begin(), payload.end());
    if (may_inject && datagram.size() <= 100) return SendResult::injected;
    send_ids_.push_back(send_id);
    return SendResult::posted;
  }
  bool poll(Handler& handler) override {
    const bool any = !incoming.empty();
    for (const Bytes& datagram : std::exchange(incoming, {})) handler.on_datagram(datagram);
    if (behaviour == Behaviour::withholds_completions) return any;
    for (const SendId send_id : std::exchange(send_ids_, {})) {
      handler.on_sent(send_id, behaviour != Behaviour::fails);
    }
    return any;
  }
  [[nodiscard]] int descriptor() const override { return -1; }
  bool prepare_to_sleep() override { return true; }
  [[nodiscard]] Rdma* rdma() override { return card; }

  Rdma* card = nullptr;
  Behaviour behaviour = Behaviour::works;
  std::vector<Bytes> outgoing;
  std::vector<Bytes> incoming;

 private:
  std::vector<SendId> send_ids_;
};

class FakeSocket final : public Link {
 public:
  FakeSocket(Inbox& packets, const Duration& lost) : inbox(packets), time_lost(lost) {}

  // For a link that makes its own socket, which the test then reaches through `socket`.
  static auto maker(FakeSocket*& socket) {
    return [&socket](Inbox& packets, const Duration& lost) {
      auto made = std::make_unique<FakeSocket>(packets, lost);
      socket = made.get();
      return made;
    };
  }

  void open(const board::LinkOpened& /*opened*/, std::vector<Descriptor> /*sockets*/) override {}
  [[nodiscard]] bool was_opened() const override { return true; }
  bool send(const FrameHeader& /*header*/, ByteView payload) override {
    if (full) return false;
    outgoing.emplace_back(payload.begin(), payload.end());
    ++taken_;
    return true;
  }
  std::size_t send_zero_copy(const FrameHeader& /*header*/, ByteView /*payload*/) override {
    return 0;
  }
  [[nodiscard]] SendPosition send_position() const override { return taken_; }
  [[nodiscard]] bool is_transmitted(SendPosition /*mark*/) const override { return true; }
  [[nodiscard]] bool is_buffer_released(SendPosition /*mark*/) const override { return true; }
  void reclaim_buffer(const FrameHeader& /*header*/) override {}
  bool receive() override { return false; }

  Inbox& inbox;
  const Duration& time_lost;
  bool full = false;
  std::vector<Bytes> outgoing;

 private:
  SendPosition taken_ = 0;
};

}  // namespace tocsin::transport
