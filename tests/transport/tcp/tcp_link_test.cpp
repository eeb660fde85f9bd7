#include "transport/tcp/tcp_link.hpp"

#include <sys/socket.h>

#include <list>
#include <optional>
#include <random>

#include "../numbered_frames.hpp"

namespace tocsin::transport {
namespace {

// A connection that carries bytes only when told to, and loses what it holds when destroyed.
class FakeConnection {
 public:
  // Returns the socket for that side's link.
  Descriptor plug(int side) {
    int pair[2];
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair);
    sockets_[side].reset(pair[0]);
    return Descriptor(pair[1]);
  }

  // Returns false once a link has closed its socket. Given `flip`, it changes one of the bits.
  bool carry(int from, std::size_t most, std::optional<std::size_t> flip) {
    Bytes bytes(most);
    const ssize_t size = recv(sockets_[from].get(), bytes.data(), most, MSG_PEEK);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    if (flip) bytes[*flip / 8 % size] ^= std::byte{1} << *flip % 8;
    const ssize_t taken = send(sockets_[1 - from].get(), bytes.data(), size, MSG_NOSIGNAL);
    if (taken > 0) recv(sockets_[from].get(), bytes.data(), taken, 0);
    return true;
  }

 private:
  std::array<Descriptor, 2> sockets_;
};

// Two ends of a link, with agents that answer dials late and in any order.
class Pair {
 public:
  struct End {
    End(Pair& pair, bool odd)
        : link(inbox, poller, {.dials_odd = odd},
               {.dial = [&pair](std::uint32_t number) { pair.connect(number); },
                .report_stall = [this](Duration) { ++errors; },
                .report_corruption = [this] { ++corruptions; }}) {}

    bool send_next() {
      const ByteView payload = payload_of(sent);
      const bool taken = is_zero_copy(sent)
                             ? link.send_zero_copy(header_of(sent), payload) == payload.size()
                             : link.send(header_of(sent), payload);
      sent += taken ? 1 : 0;
      return taken;
    }

    CheckingInbox inbox;
    Poller poller;
    TcpLink link;
    std::uint64_t sent = 0;
    int errors = 0;
    int corruptions = 0;
    std::vector<std::pair<std::uint32_t, Descriptor>> mail;
  };

  explicit Pair(unsigned seed = 0) : random_(seed) {}

  void deliver_dials(End& end) {
    if (end.mail.empty()) return;
    const auto dial_result = end.mail.begin() + random_() % end.mail.size();
    std::vector<Descriptor> descriptors;
    descriptors.push_back(std::move(dial_result->second));
    end.link.open({.dial_number = dial_result->first}, std::move(descriptors));
    end.mail.erase(dial_result);
  }

  void carry(int from) {
    const std::size_t most = 1 + random_() % (random_() % 4 == 0 ? 100 : 100'000);
    std::optional<std::size_t> flip;
    if (corrupts_one_in > 0 && random_() % corrupts_one_in == 0) flip = random_();
    connections.remove_if(
        [&](FakeConnection& connection) { return !connection.carry(from, most, flip); });
  }

  // Takes one random step, at one end.
  void step(std::uint64_t frames) {
    const int side = static_cast<int>(random_() % 2);
    End& end = side == 0 ? first : second;
    const auto choice = random_() % 20;
    if (choice == 0) return deliver_dials(end);
    if (choice == 1) return end.link.on_tick(now_ += 100ms);
    if (choice < 8) return carry(side);
    if (choice < 12) return static_cast<void>(end.poller.dispatch());
    if (end.sent < frames) end.send_next();
  }

  [[nodiscard]] Instant now() const { return now_; }

  void cut_a_connection() {
    if (!connections.empty())
      connections.erase(std::next(connections.begin(), random_() % connections.size()));
  }

  std::list<FakeConnection> connections;
  unsigned corrupts_one_in = 0;  // Of the pieces that are carried. 0 means none.
  int dials = 0;
  End first{*this, true};
  End second{*this, false};

 private:
  void connect(std::uint32_t number) {
    ++dials;
    FakeConnection& connection = connections.emplace_back();
    first.mail.emplace_back(number, connection.plug(0));
    second.mail.emplace_back(number, connection.plug(1));
  }

  std::mt19937 random_;
  Instant now_;
};

TEST(TcpLink, CutsAtAnyByteLoseAndRepeatNothing) {
  constexpr std::uint64_t frames = 600;
  for (unsigned seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Pair pair(seed);
    const auto finished = [&] {
      return pair.first.inbox.count() == frames && pair.second.inbox.count() == frames;
    };
    for (int step = 1; step < 1'000'000 && !finished() && !HasFailure(); ++step) {
      pair.step(frames);
      if (step % (97 + seed * 7) == 0) pair.cut_a_connection();
    }
    EXPECT_TRUE(finished());
    EXPECT_GT(pair.dials, 4);
  }
}

TEST(TcpLink, AThousandFlippedBitsDeliverNoWrongByte) {
  constexpr std::uint64_t frames = 600;
  int caught = 0;
  for (unsigned seed = 0; caught < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Pair pair(seed);
    pair.corrupts_one_in = 3 + seed % 10;
    const auto finished = [&] {
      return pair.first.inbox.count() == frames && pair.second.inbox.count() == frames;
    };
    for (int step = 1; step < 1'000'000 && !finished() && !HasFailure(); ++step) pair.step(frames);
    EXPECT_TRUE(finished());
    EXPECT_GT(pair.first.corruptions, 0);
    caught += pair.first.corruptions + pair.second.corruptions;
  }
}

TEST(TcpLink, AnOldConnectionCannotFinishARecordThatACorruptCopyHasOverwritten) {
  Pair pair;
  Pair::End& receiver = pair.second;
  const auto connect = [&](std::uint32_t number) {
    int sockets[2];
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets);
    std::vector<Descriptor> descriptors;
    descriptors.emplace_back(sockets[1]);
    receiver.link.open({.dial_number = number}, std::move(descriptors));
    return Descriptor(sockets[0]);
  };
  const auto deliver = [&](const Descriptor& socket, ByteView bytes) {
    send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    static_cast<void>(receiver.link.receive());
  };

