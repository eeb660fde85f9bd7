#pragma once

#include "snapshot/files/recording/own_views.hpp"

namespace tocsin::snapshot::files {

// One node's rename from or onto a folder that a stranger has too (own_views.hpp).
//
// The folder has to stay where the stranger knows it, who may be working in it. So `mv s done`
// becomes `mkdir done`, a rename of each entry that the node sees in `s`, and its own `rmdir s`.
class SharedRename {
 public:
  SharedRename(OwnViews& views, const Residents& residents, NodeId node,
               OwnedPaths::ListHeld list_held, StagedView::Perform perform)
      : views_(views),
        residents_(residents),
        node_(node),
        list_held_(std::move(list_held)),
        perform_(std::move(perform)) {}

  // True if the rename is of that kind, and is now done. Throws LookupError if it would have
  // failed, and Error if it cannot be done for this node alone.
  [[nodiscard]] bool stands_in_for(const change::Rename& rename);

 private:
  void check(const change::Rename& rename) const;
  [[nodiscard]] bool is_held(const std::string& folder, bool by_stranger) const;
  void move_apart(const std::string& from, const std::string& to);
  void move_whole(const std::string& from, const std::string& to);
  void make_folder_like(const std::string& model, const std::string& path);
  void remove_folder(const std::string& path);

  OwnViews& views_;
  const Residents& residents_;
  NodeId node_;
  OwnedPaths::ListHeld list_held_;
  StagedView::Perform perform_;
};

}  // namespace tocsin::snapshot::files
