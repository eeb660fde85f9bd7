#pragma once

#include <optional>
#include <string>

#include "base/ids.hpp"

namespace tocsin::sim {

class Cluster;

struct UnfinishedWork {
  NodeId node{};
  std::string what;
};

// Something that the promises say must still happen, provided that no further fault does: a node to
// evict or to fence, a revoke or a death to spread, an agreement to end, a message to deliver.
[[nodiscard]] std::optional<UnfinishedWork> find_unfinished_work(const Cluster& cluster);

}  // namespace tocsin::sim
