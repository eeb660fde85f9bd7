#include "transport/fabric/fabric_link.hpp"

#include <memory>
#include <random>

#include "../numbered_frames.hpp"
#include "fake_routes.hpp"
#include "transport/fabric/fabric.hpp"

namespace tocsin::transport {
namespace {

struct End {
  End() : End(std::make_unique<FakeDatagrams>()) {}
  explicit End(std::unique_ptr<FakeDatagrams> fake)
      : datagrams(*fake), fabric(std::move(fake), true) {
    link.emplace(inbox, fabric, FakeSocket::maker(socket),
                 FabricLink::Handlers{[this](bool works) { reports.push_back(works); },
                                      [this] { ++corruptions; }});
    link->open({}, {});
  }

  // The bytes are overwritten at once, as a program may do when its call has failed.
  void send_next() {
    const ByteView payload = payload_of(sent);
    Bytes buffer(payload.begin(), payload.end());
    const bool is_sent_zero_copy = is_zero_copy(sent) && buffer.size() <= packet_payload_max;
    if (is_sent_zero_copy ? link->send_zero_copy(header_of(sent), buffer) > 0
                          : link->send(header_of(sent), buffer)) {
      ++sent;
    }
    std::ranges::fill(buffer, std::byte{0xee});
  }

  CheckingInbox inbox;
  FakeDatagrams& datagrams;
  FakeSocket* socket = nullptr;
  Fabric fabric;
  std::optional<FabricLink> link;
  std::uint64_t sent = 0;
  std::vector<bool> reports;
  int corruptions = 0;
};

class FabricLinks : public testing::Test {
 protected:
  // Advances ten milliseconds. `copies_of` says how many copies of a datagram from an end will
  // arrive.
  void step(const std::function<int(int from)>& copies_of = [](int) { return 1; }) {
    now += 10ms;
    for (const int from : {0, 1}) {
      End& near = ends[from];
      End& far = ends[1 - from];
      for (Bytes& datagram : std::exchange(near.datagrams.outgoing, {})) {
        if (corrupts_one_in > 0 && random() % corrupts_one_in == 0) {
          datagram[random() % datagram.size()] ^= std::byte{1} << random() % 8;
        }
        far.datagrams.incoming.insert(far.datagrams.incoming.end(), copies_of(from), datagram);
      }
      for (const Bytes& packet : std::exchange(near.socket->outgoing, {})) {
        EXPECT_TRUE(far.socket->inbox.on_frame({}, packet));
      }
      std::ranges::shuffle(far.datagrams.incoming, random);
      far.fabric.poll(now);
      if (now.time_since_epoch() % 200ms == 0ms) far.fabric.on_tick();
    }
  }
  void talk(
      int steps, const std::function<int(int from)>& copies_of = [](int) { return 1; }) {
    for (int count = 0; count < steps; ++count) {
      for (End& end : ends) end.send_next();
      step(copies_of);
    }
  }
  void expect_all_to_arrive() {
    for (int count = 0; count < 300; ++count) step();
    for (const int from : {0, 1}) {
      EXPECT_EQ(ends[1 - from].inbox.count(), ends[from].sent);
      EXPECT_TRUE(ends[from].link->is_transmitted(ends[from].link->send_position()));
    }
  }
  void expect_the_socket_to_be_idle() {
    const Link::SendPosition before =
        ends[0].socket->send_position() + ends[1].socket->send_position();
    talk(500);
    EXPECT_EQ(ends[0].socket->send_position() + ends[1].socket->send_position(), before);
  }

