#pragma once

#include "snapshot/files/recording/staged_view.hpp"

namespace tocsin::snapshot::files {

// Shows each logical node a host's own disk as it would have been without a move. A *stranger* is a
// node on this host that began on another disk.
//
//   The entry                                 In a listing   For `stat`   Changing it
//   A stranger has made it                    hidden         hidden       see owned_paths.hpp
//   The same, and it is a folder              hidden         hidden       each has it by itself
//
// staged_view.hpp has what was staged otherwise than on the node's first host.
class OwnViews {
 public:
  OwnViews(const Residents& residents, const Exemptions& exemptions, Ledger& ledger,
           OwnedPaths& owned, StagedEntries& staged)
      : residents_(residents),
        exemptions_(exemptions),
        ledger_(ledger),
        owned_(owned),
        staged_(staged),
        staged_view_(residents, exemptions, ledger, owned, staged) {}

  // Before the ranks of these nodes run. Returns whether any could see what it would not have. If
  // so, all look-ups must stop for the tracer.
  [[nodiscard]] bool begin(std::span<const NodeRecord> records);

  // These three are for a call of `node` that has yet to run. They throw Error if it must not.
  [[nodiscard]] LookupAnswer answer(const Lookup& lookup, NodeId node);
  // True for a call that has now succeeded in the node's view, and must not run.
  [[nodiscard]] bool stands_in_for(const change::Change& change, NodeId node);
  void before(const change::Change& change, NodeId node);

  [[nodiscard]] bool is_hidden(const std::string& path, NodeId node) const;
  [[nodiscard]] std::vector<std::string> visible_names(const std::string& folder,
                                                       NodeId node) const;
  // Whether `path` is a folder that has to stay for a stranger.
  [[nodiscard]] bool is_shared_folder(const std::string& path, NodeId node) const;
  [[nodiscard]] std::optional<StagedEntry> find_written(const change::Open& open,
                                                        NodeId node) const {
    return is_needed_ ? staged_view_.find_written(open, node) : std::nullopt;
  }
  void share_folder(const std::string& path, NodeId node);
  // Throws Error if a look has misled a node.
  void check();

 private:
  void require_visible(const std::string& path, NodeId node) const;
  [[nodiscard]] bool makes_folder(const std::string& path, NodeId node);
  [[nodiscard]] bool removes_folder(const std::string& path, NodeId node);

  const Residents& residents_;
  const Exemptions& exemptions_;
  Ledger& ledger_;
  OwnedPaths& owned_;
  StagedEntries& staged_;
  StagedView staged_view_;
  bool is_needed_ = false;
  std::set<std::string> denied_;  // A look-up of each has been failed.
};

}  // namespace tocsin::snapshot::files
