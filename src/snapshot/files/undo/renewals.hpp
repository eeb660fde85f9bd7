// An undo makes a removed folder anew, and replaces some files by copies. A process may have noted
// the old inode number just before the checkpoint, to compare it just after: `rm -r` and Python's
// `rmtree` do, against symbolic links. So it is told of them (image/old_inodes.hpp). The undo also
// moves the ctime of all that it touches, which cannot be set back (image/old_change_times.hpp),
// and may change the order of a listing (folder_orders.hpp).
#pragma once

#include <map>

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/undo/folder_orders.hpp"
#include "snapshot/image/renewals.hpp"

namespace tocsin::snapshot::files {

// Follows the steps of one undo.
class Renewals {
 public:
  // Each node reads the common list, its own, and a sample of all nodes' own lists.
  enum class List : std::uint8_t { common, own };

  void on_restored(const std::string& path, std::uint64_t old_inode);
  void on_replaced(const std::string& path, std::uint64_t old_inode);
  void on_touched(const std::string& path, const Sighting& seen);
  // Gives the folder that holds `path` the time of `folder`, if that is set.
  void restore_folder_of(const std::string& path, const std::optional<Sighting>& folder);
  // A call that has been undone had left that time, in this folder or in its other one.
  void on_call_in(const std::string& folder, std::int64_t left_ns);
  void on_listed(const OldOrder& order) { orders_[order.path] = order; }
  void on_hashed(const OldNames& old) { by_path_[old.path].old_names = old.hash; }
  // Before a copy takes the place of a file in it.
  void note_order(const Journal& journal, const std::string& folder);
  // Around a change of the undo's own that leaves a folder with the names that it had, as `found`.
  void before_passing_change(const Journal& journal, const std::string& folder);
  void after_passing_change(const std::string& folder, const Sighting& found);
  void on_removed(const std::string& path);
  void on_renamed(const std::string& from, const std::string& to);
  // Somebody else's change in a folder shows by its time, unless it falls in the same tick as a
  // call of the job's. So a folder's time stays back only if it has its old names again. A file
  // that has replaced another still shows by its birth, which the folder then gets for its time.
  void keep_times_of_others_files(const Journal& journal, std::uint64_t version) const;
  [[nodiscard]] bool is_empty() const { return by_path_.empty(); }

  // A full disk must not stop an undo, so the members below may do nothing.
  // Adds them to those of earlier undos to that version.
  void publish(const Journal& journal, std::uint64_t version, List list) const;
  // Adds the inode and the ctime that each file has been left with, so that no other node has to
  // look. Call it once the journal's links are gone, since their removal moves the ctimes too.
  void note_outcomes(const Journal& journal, std::uint64_t version, List list) const;
  // An undo that was interrupted may have touched any file of the common list again.
  static void forget_outcomes(const Journal& journal, std::uint64_t version);
  // After the shares, makes the sample, and publishes the orders of their folders.
  static void gather_shares(const Journal& journal, std::uint64_t version);

 private:
  struct Renewal {
    std::optional<std::uint64_t> old_inode;
    std::optional<Sighting> seen;            // The earliest.
    std::optional<TimeRange> calls;          // Of a folder.
    std::optional<std::uint64_t> old_names;  // A folder's earliest hash.
    std::optional<std::int64_t> passed_ns;   // The time that a passing change has given it.
    std::uint64_t step = 0;
  };

  Renewal& at(const std::string& path);

  std::map<std::string, Renewal> by_path_;
  std::map<std::string, OldOrder> orders_;  // The earliest, by the path that each folder has now.
  std::optional<FolderOrders> shown_orders_;
  std::uint64_t step_count_ = 0;
};

// For the programs that start later, even after other rollbacks or in another job. On a full disk
// it may do nothing.
void keep_change_times(const Journal& journal, std::uint64_t version);
// A process tells that a file has changed since the undo by its ctime, so that has to move. The
// undo made its last change before `changed`.
void await_next_tick(const Journal& journal, Instant changed);

// Those of the undos to `version`, and then the ctimes of all earlier ones. Throws Error.
[[nodiscard]] std::vector<image::Renewal> read_renewals(const Journal& journal,
                                                        std::uint64_t version);

}  // namespace tocsin::snapshot::files
