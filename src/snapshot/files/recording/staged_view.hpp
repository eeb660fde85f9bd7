#pragma once

#include "snapshot/files/journal/ledger.hpp"
#include "snapshot/files/recording/lookup.hpp"
#include "snapshot/files/recording/owned_paths.hpp"
#include "snapshot/files/recording/staged_entries.hpp"

namespace tocsin::snapshot::files {

// Keeps a moved node from being misled by what was staged otherwise than on its first host.
//
// Nothing tells which names a listing is after, so it shows the files that are *missing*: staged
// there with data, and not here. Missing folders and links are made again. The process that has
// listed a missing file may measure and remove it. A node may set its mode and owner. It may write
// to it, and the file then has a hole for its old bytes. To read either ends the job.
//
// Any other use of a file that differs is *misleading*. Programs often look at a file only in
// order to replace it, so that ends the job only if the node has not replaced or removed the file
// by the next checkpoint, or by its end. See journal/own-views.md.
class StagedView {
 public:
  StagedView(const Residents& residents, const Exemptions& exemptions, Ledger& ledger,
             OwnedPaths& owned, StagedEntries& staged)
      : residents_(residents),
        exemptions_(exemptions),
        ledger_(ledger),
        owned_(owned),
        staged_(staged) {}

  void begin();

  // Returns the missing files of `folder`, which `thread` is about to list.
  [[nodiscard]] std::vector<std::string> on_listing(const std::string& folder, NodeId node,
                                                    pid_t thread);
  // For a look-up that goes through `path`, and for one that ends there.
  void on_passing(const std::string& path, NodeId node);
  [[nodiscard]] LookupAnswer on_look(const Lookup& lookup, const std::string& path, NodeId node);
  // True if the removal has now succeeded on a missing file, and must not run.
  [[nodiscard]] bool removes_missing(const std::string& path, NodeId node);
  // The missing file that the open would make, if it can only write to that.
  [[nodiscard]] std::optional<StagedEntry> find_written(const change::Open& open,
                                                        NodeId node) const;
  // Throws Error if the open would miss staged bytes.
  void check_open(const change::Open& open, NodeId node);
  // For each call, even one that the tracer then fails. True if it has now succeeded on a missing
  // file, and must not run. Throws Error if it needs such a file itself, as a rename does.
  [[nodiscard]] bool stands_in_for(const change::Change& change, NodeId node);
  // For each call that is about to run.
  void before(const change::Change& change, NodeId node);
  void on_replaced(const std::string& path, NodeId node);
  // Throws Error if a look has misled a node.
  void check();

 private:
  [[nodiscard]] bool is_compared(const std::string& path, NodeId node) const;
  [[nodiscard]] bool misleads(const std::string& path, NodeId node) const;
  [[nodiscard]] const StagedEntry* find_missing(const std::string& path, NodeId node) const;
  void make_again(const StagedEntry& entry, NodeId node);
  // Whether its process, or one that it descends from, has listed `folder`.
  [[nodiscard]] bool has_listed(pid_t thread, const std::string& folder) const;
  void require_present(const std::string& path, NodeId node) const;
  void before_rename(const change::Rename& rename, NodeId node);

  const Residents& residents_;
  const Exemptions& exemptions_;
  Ledger& ledger_;
  OwnedPaths& owned_;
  StagedEntries& staged_;
  std::map<std::string, std::set<pid_t>> listers_;  // Of the folders with staged entries.
  std::set<std::string> misleading_;
  std::set<std::string> made_again_;
};

// The inode number that listings and `stat` show for a missing file.
[[nodiscard]] std::uint64_t inode_of_missing(const std::string& path);

}  // namespace tocsin::snapshot::files
