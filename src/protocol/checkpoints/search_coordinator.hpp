#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

// The root's decisions in a search of the disks, which brings the newest version there into memory.
//
// Every node lists its folder. The root then takes the flushes from the newest down, and has each
// seat read by one node that can see its file. So nobody needs to know whether the file system is
// shared. If shards are missing after that, the nodes read their parity too, and heirs rebuild
// them. The version may start a branch (history.hpp).
class SearchCoordinator {
 public:
  void step(RootStep& step);

 private:
  enum class Outcome : std::uint8_t { pending, loaded, failed };

  // What the root has tried, in one search and one view.
  struct Attempts {
    std::pair<Stamp, std::uint32_t> search_and_view;
    DecisionId order;
    std::map<Flush, std::set<NodeId>> failed;  // With the nodes that took part.
    std::optional<std::uint32_t> lost_shards;  // Of the first flush that failed.
    std::string failure;
    Instant record_deadline = Instant::max();
  };

  // Returns false while it waits for a node.
  [[nodiscard]] bool choose(RootStep& step, const History& history, SearchResult& result,
                            FoundFlush& source);
  [[nodiscard]] bool awaits_record(RootStep& step);
  [[nodiscard]] Outcome load(RootStep& step, const Flush& flush);
  void order(RootStep& step, const Flush& flush, bool with_parity, std::vector<HostedSeat> seats);

  Attempts attempts_;
};

// Has the nodes write the history to their disks, once all have accepted it.
void record_history(RootStep& step);

}  // namespace tocsin::checkpoints
