// An outbound and an inbound stream over real TCP connections. A socket filter at the receiver
// simulates a bad network.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <random>

#include "base/error.hpp"
#include "store/files.hpp"
#include "store/streams/inbound_stream.hpp"
#include "store/streams/outbound_stream.hpp"

namespace tocsin::store {
namespace {

constexpr std::size_t blocks_per_shard = (32 << 20) / block_size;

// The dialling end and the accepting end.
std::pair<Descriptor, Descriptor> connect_over_loopback() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const Descriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
  checked(::bind(listener.get(), name, size), "bind");
  checked(::listen(listener.get(), 1), "listen");
  checked(::getsockname(listener.get(), name, &size), "find the port");
  Descriptor dialling(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  static_cast<void>(::connect(dialling.get(), name, size));
  return {
      std::move(dialling),
      Descriptor(checked(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK), "accept"))};
}

void drop_packets(int socket, std::uint32_t longer_than) {
  std::array<sock_filter, 4> code{{BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                                   BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, longer_than, 0, 1),
                                   BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, ~0U)}};
  const sock_fprog program{code.size(), code.data()};
  checked(::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), "filter");
}

std::uint32_t count_drops(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
  socklen_t size = sizeof counters;
  checked(::getsockopt(socket, SOL_SOCKET, SO_MEMINFO, counters.data(), &size), "count drops");
  return counters[SK_MEMINFO_DROPS];
}

// It also discards what is unread.
void reset_connection(int socket) {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  static_cast<void>(::connect(socket, &nowhere, sizeof nowhere));
}

// Passes bytes between two sockets, and lets `tamper` change or drop those of either direction.
class Relay {
 public:
  using Tamperer = std::function<void(bool is_forward, Bytes& bytes)>;

  Relay(EventLoop& loop, Tamperer tamper) : loop_(loop), tamper_(std::move(tamper)) {}

  Descriptor interpose(Descriptor accepting) {
    std::array<int, 2> ends{};
    checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "make a relay");
    unsent_ = {};
    sockets_[0] = {loop_, std::move(accepting), EPOLLIN, [this](std::uint32_t) { pass(); }};
    sockets_[1] = {loop_, Descriptor(ends[0]), EPOLLIN, [this](std::uint32_t) { pass(); }};
    return Descriptor(ends[1]);
  }

 private:
  void pass() {
    for (const std::size_t from : {0, 1}) {
      Bytes& bytes = unsent_[from];
      if (bytes.empty()) {
        bytes.resize(64 << 10);
        const ssize_t size = ::recv(sockets_[from].get(), bytes.data(), bytes.size(), 0);
        if (size == 0 || (size < 0 && errno != EAGAIN)) return hang_up();
        bytes.resize(std::max<ssize_t>(size, 0));
        if (size > 0) tamper_(from == 0, bytes);
      }
      const ssize_t sent =
          ::send(sockets_[1 - from].get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (sent < 0 && errno != EAGAIN) bytes.clear();
      if (sent > 0) bytes.erase(bytes.begin(), bytes.begin() + sent);
      sockets_[1 - from].set_events(bytes.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
    }
  }

  void hang_up() {
    for (const IoWatcher& socket : std::exchange(sockets_, {})) reset_connection(socket.get());
  }

  EventLoop& loop_;
  Tamperer tamper_;
  std::array<IoWatcher, 2> sockets_;
  std::array<Bytes, 2> unsent_;
};

class StreamTest : public testing::Test, public AgentInterface {
 protected:
  void dial_server(NodeId /*node*/, ChannelId /*channel*/) override {
    loop_.post([this] {
      auto [dialling, accepting] = connect_over_loopback();
      ++dials_;
      if (drops_large_packets_) drop_packets(accepting.get(), 1500);
      dialled_ = Descriptor(::dup(dialling.get()));
      accepted_ = Descriptor(::dup(accepting.get()));
      sender_.adopt(std::move(dialling));
      if (interpose_) accepting = interpose_(std::move(accepting));
      if (receiver_reads_) receiver_.adopt(std::move(accepting));
    });
  }
  void on_link_stalled(NodeId /*node*/, Instant /*since*/) override { ++stall_reports_; }
  [[nodiscard]] Instant traffic_held_until() const override { return {}; }
  void log(LogEvent /*event*/) override {}
  void print(std::string /*text*/) override {}
  void on_failure(const Error& error) override { throw error; }
  WaitRegistry& waits() override { return registry_; }

  static Bytes block_at(std::uint64_t number) { return Bytes(block_size, std::byte(number % 251)); }
  void send_shard(std::uint64_t task = 0) {
    for (std::size_t number = 0; number < blocks_per_shard; ++number) {
      sender_.send(Chain{.task = task, .offset = number}, block_at(number));
    }
  }
  // Sends the first block from a file, and returns a reference to that.
  std::weak_ptr<const Descriptor> send_stored(std::uint64_t recorded_checksum) {
    const auto file = std::make_shared<const Descriptor>(make_memory_file());
    append(file->get(), block_at(0), "write a block");
    sender_.send(Chain{}, StoredBlock{file, 0, block_size, recorded_checksum});
    return file;
  }
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration limit = 120s) {
    Timer deadline(loop_, [] {});
    deadline.start(limit);
    while (!condition() && deadline.running()) loop_.run_once();
    return condition();
  }
  [[nodiscard]] bool shard_arrives_intact() {
    return run_until([&] { return received_ >= blocks_per_shard; }) && wrong_ == 0;
  }
  void on_message(const PeerMessage& message, const Bytes& payload) {
    const std::uint64_t number = received_++ % blocks_per_shard;
    const auto* chain = std::get_if<Chain>(&message);
    wrong_ += chain == nullptr || chain->offset != number || payload != block_at(number);
  }

  EventLoop loop_;
  WaitRegistry registry_;
  BlockPool blocks_;
  OutboundStream sender_{loop_, *this, blocks_, NodeId{1}};
  InboundStream receiver_{
      loop_, blocks_, {std::bind_front(&StreamTest::on_message, this), [this] { ++corrupted_; }}};
  std::size_t received_ = 0;
  std::size_t wrong_ = 0;
  std::size_t corrupted_ = 0;
  // If set, it takes the accepting end of each connection, and returns one for the receiver.
  std::function<Descriptor(Descriptor)> interpose_;
  Descriptor dialled_;
  Descriptor accepted_;
  bool drops_large_packets_ = false;
  bool receiver_reads_ = true;
  int dials_ = 0;
  int stall_reports_ = 0;
};

