#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>

#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/held_file.hpp"
#include "snapshot/files/recording/residents.hpp"

namespace tocsin::snapshot::files {

// Which logical node owns each entry that the job has changed on this host's own disks.
//
// Say that the ranks of hosts A and B each keep a scratch file /tmp/block, and that B's ranks move
// to A. The two files are now one. The node that changes it first owns it until it removes it, and
// any use by the other ends the job. Nodes that began on one disk share their files as they always
// did. Any nodes may share a folder, and local_links.hpp guards the symbolic links.
class OwnedPaths {
 public:
  using ListHeld = std::function<std::vector<HeldFile>()>;

  // `left_by_steps` are the files that the skip of an earlier step puts back (step_files.hpp).
  OwnedPaths(const Residents& residents, const Exemptions& exemptions, ListHeld list_held,
             std::set<std::string> left_by_steps)
      : residents_(residents),
        exemptions_(exemptions),
        list_held_(std::move(list_held)),
        left_by_steps_(std::move(left_by_steps)) {}

  // For each call of `node` that has yet to run. Throws Error if it must not.
  void before(const change::Change& change, NodeId node);
  // That call is about to change whatever is at `path`. Throws Error if it must not.
  void on_change(const std::string& path, NodeId node);
  // Throws Error if `node` would meet a stranger's file there, or miss one that a stranger has
  // removed.
  void check_use(const std::string& path, NodeId node, bool may_create) const;
  // These two are for a folder that stays as it is.
  void share(const std::string& path, NodeId node) { add_owner(path, {node}); }
  void give_up(const std::string& path, NodeId node);
  // Whether `node`, or another that began on its disk, owns `path`.
  [[nodiscard]] bool belongs_to(const std::string& path, NodeId node) const;
  [[nodiscard]] bool has_any_at_or_under(const std::string& path, NodeId node) const;
  // Whether a node that began on another disk does.
  [[nodiscard]] bool belongs_to_stranger(const std::string& path, NodeId node) const;
  [[nodiscard]] bool has_owner(const std::string& path) const { return owners_.contains(path); }

  // At a cut: forgets the files that their owners have made and removed.
  void prune();
  // Forgets the regular files that `is_common` picks, which no node can be parted from. Each node
  // keeps one, which shows that it has files on that disk (carried_files.hpp).
  void forget_files(const std::function<bool(const std::string&)>& is_common);
  void save(NodeRecord& record) const;
  // Replaces all that is known. Paths that were on another host's disk are left out. Throws Error
  // if a node has a file open that another owns.
  void restore(std::span<const NodeRecord> records);

 private:
  struct Owner {
    NodeId node{};
    bool was_there = false;     // See OwnedPath.
    bool is_displaced = false;  // Its folder or link has since been changed by another node.
  };

  void check_not_held(const std::string& path, NodeId node) const;
  void before_rename(const change::Rename& rename, NodeId node);
  void add_owner(const std::string& path, Owner owner);

  const Residents& residents_;
  const Exemptions& exemptions_;
  ListHeld list_held_;
  std::set<std::string> left_by_steps_;
  std::multimap<std::string, Owner> owners_;
};

// Throws the Error that says that two nodes need one path for two different entries.
[[noreturn]] void refuse_contested(const std::string& path);

}  // namespace tocsin::snapshot::files