  std::mt19937 random{1};
  unsigned corrupts_one_in = 0;  // Of the datagrams. 0 means none.
  Instant now;
  std::array<End, 2> ends;
};

TEST_F(FabricLinks, AFirstFrameLeavesWithoutThePeersHelp) {
  ends[0].send_next();
  EXPECT_EQ(ends[0].sent, 1);
  EXPECT_TRUE(ends[0].link->is_transmitted(ends[0].link->send_position()));
}

TEST_F(FabricLinks, AWorkingFabricCarriesEverything) {
  talk(10);
  expect_the_socket_to_be_idle();
  expect_all_to_arrive();
}

TEST_F(FabricLinks, NothingIsLostOrRepeatedWhateverTheProviderDoes) {
  for (int episode = 0; episode < 300; ++episode) {
    for (End& end : ends) {
      end.datagrams.behaviour = static_cast<FakeDatagrams::Behaviour>(random() % 2 * random() % 4);
      end.socket->full = random() % 8 == 0;
    }
    const std::array loss{random() % 3 * 50, random() % 3 * 2};
    talk(static_cast<int>(random() % 150),
         [&](int from) { return random() % 100 < loss[from] ? 0 : 1 + random() % 8 / 7; });
  }
  for (End& end : ends) end.socket->full = false;
  expect_all_to_arrive();
  EXPECT_GT(ends[0].sent, 5000);
}

TEST_F(FabricLinks, AThousandFlippedBitsDeliverNoWrongByte) {
  corrupts_one_in = 10;
  for (int second = 0; second < 2000 && ends[0].corruptions + ends[1].corruptions < 1000; ++second)
    talk(100);
  expect_all_to_arrive();
  EXPECT_GE(ends[0].corruptions + ends[1].corruptions, 1000);
}

TEST_F(FabricLinks, ACorruptPacketIsResentWithoutATimeout) {
  talk(10);
  expect_all_to_arrive();
  ends[0].send_next();
  ends[0].datagrams.outgoing.back().back() ^= std::byte{1};
  for (int count = 0; count < 4; ++count) step();

  EXPECT_EQ(ends[1].corruptions, 1);
  EXPECT_EQ(ends[1].inbox.count(), ends[0].sent);
}

TEST_F(FabricLinks, AFabricThatFailsOneWayIsLeftAndReportedAndThenTakenAgain) {
  talk(10);
  talk(1000, [](int from) { return from; });
  for (const int from : {0, 1}) {
    EXPECT_GT(ends[from].inbox.count(), 990);
    EXPECT_EQ(ends[from].reports, std::vector{false});
  }
  talk(200);
  expect_the_socket_to_be_idle();
  EXPECT_EQ(ends[0].reports, (std::vector{false, true}));
}

TEST_F(FabricLinks, TheTimeBeforeAFallbackCountsTowardsAStallUntilAnAckArrives) {
  talk(10);
  EXPECT_EQ(ends[0].socket->time_lost, 0s);

  for (End& end : ends) end.socket->full = true;
  talk(200, [](int) { return 0; });
  EXPECT_EQ(ends[0].socket->time_lost, 1s);

  for (End& end : ends) end.socket->full = false;
  expect_all_to_arrive();
  EXPECT_EQ(ends[0].socket->time_lost, 0s);
}

TEST_F(FabricLinks, AMalformedFrameFromTheFabricIsResentOnTheSocket) {
  talk(10);
  ends[1].inbox.refuse(1);
  talk(10);
  expect_all_to_arrive();
}

TEST_F(FabricLinks, APacketIsAcceptedOnlyWithTheTokenOfALiveLink) {
  for (int count = 0; count < 10; ++count) step();
  ASSERT_TRUE(ends[0].link->send(header_of(1), payload_of(1)));
  ASSERT_EQ(ends[0].datagrams.outgoing.size(), 1);
  const Bytes genuine = ends[0].datagrams.outgoing.front();

  End& victim = ends[1];
  for (std::size_t index = 0; index < sizeof(LinkToken); ++index) {
    victim.datagrams.incoming.emplace_back(genuine)[offsetof(FabricPacketHeader, token) + index] ^=
        std::byte{1};
    victim.datagrams.incoming.emplace_back(genuine.begin(), genuine.begin() + 4 * index);
  }
  victim.fabric.poll(now);
  victim.link.reset();
  victim.datagrams.incoming.push_back(genuine);
  victim.fabric.poll(now);
  EXPECT_EQ(victim.inbox.count(), 0);
}

TEST_F(FabricLinks, ARestoredEndTakesNoPacketFromBeforeTheRestore) {
  for (int count = 0; count < 10; ++count) step();
  ASSERT_TRUE(ends[0].link->send(header_of(0), payload_of(0)));
  End& restored = ends[1];
  restored.link->on_endpoint_closed();
  restored.fabric.renew_tokens();
  restored.datagrams.incoming = {ends[0].datagrams.outgoing.begin(),
                                 ends[0].datagrams.outgoing.end()};
  ASSERT_FALSE(restored.datagrams.incoming.empty());
  restored.fabric.poll(now);
  EXPECT_EQ(restored.inbox.count(), 0);

  ends[0].sent = 1;
  talk(10);
  expect_the_socket_to_be_idle();
  expect_all_to_arrive();
}

}  // namespace
}  // namespace tocsin::transport
