#pragma once

#include <map>

#include "store/memory/holdings.hpp"
#include "store/streams/block_pool.hpp"

namespace tocsin::store {

// Does this node's part in the Gathers of one channel, as the holder of P and as a lane's owner.
// Call it inside the gate, or on the server's thread.
//
//   holder of Q ── Gather ──► holder of P ── LaneRequest ──► the owner of each lane
//               ◄── Chain ───             ◄── LaneBlock ────
//
// The holder of P computes both parities of a block, keeps P, and sends Q on. So k lanes cost k + 1
// blocks on the wire, where a chain for each parity would cost 2k.
class Gatherer {
 public:
  // Stores a block of P, which it may change. Returns false if it cannot.
  using Keeper = std::function<bool(const Gather& order, std::span<std::byte> p)>;

  Gatherer(NodeId self, const Holdings& holdings, BlockPool& blocks, Sender send, Keeper keep)
      : self_(self),
        holdings_(holdings),
        blocks_(blocks),
        send_(std::move(send)),
        keep_(std::move(keep)) {}

  void on_gather(Gather order);
  void on_request(NodeId from, const LaneRequest& request);
  void on_block(const LaneBlock& answer, Bytes block);
  // Frees the sums of obsolete layouts, such as those that wait for an evicted node.
  void drop_obsolete(const Watermarks& watermarks);

 private:
  struct Sums {
    Gather order;
    std::size_t missing = 0;  // Lanes that have yet to arrive.
    Bytes p;                  // Both are empty until the first has.
    Bytes q;
  };

  void finish(Sums sums);

  NodeId self_;
  const Holdings& holdings_;
  BlockPool& blocks_;
  Sender send_;
  Keeper keep_;
  std::map<std::uint64_t, Sums> unfinished_;
  std::uint64_t last_id_ = 0;
};

}  // namespace tocsin::store
