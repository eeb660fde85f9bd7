#pragma once

#include <cstddef>
#include <list>
#include <set>

#include "agent/network/connection_manager.hpp"
#include "base/ids.hpp"
#include "base/send_progress.hpp"

namespace tocsin::agent {

// Tests whether full-sized TCP segments pass intact between this node and another. After the
// handshake the caller sends a known block. When the callee has it all, it sends the same back, or
// zeros if what it got was corrupt. The caller also counts how many of its segments were lost.
class TcpTester {
 public:
  TcpTester(const AgentContext& context, ConnectionManager& connections)
      : context_(context), connections_(connections) {}

  // Does nothing while the dial for an earlier test is still being tried.
  void test(NodeId node);
  void adopt(NodeId node, Descriptor socket, bool dialled_here);

 private:
  struct Exchange {
    Exchange(TcpTester& owner, NodeId peer, bool caller);

    NodeId node;
    bool is_caller;
    std::size_t sent = 0;
    std::size_t received = 0;
    bool is_intact = true;  // All that was received so far.
    SegmentTotals in_handshake;
    Instant began = Clock::now();
    IoWatcher socket;
    Descriptor lingering;  // The socket, after the end and until the count.
    Timer pace_timer;
    Timer count_timer;
    Timer timeout;
  };

  void advance(Exchange& exchange);
  void count_segments(Exchange& exchange);
  void finish(Exchange& exchange);

  const AgentContext& context_;
  ConnectionManager& connections_;
  std::set<NodeId> dialling_;
  std::list<Exchange> exchanges_;
};

}  // namespace tocsin::agent
