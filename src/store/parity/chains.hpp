#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "protocol/checkpoints/view.hpp"
#include "store/interfaces.hpp"
#include "store/streams/messages.hpp"
#include "store/streams/worker_gate.hpp"

namespace tocsin::store {

// Asks other nodes for weighted sums of their bytes, block by block. That one operation copies a
// shard, computes a parity and rebuilds a lost shard. This is the requester's side; see Relay for
// the other.
//
// Each block of a sum passes through the nodes that have its terms, as in repair pipelining (Li et
// al., USENIX ATC 2017). So a sum of many terms costs each link one block, where gathering the
// terms would cost the requester's link all of them. The requester has a bounded number of bytes
// under way, which bounds every queue. It gives each block to its least busy channel, so a worker
// that shares its core with a busy rank just gets fewer.
class Chains {
 public:
  using TaskId = std::uint64_t;  // Never 0.

  struct Block {
    std::uint32_t size = 0;
    std::vector<Term> terms;  // In the order of the chain.
    // If set, the terms are differences from this layout's. Only a Gather can have any such terms.
    DecisionId base;
  };
  struct HolderOfP {
    NodeId node{};
    std::uint32_t set = 0;
  };
  struct Break {
    NodeId seat{};                     // Its host is evicted, or lacks its term.
    std::uint64_t done = 0;            // A new task may begin here.
    std::optional<std::uint64_t> gap;  // As in BrokenChain.
  };
  struct Task {
    DecisionId layout;
    bool is_encoding = false;  // Other tasks go first, since a process may be waiting for them.
    std::optional<HolderOfP> holder_of_p;  // If set, that node gathers the terms (see Gatherer).
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    // Workers call these two as well, inside the gate, and several may be in `on_sum` at once.
    std::function<Block(std::uint64_t offset)> block_at;
    // It may change `sum`. If it returns false, the task breaks.
    std::function<bool(std::uint64_t offset, const Block& block, std::span<std::byte> sum)> on_sum;
    // Called from `advance`, after the last `on_sum` has returned.
    std::function<void(std::optional<Break>)> on_end;
  };
  // Both may be called on any thread, and must not call back at once.
  struct Handlers {
    std::function<void(ChannelId channel, NodeId to, PeerMessage message)> send;
    std::function<void()> request_advance;
  };

  Chains(NodeId self, const View& view, const WorkerGate& gate, std::size_t worker_count,
         Handlers handlers)
      : self_(self),
        view_(view),
        gate_(gate),
        handlers_(std::move(handlers)),
        loads_(worker_count + 1) {}

  // These are for the server's thread, outside the gate.
  [[nodiscard]] TaskId start(Task task);
  void cancel(TaskId id);
  // Sends more chains, and ends tasks. Call it after any other call.
  void advance();
  void on_eviction(NodeId node);
  [[nodiscard]] Work work() const;

  // These are for any thread, inside the gate.
  void accept(const Chain& chain, std::span<std::byte> sum);
  void on_broken_chain(const BrokenChain& notice);

 private:
  struct Sent {
    Block block;
    ChannelId channel = 0;
    Instant time;
    std::uint64_t cost = 0;  // The most bytes that it brings to any one node.
  };
  struct Running {
    Task task;
    std::uint64_t next = 0;
    std::map<std::uint64_t, Sent> under_way;  // By offset.
    std::optional<NodeId> broken_at;
    std::optional<std::uint64_t> gap;
    std::uint64_t first_rejected = UINT64_MAX;  // The least offset that `on_sum` has refused.

    [[nodiscard]] std::uint64_t done() const {
      return std::min(first_rejected, under_way.empty() ? next : under_way.begin()->first);
    }
    [[nodiscard]] bool has_ended() const { return broken_at || done() >= task.end; }
  };

  // Takes an existing task out, once no worker is in its `on_sum`.
  [[nodiscard]] Running remove(TaskId id);
  // The rest need `mutex_`.
  void send_more();
  void send_more(TaskId id, Running& running);
  [[nodiscard]] ChannelId choose_channel(const Task& task) const;
  void release(const Sent& sent);
  void adjust_window(const Sent& answered);

  NodeId self_;
  const View& view_;
  const WorkerGate& gate_;
  Handlers handlers_;

  // Only the server's thread adds and removes tasks, so it can look one up without the mutex.
  mutable std::mutex mutex_;
  std::map<TaskId, Running> tasks_;
  TaskId last_id_ = 0;
  std::vector<std::uint64_t> loads_;  // The bytes under way on each channel.
  std::uint64_t bytes_under_way_ = 0;
  std::uint64_t window_ = 0;
};

}  // namespace tocsin::store