TEST_F(StreamTest, GivesUpItsLowPriorityWhileItIsStalled) {
  const auto traffic_class = [this] {
    int value = -1;
    socklen_t size = sizeof value;
    ::getsockopt(dialled_.get(), IPPROTO_IP, IP_TOS, &value, &size);
    return value;
  };
  drops_large_packets_ = true;
  send_shard();
  ASSERT_TRUE(run_until([&] { return dials_ == 2; }));
  EXPECT_EQ(traffic_class(), 0);

  drops_large_packets_ = false;
  ASSERT_TRUE(shard_arrives_intact());
  EXPECT_TRUE(run_until([&] { return traffic_class() > 0; }));
}

TEST_F(StreamTest, APathThatDropsLargePacketsIsReportedAndDialledAgainUntilOneWorks) {
  drops_large_packets_ = true;
  send_shard();
  ASSERT_TRUE(run_until([&] { return dials_ == 2; }));
  const int reports_before = stall_reports_;
  EXPECT_GT(reports_before, 0);
  ASSERT_TRUE(run_until([&] { return dials_ == 3; }));
  EXPECT_EQ(stall_reports_, reports_before + 3) << "a new connection is not progress";
  EXPECT_EQ(received_, 0);

  drops_large_packets_ = false;
  EXPECT_TRUE(shard_arrives_intact());
}

TEST_F(StreamTest, AReceiverThatDoesNotReadIsNoBadLink) {
  receiver_reads_ = false;
  send_shard();
  EXPECT_FALSE(run_until([&] { return stall_reports_ > 0 || dials_ > 1; }, 6s));

  receiver_.adopt(std::move(accepted_));
  EXPECT_TRUE(shard_arrives_intact());
}

TEST_F(StreamTest, WhatAHalfOpenConnectionLostIsSentAgain) {
  receiver_reads_ = false;
  sender_.send(Recheck{});
  ASSERT_TRUE(run_until([&] {
    int queued = 0;
    return ::ioctl(dialled_.get(), SIOCOUTQ, &queued) == 0 && queued == 0;
  }));
  drop_packets(dialled_.get(), 0);
  reset_connection(accepted_.get());
  ASSERT_TRUE(run_until([&] { return count_drops(dialled_.get()) > 0; }));
  drop_packets(dialled_.get(), UINT32_MAX);

  receiver_reads_ = true;
  EXPECT_TRUE(run_until([&] { return received_ > 0; }, 30s));
}

TEST_F(StreamTest, ATransferGoesOnFromWhereItBroke) {
  send_shard();
  // A round reads at most 768 KiB, so no connection carries more than a tenth of the shard.
  for (int round = 1; received_ < blocks_per_shard && dials_ < 1000; ++round) {
    loop_.run_once();
    if (round % 4 == 0) reset_connection(accepted_.get());
  }
  ASSERT_EQ(received_, blocks_per_shard);
  EXPECT_TRUE(shard_arrives_intact());
  EXPECT_GE(dials_, 10);
}

