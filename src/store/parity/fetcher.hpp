#pragma once

#include <map>
#include <string>

#include "store/parity/transfer.hpp"

namespace tocsin::store {

// Brings shards to this node: those that a process asks for, and those of which the root has made
// this node the heir. There is one transfer for each shard, however many want it.
class Fetcher {
 public:
  explicit Fetcher(const ServerContext& context) : context_(context) {}

  // Does nothing if the shard is here or on its way. `holders` adds to those that can be computed.
  void fetch(const ShardKey& key, std::vector<NodeId> holders = {});
  [[nodiscard]] bool is_fetching(const ShardKey& key) const { return transfers_.contains(key); }
  // For a shard that is neither here nor on its way.
  [[nodiscard]] std::string failure_of(const ShardKey& key) const;
  // When this node last had no room for the shard, if that is why it is missing.
  [[nodiscard]] std::optional<Instant> refusal_of(const ShardKey& key) const;
  // The shards of that version which this node has tried in vain to rebuild.
  [[nodiscard]] ShardRanges lost_shards(const Version& version) const;
  // The root's adoption, if this node could not do its part.
  [[nodiscard]] DecisionId failed_adoption() const { return failed_adoption_; }

  // Call it after any change to the watermarks or the holdings.
  void advance();
  void on_description(NodeId from, const Description& answer);
  void on_eviction(NodeId node);

 private:
  struct Failure {
    Transfer::Outcome outcome = Transfer::Outcome::lost;
    std::string reason;
    Instant time = Clock::now();
  };

  void start(const ShardKey& key, const std::vector<NodeId>& holders, const LoadedLayout& source);
  void adopt(const Adoption& adoption);

  const ServerContext& context_;
  std::map<ShardKey, Transfer> transfers_;
  std::map<ShardKey, Failure> failures_;
  std::uint64_t last_id_ = 0;
  DecisionId adoption_;
  DecisionId failed_adoption_;
  Version oldest_;
};

}  // namespace tocsin::store
