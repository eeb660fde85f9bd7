#include "messaging/engine/peer.hpp"

#include <gtest/gtest.h>

namespace tocsin::messaging {
namespace {

TEST(Peer, RefusesFramesThatMakeNoSense) {
  Matcher matcher;
  IntrusiveList<Peer> busy;
  Peer peer({}, matcher, busy);
  transport::Inbox& inbox = peer;
  const auto takes = [&](const Frame& frame, std::size_t payload_size = 0) {
    return inbox.on_frame(frame.header(), Bytes(payload_size));
  };

  EXPECT_TRUE(takes({.kind = FrameKind::whole, .size = 8}, 8));
  EXPECT_FALSE(takes({.kind = FrameKind::whole, .size = 8}, 7));
  EXPECT_FALSE(takes({.kind = FrameKind::offer, .size = 8}, 8));
  EXPECT_FALSE(takes({.kind = FrameKind::whole, .lane = Lane{lane_count}}));
  EXPECT_FALSE(takes({.kind = FrameKind::retract, .lane = Lane{lane_count}}));
  EXPECT_FALSE(takes({.kind = FrameKind::piece}));
  EXPECT_FALSE(takes({.kind = FrameKind::body, .size = 8}, 7));
  EXPECT_FALSE(takes({.kind = FrameKind{99}}));
  EXPECT_TRUE(busy.empty());
}

}  // namespace
}  // namespace tocsin::messaging