TEST_F(StreamTest, LosingOnlyTheAcknowledgementsHoldsBoundedMemory) {
  bool loses_acknowledgements = true;
  Relay relay(loop_, [&](bool is_forward, Bytes& bytes) {
    if (!is_forward && loses_acknowledgements) bytes.clear();
  });
  interpose_ = std::bind_front(&Relay::interpose, &relay);
  constexpr std::size_t blocks_per_window = OutboundStream::window / block_size;
  for (std::uint64_t version = 0; version < 10; ++version) {
    send_shard(version);
    ASSERT_TRUE(run_until([&] { return received_ >= blocks_per_window; }));
    sender_.withdraw([](const PeerMessage&) { return true; });
    EXPECT_LE(sender_.bytes_held(), OutboundStream::window + 2 * block_size);
  }
  EXPECT_EQ(received_, blocks_per_window);

  loses_acknowledgements = false;
  EXPECT_TRUE(run_until([&] { return sender_.bytes_held() == 0; }));
  EXPECT_EQ(received_, blocks_per_window) << "what is sent again is not delivered again";
}

TEST_F(StreamTest, CorruptedFramesAndAcknowledgementsDeliverNoWrongByte) {
  std::mt19937 random(1);
  Relay relay(loop_, [&](bool /*is_forward*/, Bytes& bytes) {
    // Every other hit is at the front, where a header is likeliest.
    const std::size_t range = random() % 2 == 0 ? bytes.size() : std::min(bytes.size(), 64UL);
    if (random() % 12 == 0) bytes[random() % range] ^= std::byte{1} << random() % 8;
  });
  interpose_ = std::bind_front(&Relay::interpose, &relay);
  for (std::size_t shards = 1; corrupted_ < 100; ++shards) {
    send_shard();
    ASSERT_TRUE(run_until([&] { return received_ == shards * blocks_per_shard; }));
  }
  EXPECT_EQ(wrong_, 0);
}

TEST_F(StreamTest, AStoredBlockThatWasDamagedInMemoryDoesNotBlockTheStream) {
  send_stored(BlockChecksums::compute_combined(0, block_at(1)));
  ASSERT_TRUE(run_until([&] { return corrupted_ > 0; }));
  reset_connection(accepted_.get());  // This copy would hide the receiver's close.
  ASSERT_TRUE(run_until([&] { return received_ > 0; }));
  EXPECT_EQ(corrupted_, 1);
  EXPECT_EQ(wrong_, 0);
}

TEST_F(StreamTest, AStalledStreamLetsGoOfAStoredBlocksFile) {
  drops_large_packets_ = true;
  const auto file = send_stored(BlockChecksums::compute_combined(0, block_at(0)));
  ASSERT_TRUE(run_until([&] { return file.expired(); }));
  EXPECT_EQ(received_, 0);

  drops_large_packets_ = false;
  ASSERT_TRUE(run_until([&] { return received_ > 0; }));
  EXPECT_EQ(corrupted_ + wrong_, 0);
}

TEST_F(StreamTest, LastingCorruptionIsReportedAsAStalledLink) {
  Relay relay(loop_, [](bool is_forward, Bytes& bytes) {
    if (is_forward) bytes.back() ^= std::byte{1};
  });
  interpose_ = std::bind_front(&Relay::interpose, &relay);
  sender_.send(Recheck{});
  EXPECT_TRUE(run_until([&] { return stall_reports_ > 0; }));
  EXPECT_EQ(received_, 0);
}

TEST(Frames, ComeOutTheSameHoweverTheStreamIsCut) {
  const std::vector<std::array<std::size_t, 2>> sizes{{5, 40}, {0, 0}, {9, 0}};
  Bytes stream;
  for (const auto& [message_size, payload_size] : sizes) {
    const Bytes head = encode_frame(0, Bytes(message_size), Bytes(payload_size));
    stream.insert(stream.end(), head.begin(), head.end());
    stream.resize(stream.size() + payload_size);
  }
  BlockPool blocks;
  for (std::size_t step = 1; step <= stream.size(); ++step) {
    FrameDecoder decoder(blocks);
    std::vector<std::array<std::size_t, 2>> decoded;
    for (ByteView rest = stream; !rest.empty();) {
      const ByteView piece = take_front(rest, std::min(step, decoder.space().size()));
      copy_bytes(piece, decoder.space().data());
      if (const auto frame = decoder.fill(piece.size())) {
        decoded.push_back({frame->message.size(), frame->payload.size()});
      }
    }
    EXPECT_EQ(decoded, sizes) << step;
  }
}

TEST(Frames, AnAbsurdLengthIsRefused) {
  BlockPool blocks;
  FrameDecoder decoder(blocks);
  const Bytes head = encode_frame(0, {}, Bytes(block_size + 1));
  copy_bytes(head, decoder.space().data());
  EXPECT_FALSE(decoder.fill(head.size()));
  EXPECT_TRUE(decoder.is_corrupt());
}

}  // namespace
}  // namespace tocsin::store
