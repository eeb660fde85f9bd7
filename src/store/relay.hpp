#pragma once

#include "store/block_pool.hpp"
#include "store/chains.hpp"
#include "store/holdings.hpp"

namespace tocsin::store {

// Does this node's part in the sums that arrive on one channel: adds its terms to each, and passes
// it on. It keeps no state. Call it inside the gate, or on the server's thread.
class Relay {
 public:
  Relay(NodeId self, const Holdings& holdings, Chains& chains, BlockPool& blocks, Sender send)
      : self_(self),
        holdings_(holdings),
        chains_(chains),
        blocks_(blocks),
        send_(std::move(send)) {}

  // Ignores messages that are no part of a sum.
  void on_message(PeerMessage message, Bytes payload);

 private:
  void on_chain(Chain chain, Bytes sum);

  NodeId self_;
  const Holdings& holdings_;
  Chains& chains_;
  BlockPool& blocks_;
  Sender send_;
};

}  // namespace tocsin::store
