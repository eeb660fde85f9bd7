#include "transport/fabric/gets.hpp"

#include <gtest/gtest.h>

#include "fake_routes.hpp"
#include "transport/fabric/exposed_buffers.hpp"
#include "transport/fabric/fabric.hpp"

namespace tocsin::transport {
namespace {

// No read fails, as if each withdrawn key went at once to a new region at the same address.
struct Card final : Rdma {
  [[nodiscard]] bool is_served_by_card() const override { return true; }
  std::shared_ptr<MemoryRegion> region_for(ByteView /*bytes*/, Role /*role*/) override {
    return std::make_shared<MemoryRegion>();
  }
  bool withdraw(MemoryRegion& /*source*/) override { return true; }
  void release_unmapped() override {}
  bool read(std::uint64_t /*peer*/, RemoteAddress /*from*/, std::span<std::byte> /*to*/,
            const MemoryRegion& /*destination*/, ReadId /*read_id*/) override {
    return true;
  }
  bool await_reads(std::uint64_t /*link*/, std::uint32_t /*get*/) override { return true; }
};

// Both halves of a link that leads back to this process.
class GetWithoutChecksums : public testing::Test, public Inbox {
 protected:
  static constexpr std::uint32_t number = 7;

  void SetUp() override {
    static_cast<FakeDatagrams&>(fabric.datagrams()).card = &card;
    ASSERT_TRUE(exposed.expose(number, buffer));
    deliver({PacketKind::offer, exposed.take_offer().value()});
    ASSERT_TRUE(gets.start(number, buffer));
    gets.advance(0);
  }
  void deliver(const ExposedBuffers::Notice& notice) {
    EXPECT_TRUE(gets.on_notice({{.kind = notice.kind}, bytes_of(notice.payload)}));
  }
  void finish_read_and_then_talk() {
    gets.on_read({.get = number}, true);
    for (gets.advance(0); exposed.has_notice(); gets.advance(0)) deliver(exposed.take_notice(0));
  }

  bool on_frame(const FrameHeader& /*header*/, ByteView /*payload*/) override { return true; }
  std::byte* payload_destination(const FrameHeader& /*header*/, std::size_t /*size*/) override {
    return nullptr;
  }
  bool on_payload_written(const FrameHeader& /*header*/, std::size_t /*size*/) override {
    return true;
  }
  void on_get_ended(std::uint32_t /*number*/, bool succeeded) override { outcome = succeeded; }

  Card card;
  Bytes buffer = Bytes(summed_in_offer_max);
  Fabric fabric{std::make_unique<FakeDatagrams>(), false};
  ExposedBuffers exposed{fabric};
  Gets gets{*this, fabric, exposed, 0, [] {}};
  std::optional<bool> outcome;
};

TEST_F(GetWithoutChecksums, SucceedsIfTheOfferStillStands) {
  finish_read_and_then_talk();
  EXPECT_EQ(outcome, true);
}

TEST_F(GetWithoutChecksums, FailsIfItsReadHasOvertakenTheWithdrawal) {
  exposed.on_regions_closed();
  finish_read_and_then_talk();
  EXPECT_EQ(outcome, false);
}

}  // namespace
}  // namespace tocsin::transport
