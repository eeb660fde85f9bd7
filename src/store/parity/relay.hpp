#pragma once

#include "store/parity/chains.hpp"
#include "store/parity/gatherer.hpp"

namespace tocsin::store {

// Does this node's part in the sums that arrive on one channel: adds its terms to each chain and
// passes it on, and leaves the Gathers to a Gatherer. Call it inside the gate, or on the server's
// thread.
class Relay {
 public:
  Relay(NodeId self, const Holdings& holdings, Chains& chains, BlockPool& blocks, Sender send,
        Gatherer::Keeper keep_p)
      : self_(self),
        holdings_(holdings),
        chains_(chains),
        blocks_(blocks),
        send_(std::move(send)),
        gatherer_(self, holdings, blocks, send_, std::move(keep_p)) {}

  // Ignores messages that are no part of a sum.
  void on_message(NodeId from, PeerMessage message, Bytes payload);
  void drop_obsolete(const Watermarks& watermarks) { gatherer_.drop_obsolete(watermarks); }

 private:
  void on_chain(Chain chain, Bytes sum);
  // A chain's first term needs no arithmetic if its weight is 1. Returns whether it was sent on as
  // it is stored.
  [[nodiscard]] bool send_first_term(Chain& chain);
  void pass_on(Chain chain, Payload sum);

  NodeId self_;
  const Holdings& holdings_;
  Chains& chains_;
  BlockPool& blocks_;
  Sender send_;
  Gatherer gatherer_;
};

}  // namespace tocsin::store
