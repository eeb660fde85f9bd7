#pragma once

#include <string>

#include "sim/checkpoints/model_store.hpp"

namespace tocsin::sim {

// Checks promises 12 and 24 from outside, by what the model stores really hold. Its calls throw
// Violation.
class PromiseChecker {
 public:
  explicit PromiseChecker(const StoreWorld& world) : world_(world) {}

  // Call it after every event. The newest version that any node may have told its program of, or a
  // newer committed one, must outlive the loss of as many more nodes as the promise has left.
  void check(Random& random);
  // Whether the promise covers the loss of one more node.
  [[nodiscard]] bool may_lose_another() const { return losses_left() > 0; }
  // The nodes of one named rack, if the promise covers their loss now, and otherwise none.
  [[nodiscard]] std::set<NodeId> draw_losable_rack(Random& random) const;
  // The job is then as safe as one without that node, until a newer version has used it again.
  void on_notice(NodeId node, std::int64_t label) { given_notice_[node] = label; }

  // `version` is what some node was told to restore.
  void check_restorable(const Version& version) const;
  // Once all is quiet, every node must have dropped all but the confirmed version.
  void check_nothing_is_left_over() const;

  [[nodiscard]] const Version& confirmed_in_memory() const { return in_memory_.version; }
  [[nodiscard]] const Version& confirmed_on_disk() const { return on_disk_; }
  void require(bool condition, const std::string& promise) const;

 private:
  [[nodiscard]] std::size_t losses_left() const;
  [[nodiscard]] bool can_restore(const Version& version, const std::set<NodeId>& also_lost) const;

  const StoreWorld& world_;
  std::map<DecisionId, Layout> committed_;  // By any root, even one that was lost.
  DecisionId in_memory_;
  Version on_disk_;
  std::map<NodeId, std::int64_t> given_notice_;  // With the newest label at that time.
  std::map<DecisionId, ParitySets> sets_;
};

}  // namespace tocsin::sim
