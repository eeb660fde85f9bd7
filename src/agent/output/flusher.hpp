#pragma once

#include <deque>
#include <functional>
#include <set>

#include "agent/context.hpp"
#include "agent/output/flush.hpp"

namespace tocsin::agent {

// The agent's end of a FlushSocket. It never blocks.
//
// A launcher that does not answer must not stop checkpoints. A node that goes on without an answer
// tells the others, so that the launcher learns of the gap even if that node is then lost.
class OutputFlusher {
 public:
  using Handler = std::function<void(const FlushReply&)>;

  // Without a socket, the children write to their streams themselves.
  OutputFlusher(const AgentContext& context, FlushSocket socket);

  // May call `done` before it returns.
  void flush(FlushRequest request, Handler done);
  void on_announced(const protocol::Announcement& announcement);
  // Whether a checkpoint already stands on output of this node that may not have arrived.
  [[nodiscard]] bool has_own_gap() const { return is_unconfirmed_; }
  [[nodiscard]] std::vector<NodeId> unconfirmed() const {
    return {unconfirmed_.begin(), unconfirmed_.end()};
  }

 private:
  void read();

  const AgentContext& context_;
  FlushSocket socket_;
  IoWatcher watch_;
  std::deque<std::pair<FlushRequest, Handler>> waiting_;  // Only the first has been sent.
  std::set<NodeId> unconfirmed_;
  bool is_unconfirmed_ = false;  // As this node last announced it.
  std::uint64_t version_ = 0;
};

}  // namespace tocsin::agent
