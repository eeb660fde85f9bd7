#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/checkpoints/view.hpp"
#include "store/block_pool.hpp"
#include "store/holdings.hpp"

namespace tocsin::store {

// Fills buffers with weighted sums of other nodes' bytes, and adds this node's terms to theirs.
// That one operation copies a shard, computes a parity and rebuilds a lost shard.
//
// Each block of a sum passes through the nodes that have its terms, as in repair pipelining (Li et
// al., USENIX ATC 2017). So a sum of many terms costs each link one block, where gathering the
// terms would cost the requester's link all of them. The other nodes keep no state, and the
// requester has a bounded number of bytes under way, which bounds every queue.
class Chains {
 public:
  using TaskId = std::uint64_t;  // Never 0.

  struct Block {
    std::uint32_t size = 0;
    std::vector<Term> terms;  // In the order of the chain.
  };
  struct Break {
    NodeId seat{};           // Its host is evicted, or lacks its term.
    std::uint64_t done = 0;  // A new task may begin here.
  };
  struct Task {
    DecisionId layout;
    bool is_encoding = false;  // Other tasks go first, since a process may be waiting for them.
    BufferPointer buffer;
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    std::function<Block(std::uint64_t offset)> block_at;
    // Never called from `start`.
    std::function<void(std::optional<Break>)> on_end;
  };

  Chains(NodeId self, const View& view, const Holdings& holdings, BlockPool& blocks, Sender send)
      : self_(self), view_(view), holdings_(holdings), blocks_(blocks), send_(std::move(send)) {}

  [[nodiscard]] TaskId start(Task task);
  void cancel(TaskId id);
  // Sends more chains, and ends tasks. Call it after any other call.
  void advance();

  void on_chain(Chain chain, Bytes sum);
  void on_broken_chain(const BrokenChain& notice);
  void on_eviction(NodeId node);

  [[nodiscard]] Work work() const;

 private:
  struct Running {
    Task task;
    std::uint64_t next = 0;
    std::map<std::uint64_t, Block> under_way;  // By offset.
    std::optional<NodeId> broken_at;

    [[nodiscard]] std::uint64_t done() const {
      return under_way.empty() ? next : under_way.begin()->first;
    }
  };

  void send_more(TaskId id, Running& running);
  void forward(Chain chain, Bytes sum);
  void accept(const Chain& chain, ByteView sum);

  NodeId self_;
  const View& view_;
  const Holdings& holdings_;
  BlockPool& blocks_;
  Sender send_;
  std::map<TaskId, Running> tasks_;
  TaskId last_id_ = 0;
  std::uint64_t bytes_under_way_ = 0;
};

}  // namespace tocsin::store
