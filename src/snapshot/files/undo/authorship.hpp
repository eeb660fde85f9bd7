// Whose are the bytes that undoing a history would destroy? For each of them there are three
// answers:
//
//   The job's         A piece of one of its writes has that hash (journal/pieces.hpp). Or the undo
//                     leaves the byte as it is, or it is a zero beyond the file's old size.
//   Somebody else's   Not the job's, though every change by the job to that file is on record.
//   Unknown           Not the job's by the records, but those may be incomplete: the job has had
//                     the file mapped, a node was lost in a write or with its cache, writes have
//                     raced, or an earlier undo was interrupted in the file.
//
// Times never make a byte the job's. They can only turn "somebody else's" into "unknown". And
// if they show somebody else's change, or could hide one, a byte that the job had already written
// over is unknown too.
#pragma once

#include "snapshot/files/extents.hpp"
#include "snapshot/files/undo/lineage.hpp"

namespace tocsin::snapshot::files {

// Whether an interrupted undo of `history` has changed the contents of that file.
[[nodiscard]] bool is_being_restored(const History& history, const Status& status);

// Members throw Error.
class Authorship {
 public:
  using File = Lineage::File;

  struct Verdict {
    Extents at_risk;          // What the undo overwrites or cuts off.
    Extents unproven;         // The part of that which is not known to be the job's.
    bool is_foreign = false;  // Some of that is certainly somebody else's.
  };

  // Reads the history's write logs. Both arguments have to outlive this object.
  Authorship(const History& history, const Lineage& lineage);

  [[nodiscard]] const std::deque<File>& files() const { return lineage_.files(); }
  // Null if the step is about no file that the lineage knows.
  [[nodiscard]] const File* file_of(const History::Step& step) const;
  // `opened` reads what is now in the place of `file`. With `loses_all` the undo is about to remove
  // that, and otherwise to take it back to what `file` held at the checkpoint.
  [[nodiscard]] Verdict examine(const File& file, int opened, bool loses_all) const;
  // Finds the bytes that somebody else has put into `file`, and that the job has overwritten since.
  // `open` opens the file as it is now, if it can. `keep` gets a descriptor that has them at their
  // offsets.
  void find_overwritten(const File& file, const std::function<Descriptor()>& open,
                        const std::function<void(int, const Extents&)>& keep) const;
  // False if `examine` need not be asked whether a file with that status is somebody else's.
  [[nodiscard]] bool may_be_foreign(const File& file, const Status& status) const;
  // Whether the job has found `file`, or `status` shows it, with a size that it cannot have caused.
  [[nodiscard]] bool was_resized_by_others(const File& file,
                                           const std::optional<Status>& status) const;
  // For a step of a burst: whether its node's write log shows no write that is under way or cached,
  // and no mapping. Once fenced, that node cannot change the file any more.
  [[nodiscard]] bool is_between_writes(const History::Step& step) const;
  // All of the job's writes to the file. Those of a lost node may yet arrive.
  [[nodiscard]] std::vector<const Written*> writes_to(const File& file) const;
  // On a file server these are from the nodes' caches.
  [[nodiscard]] std::vector<InodeState> states_left_by_writes(const File& file) const;
  // Whether each of the job's changes to the file, which now has that status, is on record.
  [[nodiscard]] bool is_fully_recorded(const File& file, const Status& status) const;

 private:
  struct Logged {
    std::size_t log = 0;  // An index into the history's logs.
    std::int64_t born_ns = 0;
    LoggedWrites writes;
  };

  [[nodiscard]] std::vector<const Logged*> logged_for(const File& file) const;
  // Whether the saving node had just seen a write that was not its own, nor can be another node's.
  [[nodiscard]] bool follows_foreign_write(const History::Step& save, const File& file) const;
  [[nodiscard]] std::vector<InodeState> states_left_by_job(const File& file) const;

  const History& history_;
  const Lineage& lineage_;
  std::multimap<std::uint64_t, Logged> by_inode_;
  std::map<const History::Step*, const File*> by_step_;
};

}  // namespace tocsin::snapshot::files
