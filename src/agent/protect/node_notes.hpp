// A checkpoint's notes on the files of one logical node. They grow with the number of files, so
// each node's are a shard of their own, and no vote carries them.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "agent/protect/image_store.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::agent {

struct NodeNotes {
  static constexpr std::uint32_t current_format = 7;

  std::uint32_t format = current_format;
  JobId job{};
  snapshot::files::NodeRecord record;
  // The fields below describe the host that ran the node, so its nodes all have the same values.
  NodeId host{};
  std::vector<Bytes> states;            // See snapshot/files/recording/output_pages.hpp.
  Bytes manifest;                       // See snapshot/files/recording/outputs.hpp.
  std::vector<std::string> held_paths;  // Only of a host that is about to leave.

  static auto fields(auto& self) {
    return std::tie(self.format, self.job, self.record, self.host, self.states, self.manifest,
                    self.held_paths);
  }
};

// Fetches a small shard and checks its checksum. A damaged copy is fetched once more. The handler
// is called later, unless `caller` is gone, and its error is empty on success.
void fetch_checked(ImageStore& store, const store::ShardKey& key, const Lifetime& caller,
                   std::function<void(ByteView, const std::string& error)> done);

// Fetches these shards of `version` one after another, so that few descriptors are open at once.
void fetch_notes(ImageStore& store, const store::Version& version,
                 std::vector<std::uint32_t> shards, const Lifetime& caller,
                 std::function<void(std::vector<NodeNotes>, const std::string& error)> done);

}  // namespace tocsin::agent
