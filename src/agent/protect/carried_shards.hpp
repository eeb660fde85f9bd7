// Each logical node has a shard for the files that it has written on its host's own disk
// (snapshot/files/recording/carried_files.hpp). The tracer fills and reads it, so its bytes never
// pass through the agent, and only a host that takes the node over fetches it.
#pragma once

#include <functional>
#include <map>

#include "agent/protect/roster.hpp"
#include "agent/protect/services.hpp"

namespace tocsin::agent {

// This host's carried shards of one checkpoint, while that is taken or restored. Each step calls
// its handler once.
class CarriedShards {
 public:
  using AnswerHandler = std::function<void(const snapshot::files::Answer&)>;

  explicit CarriedShards(const ProtectServices& services) : services_(services) {}

  // Makes the cut, and fills the shards. Nothing is carried if the store has no room, or if the
  // CarryLimit forbids it. `image_bytes` is the size of this host's images.
  void cut(const snapshot::files::Cut& cut, std::uint64_t image_bytes, AnswerHandler done);
  [[nodiscard]] bool has(NodeId node) const { return filled_.contains(node); }
  void publish(NodeId node, const store::ShardKey& key, ImageStore::Handler done);

  // Fetches the shards that the tracer `needs` for a restore, and hands them over.
  void fetch(std::vector<snapshot::files::CarriedSize> needs, const store::Version& version,
             const Roster& roster, const ImageStore::Handler& done, bool recheck = false);

 private:
  struct Filled {
    ImageStore::Buffer buffer;
    std::uint64_t size = 0;
  };

  void fill_next();
  void cancel();

  ProtectServices services_;
  snapshot::files::Answer answer_;  // To the cut.
  AnswerHandler done_;
  std::map<NodeId, Filled> filled_;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
