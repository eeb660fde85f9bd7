// After every restore, the job's entries on a host's own disk are those that the checkpoint lists
// for the logical nodes that now run there. The undo sees to that for a node that has stayed on its
// disk. For all others, this compares the disk's ledger with the checkpoint:
//
//   The ledger has it   The checkpoint lists it
//   yes                 no                        It is removed
//   yes                 yes                       It is made anew
//   no                  yes                       It is made, unless something else has its name
//
// See journal/carried-files.md.
#pragma once

#include "snapshot/files/journal/ledger.hpp"
#include "snapshot/files/recording/carried_entry.hpp"
#include "snapshot/files/recording/owned_paths.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class Reconciler {
 public:
  Reconciler(Journals& journals, Ledger& ledger, const Exemptions& exemptions, JobId job)
      : journals_(journals), ledger_(ledger), exemptions_(exemptions), job_(job) {}

  // A restore takes these steps in order. A host without ranks leaves out `expect`, and so does a
  // rollback to the job's start.
  void on_new_plan(const Quiesce& plan);
  // Takes the inputs that will be made out of `records`. Returns the shards that `take` must get.
  std::vector<CarriedSize> expect(std::span<NodeRecord> records);
  // At a resume: what the nodes of other hosts have at the paths in this disk's ledger.
  void learn(std::vector<LocalEntries> entries) { restore_.of_other_nodes = std::move(entries); }
  void take(NodeId node, int shard);
  // The paths that `reconcile` may make.
  [[nodiscard]] const std::set<std::string>& arriving() const { return restore_.arriving; }
  // The files count as the version's, just as they are.
  void keep_all() { restore_.keeps_all = true; }
  // Returns the paths that the undo cannot take back, and must leave to `reconcile`.
  [[nodiscard]] std::set<std::string> before_undo(JobId saver);
  // If it throws, another host may do.
  void reconcile(std::vector<std::string>& warnings);
  // A spare has read none of an earlier run's records, so `reconcile` removes nothing there. Call
  // this once the job has gone on, which shows that no node needs what is left.
  void catch_up(std::vector<std::string>& warnings);
  // The same for a host that has joined a job which runs by that plan.
  void catch_up_with(const Quiesce& plan, std::vector<std::string>& warnings);

  // For a host that may get those nodes. Throws if `reconcile` would. Returns the paths that it
  // would make, and takes them out of the records' inputs.
  [[nodiscard]] std::set<std::string> check_arrival(std::span<NodeRecord> records,
                                                    const OwnedPaths& residents) const;

  // For each call that has yet to run. Throws if it would go on with a file that was on this disk
  // before the job, and has changes that no restore has taken back.
  void before(const change::Change& change);

 private:
  using Note = Ledger::Note;

  struct Restore {
    std::uint64_t version = 0;
    std::map<NodeId, NodeId> hosts;  // Of all logical nodes.
    std::map<NodeId, LocalEntries> residents;
    std::vector<LocalEntries> of_other_nodes;
    std::map<NodeId, Descriptor> shards;
    std::set<std::string> arriving;
    std::set<std::string> beyond_undo;
    bool resumes = false;
    bool keeps_all = false;
    bool is_put_off = false;
  };

  // What others have done at a path since the node of its note left this disk.
  struct Meddling {
    bool is_edited = false;
    std::optional<std::int64_t> born_ns;  // Of an entry that they have made.
  };

  enum class Fate : std::uint8_t {
    stays,      // The undo answers for the entry.
    not_ours,   // Its node runs under another tracer that has this disk.
    never_was,  // The undo has taken back all that the note is about.
    is_outdated,
  };

  // Whether the checkpoint was taken on this host's disk with that journal.
  [[nodiscard]] static bool is_of_this_disk(const LocalEntries& local, const std::string& journal);
  // Of all nodes whose records this host has.
  [[nodiscard]] std::vector<const LocalEntries*> all_entries() const;
  [[nodiscard]] bool is_wiped(const Journal& journal, std::span<const Note> notes) const;
  void look_for_meddling(std::span<const Note> notes);
  [[nodiscard]] bool is_made_by_others(const std::string& path, const Status& status) const;
  [[nodiscard]] Fate fate_of(const Note& note) const;
  [[nodiscard]] bool is_only_copy(const Note& note) const;
  // The entries that `is_due` chooses, and the folders above them, in order.
  [[nodiscard]] std::vector<const CarriedEntry*> select(
      const LocalEntries& local, const std::function<bool(const CarriedEntry&)>& is_due) const;
  // Returns the paths of the outdated entries. `staying` has those that a resident still needs.
  std::set<std::string> remove_outdated(std::set<std::string>& staying,
                                        std::vector<std::string>& warnings);
  void remove(Note note, std::vector<std::string>& warnings);
  void check_names_are_apart() const;
  // Returns whether it has made the entry, and not found it.
  bool place(const CarriedEntry& entry, NodeId node, bool is_own_already);

  Journals& journals_;
  Ledger& ledger_;
  const Exemptions& exemptions_;
  JobId job_;
  Restore restore_;
  std::set<std::string> spoiled_;  // See `before`.
  std::map<std::string, Meddling> meddling_;
  std::set<std::string> looked_at_;  // Before the undo that is under way.
  std::int64_t undone_ns_ = 0;       // When the last one ended.
};

}  // namespace tocsin::snapshot::files
