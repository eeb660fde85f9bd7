#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "store/context.hpp"

namespace tocsin::store {

// Takes published shards into the holdings. Workers hash and compress the large ones, side by side.
class Intake {
 public:
  explicit Intake(const ServerContext& context) : context_(context) {}

  // `shard` has no checksums yet, unless it is kept from an older version.
  void add(Shard shard);
  // Calls `action` once the holdings have all shards that were added so far, in the order of these
  // calls. A request that follows a Publish must see its shard.
  void when_done(std::function<void()> action);

 private:
  void finish(Shard shard);

  const ServerContext& context_;
  std::size_t unfinished_ = 0;
  // These wait for the rest, since each change to the holdings costs a report to the root.
  std::vector<Shard> hashed_;
  std::deque<std::function<void()>> waiting_;
};

}  // namespace tocsin::store
