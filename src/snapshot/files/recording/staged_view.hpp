#pragma once

#include "snapshot/files/recording/lookup.hpp"
#include "snapshot/files/recording/staged_entries.hpp"

namespace tocsin::snapshot::files {

// Shows a moved node what was staged on its first host, in place of what this host has. Each call
// gets the answer that it would have got there, or ends the job at once.
//
//   There     Here                  The node
//   an entry  one like it           uses that. inputs.hpp has to prove its bytes
//   an entry  none, or another      has it *missing*, see below
//   nothing   a *leftover*          does not see it. If it takes the name, the leftover is kept
//   unknown   anything              ends the job, unless it looks for software
//
// A missing folder, link, pipe or small file is made again when the node first names it. Any other
// can be listed, measured, replaced, removed and given a mode. It can be written to, and then has a
// hole for its old bytes. To need those ends the job.
//
// Software is too large to be proved, so it passes unless the survey shows a difference. See
// journal/own-views.md.
class StagedView {
 public:
  // Records `change` as the node's, and then makes it by `call`, which returns as a system call.
  using Perform =
      std::function<void(const change::Change& change, const std::function<int()>& call)>;
  struct Handlers {
    // Whether the node has read a file at or under that path.
    std::function<bool(const std::string& path, NodeId node)> has_read_in;
    std::function<void(const Kept&)> on_kept;
  };

  StagedView(Journals& journals, const Residents& residents, const Exemptions& exemptions,
             Ledger& ledger, OwnedPaths& owned, StagedEntries& staged, Handlers handlers)
      : journals_(journals),
        residents_(residents),
        exemptions_(exemptions),
        ledger_(ledger),
        owned_(owned),
        staged_(staged),
        handlers_(std::move(handlers)) {}

  void begin(std::span<const NodeRecord> records);

  // Whether `path` has something that the node's first host did not have, or that it has removed.
  [[nodiscard]] bool is_hidden(const std::string& path, NodeId node) const;
  [[nodiscard]] const StagedEntry* find_missing(const std::string& path, NodeId node) const;
  // For a file like the first host's: its status, with that one's mode and time if they differ.
  [[nodiscard]] std::optional<Status> status_of_twin(const std::string& path, NodeId node) const;
  // For a folder in which missing entries have been made: its status, without the traces of that.
  [[nodiscard]] std::optional<Status> status_of_refilled(const std::string& path) const;
  // Throws Error if `path` is a program, a library or a module, and the first host had another.
  void require_same_software(const std::string& path, NodeId node);
  // Throws Error if the node's file has a hole in place of its old bytes.
  void require_whole(const std::string& path, NodeId node) const;
  // Throws Error unless all of the names in `folder` are known.
  [[nodiscard]] std::vector<AddedEntry> missing_in(const std::string& folder, NodeId node) const;
  // Throws Error if nothing tells whether the first host had `path`.
  void require_known(const std::string& path, NodeId node) const;
  // Whether the missing entry is now here.
  [[nodiscard]] bool make_again(const StagedEntry& missing, NodeId node);
  // For a look-up that ends at an entry which stays missing. Throws Error if it cannot be answered.
  [[nodiscard]] static LookupAnswer answer(const Lookup& lookup, const StagedEntry& missing);

  // For each call, even one that the tracer then fails. True if it has now succeeded on a missing
  // file, and must not run. Throws LookupError if it has failed, and Error if it must not run.
  [[nodiscard]] bool stands_in_for(const change::Change& change, NodeId node, pid_t thread,
                                   const Perform& perform);
  // For each call that is about to run.
  void before(const change::Change& change, NodeId node);
  // The node has given what it sees at `from` another name.
  void on_moved(const std::string& from, const std::string& to, NodeId node);
  // The node no longer has that folder, which stays for others.
  void on_folder_left(const std::string& path, NodeId node);
  // Throws Error if a thread has a file open whose bytes are missing.
  void check() const;

 private:
  // HDF5 opens a file for reading and writing before it replaces that.
  struct Probe {
    StagedEntry missing;
    int watch = -1;  // In `reads_`. It goes when anybody reads the file.
  };
  struct Refilled {
    Status before;
    Status after;
  };

  [[nodiscard]] bool is_compared(const StagedEntry& entry, NodeId node) const;
  [[nodiscard]] const StagedEntry* find_twinned(const std::string& path, NodeId node) const;
  [[nodiscard]] const StagedEntry* find_unproved(const std::string& path, NodeId node) const;
  [[nodiscard]] bool is_taken_on_trust(const std::string& path, NodeId node) const;
  [[nodiscard]] bool has_same_python(const std::string& path, NodeId node) const;
  [[nodiscard]] bool lacks_locally(const std::string& path) const;
  [[nodiscard]] bool is_back(const StagedEntry& entry, NodeId node) const;
  void remove_again(NodeId node, const Perform& perform);
  void make_way(const std::string& path, NodeId node, const Perform& perform);
  void keep_and_remove(const std::string& path, const Perform& perform);
  void take_over_twin(const change::Change& change, NodeId node, const Perform& perform);
  void begin_probe(const StagedEntry& missing, pid_t thread);
  void end_probe(const change::Change& change, pid_t thread);
  void before_open(const change::Open& open, NodeId node, pid_t thread, const Perform& perform);
  [[nodiscard]] bool removes_missing(const change::Remove& removal, NodeId node);
  void before_rename(const change::Rename& rename, NodeId node, const Perform& perform);
  void require_present(const std::string& path, NodeId node) const;
  void on_replaced(const std::string& path, NodeId node);
  void on_removed(const std::string& path, NodeId node, bool may_be_needed);

  Journals& journals_;
  const Residents& residents_;
  const Exemptions& exemptions_;
  Ledger& ledger_;
  OwnedPaths& owned_;
  StagedEntries& staged_;
  Handlers handlers_;
  std::set<NodeId> just_restored_;  // They have yet to open or change anything.
  std::map<pid_t, Probe> probes_;   // By thread.
  Descriptor reads_;                // An inotify instance, from the first probe on.
  std::map<std::string, Refilled> refilled_;
  // These two spare repeated comparisons. The first has each file's ctime.
  std::map<std::pair<std::string, NodeId>, std::int64_t> same_software_;
  mutable std::map<std::pair<std::string, NodeId>, bool> is_same_python_;
};

// Throws the Error that says that the node needs an entry which it cannot be given.
[[noreturn]] void refuse_missing(const StagedEntry& entry);
[[nodiscard]] bool needs_only_status(const Lookup& lookup);
// Whether `path` leads to a program or a library, or into Python's folders.
[[nodiscard]] bool is_code_or_module(const std::string& path);
// Whether the user has the `wanted` rights to an entry, which are as for access(2).
[[nodiscard]] bool is_allowed(const Attributes& entry, int wanted);

}  // namespace tocsin::snapshot::files
