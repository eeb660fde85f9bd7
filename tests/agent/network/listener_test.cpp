#include "agent/network/listener.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <array>

#include "agent/network/address.hpp"
#include "base/error.hpp"

namespace tocsin::agent {
namespace {

class Listening : public testing::Test {
 protected:
  Descriptor bind_port() {
    reinterpret_cast<sockaddr_in&>(address.storage) = {.sin_family = AF_INET,
                                                       .sin_addr = {htonl(INADDR_LOOPBACK)}};
    Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    checked(::bind(socket.get(), address.get(), address.length), "bind");
    address = address_of(socket.get());
    return socket;
  }

  // Sends a request, and waits until it is accepted.
  Descriptor connect_with(const ConnectRequest& request) {
    Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    checked(::connect(socket.get(), address.get(), address.length), "connect");
    EXPECT_TRUE(write_frame(socket.get(), caller.seal(request)));
    for (const int before = admitted; admitted == before;) loop.run_once();
    HandshakeReader reply;
    EXPECT_EQ(reply.read(socket.get()), HandshakeReader::Progress::complete);
    EXPECT_EQ(caller.open_reply(request, reply.frame()), ConnectReply::accepted);
    return socket;
  }

  Bytes secret = Bytes(32, std::byte{7});
  Handshake caller{secret, JobId{1}, NodeId{0}, 2};
  Handshake callee{secret, JobId{1}, NodeId{1}, 2};
  SocketAddress address{.length = sizeof(sockaddr_in)};
  EventLoop loop;
  int admitted = 0;
  std::vector<Descriptor> streams;
  Listener listener{
      loop,
      bind_port(),
      callee,
      {.admit =
           [this](const ConnectRequest&) {
             ++admitted;
             return ConnectReply::accepted;
           },
       .on_accepted = [this](const ConnectRequest&,
                             Descriptor socket) { streams.push_back(std::move(socket)); }}};
};

TEST_F(Listening, ARecordedRequestThatNeverArrivedOpensNoStream) {
  const Bytes earlier = caller.seal_confirmation(caller.next_request(NodeId{1}, {}));
  for (std::size_t guess = 0; guess < 4; ++guess) {
    const ConnectRequest recorded = caller.next_request(NodeId{1}, CheckpointServerLink{});
    const Descriptor outsider = connect_with(recorded);
    ASSERT_TRUE(streams.empty());

    const std::array at_hand{earlier, caller.seal(recorded),
                             callee.seal(recorded, ConnectReply::accepted),
                             Bytes(Handshake::frame_size)};
    ASSERT_TRUE(write_frame(outsider.get(), at_hand.at(guess)));
    for (std::byte byte{}; ::recv(outsider.get(), &byte, 1, MSG_DONTWAIT) < 0 && errno == EAGAIN;) {
      listener.read_confirmations();
      ASSERT_TRUE(streams.empty());
    }
  }
}

TEST_F(Listening, AStreamBeginsAfterItsConfirmation) {
  const ConnectRequest request = caller.next_request(NodeId{1}, CheckpointServerLink{});
  const Descriptor socket = connect_with(request);
  Bytes bytes = caller.seal_confirmation(request);
  bytes.push_back(std::byte{42});
  ASSERT_TRUE(write_frame(socket.get(), bytes));
  while (streams.empty()) loop.run_once();

  std::byte first{};
  EXPECT_EQ(::recv(streams[0].get(), &first, 1, 0), 1);
  EXPECT_EQ(first, std::byte{42});
}

}  // namespace
}  // namespace tocsin::agent
