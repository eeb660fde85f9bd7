#pragma once

#include <dirent.h>

#include <map>
#include <memory>
#include <set>

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

// A record of a call by path is true only if nobody changes those names between the look at them
// and the call's return. So a node locks them against the job's other nodes for that long.
//
// A lock is a symbolic link in the journal's folder locks.JOB, whose target names its holder. Every
// shared file system makes one exclusively and in a single call, whereas flock may be local to each
// host. Its name is a list of up to 40 *keys*, which are hashes of six characters each. A path has
// one, and so has each folder above it, as the intention lock of a database does:
//
//   Xk3_aQ0bLm7z   Paths, for one turn. So 128 new files take 4 links, and not 128.
//   =R2d+Pe0bLm7z  Folders with all that is below them, for as long as the node is busy there.
//   total          All paths, for a call that removes or renames a folder, a symbolic link or a
//                  file with several names, and so involves other paths than its own.
//   !WRITER        No lock. It asks that node to give up its folders.
//
// A node makes its links and then lists the folder, as in Dekker's algorithm. It has a path if no
// other link covers that. Two turns may both lose a path so. Their calls then try again alone,
// where the links have equal names and exactly one can be made.
//
// A node that comes back to a folder tries to *hold* it. Its turns there then take no lock, and its
// new files need no tick of the clock. So hosts that work in folders of their own share nothing.
// See journal/held-folders.md.
//
// Nothing here blocks: the caller tries again later. The locks of a lost node stay until the undo.
// Members throw Error.
class NameLocks {
 public:
  struct Claim {
    Journal* journal = nullptr;  // Null if the call needs no lock.
    std::set<std::string> paths;
    bool is_total = false;

    friend bool operator==(const Claim&, const Claim&) = default;
  };

  explicit NameLocks(JobId job) : job_(job) {}

  // For one total claim, or for others with one journal and no path in common. Says of each whether
  // it is granted. Call `unlock` afterwards in any case.
  [[nodiscard]] std::vector<bool> try_lock(std::span<const Claim> claims);
  // A total claim that was not granted keeps its link, so that busy nodes cannot starve it. That
  // ends with `withdraw`, or with the try of another claim.
  void unlock();
  void withdraw();
  // From the start of a rollback until its undo, a lock may be a lost node's, and all are granted.
  void suspend(bool is_suspended);

  // While this node holds folders, call `review` at that interval. It gives them up if no turn has
  // used them meanwhile, or if another node has asked.
  [[nodiscard]] bool holds_folders() const { return !held_.empty(); }
  [[nodiscard]] Duration review_interval() const { return review_interval_; }
  void review();

 private:
  using Folder = std::unique_ptr<DIR, int (*)(DIR*)>;
  using Paths = std::set<std::string>;
  enum class Kind : std::uint8_t { alone, packed, held };

  void enter(Journal& journal);
  [[nodiscard]] bool try_total();
  [[nodiscard]] bool is_held(const std::string& path) const;
  void try_to_hold(const Paths& paths);
  // Returns those of `paths` that no other node has locked.
  [[nodiscard]] Paths lock(const Paths& paths, Kind kind);
  void ask_for(const std::string& link) const;
  void release();
  // False if another node has a link of that name.
  [[nodiscard]] bool create(const std::string& name);
  void remove(const std::string& name);
  // The other nodes' links. Empty if the listing is from before this node's own were made.
  [[nodiscard]] std::optional<std::vector<std::string>> list_others() const;
  [[nodiscard]] std::string path_of(std::string_view link) const;

  JobId job_;
  // An undo removes these folders, and the nodes that go on make new ones. So a lost node that
  // wakes can neither take nor remove a lock of theirs.
  std::map<const Journal*, Folder> folders_;
  Journal* journal_ = nullptr;  // Of the last claims.
  std::set<std::string> created_;
  std::set<std::string> lasting_;  // The links of the held folders. They are not in `created_`.
  Paths held_;
  std::uint64_t held_since_ = 0;  // The journal's time when the last of them was taken.
  // The folders of recent turns, each with the time from which this node may try to hold it.
  std::map<std::string, Instant> used_;
  // Once another node has had to wait, no folder is held for a while, which doubles each time.
  Instant resumes_at_;
  Duration abstention_ = 1s;
  // Each review is a call to the server, so they get rarer for as long as no node asks.
  static constexpr Duration review_interval_min = 50ms;
  Duration review_interval_ = review_interval_min;
  bool is_in_turn_ = false;
  bool was_used_ = false;
  bool is_asked_ = false;
  bool awaits_total_ = false;
  bool is_suspended_ = false;
};

// Removes every node's locks. No node that has not been fenced may be using any.
void break_name_locks(const Journal& journal);

}  // namespace tocsin::snapshot::files
