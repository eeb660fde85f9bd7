#pragma once

#include <fmt/format.h>

#include "base/event_loop.hpp"
#include "protocol/checkpoints/commit.hpp"
#include "store/interfaces.hpp"
#include "store/memory/buffer_pool.hpp"
#include "store/streams/workers.hpp"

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
  Workers& workers;
  Sender send;
  std::function<void(Shard shard)> take_in;  // See Intake::add.
  // Has the server step its protocol again, after a change that no message or request caused.
  std::function<void()> note_change;

  [[nodiscard]] const Watermarks& watermarks() const { return commit.watermarks(); }
  // Has a worker compare a shard with its checksum, unless it is small. `done` is never called at
  // once.
  void verify(const Shard& shard, std::function<void(bool is_intact)> done) const {
    if (shard.info.size <= block_size)
      return loop.post(std::bind_front(std::move(done), shard.is_intact()));
    const auto is_intact = std::make_shared<bool>();
    workers.run([shard, is_intact] { *is_intact = shard.is_intact(); },
                [done = std::move(done), is_intact] { done(*is_intact); });
  }
  // See Watermarks::lost_shard.
  void report_lost(const ShardKey& key, const std::string& cause) const {
    const std::string text = fmt::format("node {} has lost its shard {} of checkpoint {}: {}",
                                         index_of(self), key.number, key.version.label, cause);
    log_bad_copy(key.version, text);
    commit.merge({.lost_shard = {{key.version}, text}});
    note_change();
  }
  void log_bad_copy(const Version& version, std::string cause) const {
    agent.log(checkpoint_event(version, "bad_copy", std::move(cause)));
  }
};

}  // namespace tocsin::store
