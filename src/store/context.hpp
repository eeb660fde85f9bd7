#pragma once

#include "base/event_loop.hpp"
#include "protocol/checkpoints/commit.hpp"
#include "store/buffer_pool.hpp"
#include "store/chains.hpp"
#include "store/interfaces.hpp"

namespace tocsin::store {

// What the parts of a checkpoint server share. They all run on its thread.
struct ServerContext {
  NodeId self;
  EventLoop& loop;
  AgentInterface& agent;
  const View& view;
  CommitProtocol& commit;
  const BufferPool& buffers;
  Holdings& holdings;
  Chains& chains;
  Sender send;
  // Has the server step its protocol again, after a change that no message or request caused.
  std::function<void()> note_change;

  [[nodiscard]] const Watermarks& watermarks() const { return commit.watermarks(); }
  void log_bad_copy(const Version& version, std::string cause) const {
    agent.log(checkpoint_event(version, "bad_copy", std::move(cause)));
  }
};

}  // namespace tocsin::store
