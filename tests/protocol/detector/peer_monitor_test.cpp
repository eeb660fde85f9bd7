#include "protocol/detector/peer_monitor.hpp"

#include <gtest/gtest.h>

namespace tocsin::protocol {
namespace {

TEST(PeerMonitor, AHeartbeatThatIsOvertakenWithinAMillisecondLeavesNoGap) {
  PeerMonitor monitor(node_at(1), Instant{});
  EXPECT_TRUE(monitor.on_heartbeat(Instant{}, {.number = 2, .sent = 100}));
  EXPECT_FALSE(monitor.on_heartbeat(Instant{}, {.number = 1, .sent = 100}));
  EXPECT_FALSE(monitor.follows_gap({.number = 3, .sent = 500}));
  EXPECT_TRUE(monitor.follows_gap({.number = 4, .sent = 500}));
}

TEST(PeerMonitor, APeerThatIsANeighborAgainBeginsItsNumbersAnew) {
  PeerMonitor monitor(node_at(1), Instant{});
  EXPECT_TRUE(monitor.on_heartbeat(Instant{}, {.number = 9, .sent = 100}));
  EXPECT_TRUE(monitor.on_heartbeat(Instant{}, {.number = 1, .sent = 101}));
}

}  // namespace
}  // namespace tocsin::protocol
