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
  OwnViews(Journals& journals, const Residents& residents, const Exemptions& exemptions,
           Ledger& ledger, OwnedPaths& owned, StagedEntries& staged, StagedView::Handlers handlers)
      : residents_(residents),
        exemptions_(exemptions),
        ledger_(ledger),
        owned_(owned),
        staged_(staged),
        staged_view_(journals, residents, exemptions, ledger, owned, staged, std::move(handlers)) {}

  // Before the ranks of these nodes run. Returns whether any could see what it would not have. If
  // so, all look-ups must stop for the tracer.
  [[nodiscard]] bool begin(std::span<const NodeRecord> records, bool has_cleaned_files);

  // These three are for a call of `node` that has yet to run. They throw Error if it must not.
  [[nodiscard]] LookupAnswer answer(const Lookup& lookup, NodeId node);
  // True for a call that has now succeeded in the node's view, and must not run.
  [[nodiscard]] bool stands_in_for(const change::Change& change, NodeId node, pid_t thread,
                                   const StagedView::Perform& perform);
  void before(const change::Change& change, NodeId node) { staged_view_.before(change, node); }

  [[nodiscard]] bool is_hidden(const std::string& path, NodeId node) const;
  // Also true if the node has another entry of that name, which listings then add.
  [[nodiscard]] bool is_unlisted(const std::string& path, NodeId node) const;
  [[nodiscard]] std::vector<std::string> visible_names(const std::string& folder,
                                                       NodeId node) const;
  // Whether `path` is a folder that has to stay for a stranger.
  [[nodiscard]] bool is_shared_folder(const std::string& path, NodeId node) const;
  // These two are true if that is now done in the node's view, though the folder stays as it is.
  [[nodiscard]] bool makes_folder(const std::string& path, NodeId node);
  [[nodiscard]] bool removes_folder(const std::string& path, NodeId node);
  void share_folder(const std::string& path, NodeId node);
  // At a cut, before the owned paths are saved.
  void adopt_staged_folders(NodeId node);
  // The node has moved what it sees in one folder to another, and is about to remove the first.
  void on_contents_moved(const std::string& from, const std::string& to, NodeId node);
  // At a cut, and at the job's end. Throws Error if a node has been misled.
  void check();

 private:
  [[nodiscard]] LookupAnswer answer(const Lookup& lookup, NodeId node, int links_left);
  [[nodiscard]] LookupAnswer answer_behind(const StagedEntry& link, Lookup lookup, NodeId node,
                                           int links_left);
  // `program` is the real path that the call leads to.
  [[nodiscard]] LookupAnswer answer_execution(Lookup lookup, const std::string& program,
                                              NodeId node, int links_left);
  // For an entry that is here. Empty if its own status will do.
  [[nodiscard]] std::optional<Status> shown_status(const std::string& path, NodeId node) const;
  // Whether `other` is a stranger to `node`, and has that folder too.
  [[nodiscard]] bool counts_on_folder(const std::string& path, NodeId node, NodeId other) const;
  [[nodiscard]] bool is_denied(const std::string& path, NodeId node) const;
  void require_visible(const std::string& path, NodeId node) const;

  const Residents& residents_;
  const Exemptions& exemptions_;
  Ledger& ledger_;
  OwnedPaths& owned_;
  StagedEntries& staged_;
  StagedView staged_view_;
  bool is_needed_ = false;
  std::set<std::string> denied_;  // A look-up of each has been failed.
};

// The absolute path after a script's #!, which the kernel opens with no call. Otherwise empty.
[[nodiscard]] std::string interpreter_of(const std::string& path);

}  // namespace tocsin::snapshot::files
