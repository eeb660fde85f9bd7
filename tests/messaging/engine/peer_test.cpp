#include "messaging/engine/peer.hpp"

#include <gtest/gtest.h>

namespace tocsin::messaging {
namespace {

TEST(Peer, RejectsMalformedFrames) {
  Matcher matcher;
  IntrusiveList<Peer> busy;
  Peer peer({}, matcher, busy);
  transport::Inbox& inbox = peer;
  const auto takes = [&](const Frame& frame, std::size_t payload_size = 0) {
    return inbox.on_frame(frame.header(), Bytes(payload_size));
  };

  EXPECT_TRUE(takes(Frame{.kind = FrameKind::eager, .size = 8}, 8));
  EXPECT_FALSE(takes(Frame{.kind = FrameKind::eager, .size = 8}, 7));
  EXPECT_FALSE(takes(Frame{.kind = FrameKind::rts, .size = 8}, 8));
  EXPECT_FALSE(
      takes(Frame{.kind = FrameKind::eager, .match_class = MatchClass{match_class_count}}));
  EXPECT_FALSE(
      takes(Frame{.kind = FrameKind::cancel_rts, .match_class = MatchClass{match_class_count}}));
  EXPECT_FALSE(takes(Frame{.kind = FrameKind::data}));
  EXPECT_FALSE(takes(Frame{.kind = FrameKind::eager_fallback, .size = 8}, 7));
  EXPECT_FALSE(takes(Frame{.kind = FrameKind{15}}));
  EXPECT_TRUE(busy.empty());
}

}  // namespace
}  // namespace tocsin::messaging
