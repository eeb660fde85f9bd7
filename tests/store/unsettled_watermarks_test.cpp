#include <gtest/gtest.h>

#include <limits>

#include "server_cluster.hpp"
#include "store/streams/frames.hpp"
#include "store/streams/messages.hpp"

namespace tocsin::store {
namespace {

// Plays a crashed node's server, and returns when the message has been taken.
void send_as(NodeId peer, ServerInterface& server, const PeerMessage& message) {
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "connect");
  const Descriptor own(ends[0]);
  server.adopt_connection(peer, server_channel, Descriptor(ends[1]), false);
  const Bytes frame = encode_frame(0, wire::encode(message), {});
  ASSERT_EQ(::send(own.get(), frame.data(), frame.size(), 0), std::ssize(frame));
  pollfd acknowledged{.fd = own.get(), .events = POLLIN};
  ASSERT_EQ(::poll(&acknowledged, 1, ServerCluster::hang_limit / 1ms), 1);
}

// No stamp follows the highest. So each adoption that the root decides ranks below this load order,
// and it decides another at once.
TEST(UnsettledWatermarks, DoNotKeepAServerFromAnswering) {
  ServerCluster servers(2, "");
  servers.crash(1);
  const Version version{.stamp = 1, .label = 1, .shard_count = 1};
  const Layout layout{.id = {.stamp = 1, .version = version},
                      .node_count = 2,
                      .owners = Directory(ShardsByNode{{node_at(1), {{0, 0}}}})};
  const LoadOrder order{.id = {.view = 1, .stamp = std::numeric_limits<Stamp>::max()}};
  send_as(node_at(1), servers.server(0),
          Watermarks{.encoding = layout, .committed = layout, .loading = order});
  servers.evict(1);

  // The first request may overtake the eviction.
  DecisionId adoption;
  while (!adoption) adoption = servers.status(0).adoption.id;
  for (int request = 0; request < 10; ++request) {
    const DecisionId next = servers.status(0).adoption.id;
    EXPECT_NE(std::exchange(adoption, next), next) << "this test needs them never to settle";
  }
}

}  // namespace
}  // namespace tocsin::store