  const ByteView payload = payload_of(0);
  RecordWriter::Record record{{.kind = RecordKind::last_zero_copy,
                               .size = static_cast<std::uint32_t>(payload.size()),
                               .frame = header_of(0)},
                              payload};
  record.compute_checksums();
  Bytes sound(sizeof record.header + payload.size());
  std::ranges::copy(payload, std::ranges::copy(bytes_of(record.header), sound.begin()).out);
  Bytes corrupt = sound;
  corrupt[sizeof record.header] ^= std::byte{1};

  const Descriptor slow = connect(1);
  deliver(slow, ByteView(sound).first(sound.size() - 1));
  deliver(connect(3), corrupt);
  deliver(slow, ByteView(sound).last(1));
  EXPECT_EQ(receiver.corruptions, 1);
  EXPECT_EQ(receiver.inbox.count(), 0U);

  deliver(connect(5), sound);
  EXPECT_EQ(receiver.inbox.count(), 1U);
}

TEST(TcpLink, ABufferThatChangesWhileItIsSentStillArrives) {
  Pair pair;
  Bytes buffer(payload_of(0).size());
  EXPECT_EQ(pair.first.link.send_zero_copy(header_of(0), buffer), 0U);
  pair.deliver_dials(pair.first);
  ASSERT_EQ(pair.first.link.send_zero_copy(header_of(0), buffer), buffer.size());

  std::ranges::copy(payload_of(0), buffer.begin());
  pair.cut_a_connection();
  for (int step = 0; step < 2000; ++step) pair.step(0);

  EXPECT_EQ(pair.second.inbox.count(), 1U);
}

TEST(TcpLink, CrossedDialsSettleOnOneConnection) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Pair pair(seed);
    EXPECT_FALSE(pair.first.send_next());
    EXPECT_FALSE(pair.second.send_next());
    for (int step = 0; step < 2000; ++step) pair.step(20);

    EXPECT_EQ(pair.dials, 2);
    EXPECT_EQ(pair.connections.size(), 1U);
    EXPECT_EQ(pair.first.inbox.count(), 20U);
    EXPECT_EQ(pair.second.inbox.count(), 20U);
  }
}

TEST(TcpLink, AFirstFrameLeavesWhileItsReceiverIsBusy) {
  Pair pair;
  EXPECT_FALSE(pair.first.link.send(header_of(0), payload_of(0)));
  pair.deliver_dials(pair.first);

  EXPECT_TRUE(pair.first.link.send(header_of(0), payload_of(0)));
  EXPECT_TRUE(pair.first.link.is_transmitted(pair.first.link.send_position()));
}

TEST(TcpLink, AMalformedFrameIsResentOnANewConnection) {
  Pair pair;
  pair.second.inbox.refuse(1);
  for (int step = 0; step < 5000; ++step) pair.step(20);

  EXPECT_EQ(pair.second.inbox.count(), 20U);
  EXPECT_EQ(pair.second.errors, 0);
}

TEST(TcpLink, AFrameThatIsAlwaysMalformedIsReported) {
  Pair pair;
  pair.second.inbox.refuse(1'000'000);
  for (int step = 0; step < 5000; ++step) pair.step(20);

  EXPECT_EQ(pair.second.inbox.count(), 0U);
  EXPECT_GT(pair.second.errors, 0);
}

TEST(TcpLink, BadRecordsAreNoLongerReportedOnceTheyStopComing) {
  Pair pair;
  pair.second.inbox.refuse(1'000'000);
  for (int step = 0; step < 5000; ++step) pair.step(20);

  auto reports_within = [&, now = pair.now()](Duration length) mutable {
    const int before = pair.second.errors;
    for (const Instant end = now + length; now < end;) pair.second.link.on_tick(now += 200ms);
    return pair.second.errors - before;
  };
  EXPECT_GT(reports_within(6s), 0);
  EXPECT_EQ(reports_within(30s), 0);
}

TEST(TcpLink, AReclaimedBufferIsNotReadAgain) {
  Pair pair;
  Bytes buffer(payload_of(0).begin(), payload_of(0).end());
  EXPECT_EQ(pair.first.link.send_zero_copy(header_of(0), buffer), 0U);
  pair.deliver_dials(pair.first);
  ASSERT_EQ(pair.first.link.send_zero_copy(header_of(0), buffer), buffer.size());
  const Link::SendPosition send_position = pair.first.link.send_position();
  EXPECT_FALSE(pair.first.link.is_buffer_released(send_position));

  pair.first.link.reclaim_buffer(header_of(0));
  std::ranges::fill(buffer, std::byte{0});
  pair.cut_a_connection();
  for (int step = 0; step < 2000; ++step) pair.step(0);

  EXPECT_EQ(pair.second.inbox.count(), 1U);
  EXPECT_TRUE(pair.first.link.is_buffer_released(send_position));
}

}  // namespace
}  // namespace tocsin::transport
