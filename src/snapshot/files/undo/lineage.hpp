#pragma once

#include <deque>
#include <functional>
#include <set>

#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

using IsIgnored = std::function<bool(const std::string& path)>;

// Replays a history's changes of names, to learn which records are about the same file and what
// each name should now lead to. Neither a path nor an inode number tells that by itself: files and
// their folders are renamed, numbers are used again, and an earlier undo gives some files new ones.
class Lineage {
 public:
  // A regular file, a folder or anything else, from its creation or its first record on.
  struct File {
    Sighting last;
    std::string folder_of_logs;  // In which `last` was recorded.
    std::vector<const History::Step*> bursts;
    std::vector<const History::Step*> steps;  // All in which it was seen, bursts included.
    std::set<std::string> names;
    std::set<std::string> former_names;      // Those that it has lost in that version.
    std::uint64_t first_saved = UINT64_MAX;  // The offset of the first of its old bytes.
    bool is_old = true;                      // It was there before the history.
    bool is_of_earlier_job = false;          // So is `last`.
    bool has_new_attributes = false;
    bool is_untracked = false;  // It has been in an ignored folder, where the job may change it.

    // Whether any of its bursts may have changed it.
    [[nodiscard]] bool is_written() const;
  };

  struct Name {
    File* file = nullptr;    // Null if the job has left nothing there.
    bool is_sure = true;     // False if the call that last changed it may not have happened.
    bool is_needed = false;  // The undo has to find the file, in order to restore it.
    bool is_made = false;    // By the job, so the undo ends by removing it.
    bool is_touched = true;  // False for the other name of a removed file, if no record has it.
  };

  // A write takes no lock on its file's name, so another process may have renamed the file before
  // the write's record got its time. This corrects the paths of such steps. Steps on ignored paths
  // are made to count as failed. Throws Error.
  Lineage(History& history, IsIgnored is_ignored);

  [[nodiscard]] const std::deque<File>& files() const { return files_; }
  [[nodiscard]] const std::map<std::string, Name>& names() const { return names_; }
  [[nodiscard]] const IsIgnored& is_ignored() const { return is_ignored_; }
  [[nodiscard]] const File* file_with(std::uint64_t inode) const;
  // A name that a record found taken or vacant, where the job had left it otherwise.
  [[nodiscard]] const std::optional<std::string>& surprise() const { return surprise_; }

 private:
  [[nodiscard]] bool leave_out(History::Step& step);
  void replay(History::Step& step);
  void doubt(const History::Step& step);
  void on_created(const std::string& path, const std::optional<Sighting>& made);
  void on_removed(History::Step& step, const Removed& removed);
  void on_renamed(const Renamed& renamed);
  // The file that a record without a lock is about, with `path` made right for the record's time.
  // Null if the file had no name left by then.
  [[nodiscard]] File* follow(std::string& path, const Sighting& seen);
  File& meet(const std::string& path, const Sighting& seen);
  [[nodiscard]] File* find_by_inode(const Sighting& seen) const;
  void note(File& file, const Sighting& seen);
  void give(const std::string& path, Name name);
  // Vacates `folder`, and returns what was at and below it, by the rest of its path.
  std::map<std::string, Name> take(const std::string& folder);
  std::map<std::string, Name> take_below(const std::string& folder);
  void on_surprise(const std::string& path);

  IsIgnored is_ignored_;
  std::deque<File> files_;
  std::map<std::string, Name> names_;
  // The files that were seen with each number and may still have it, in the order of those records.
  std::map<std::uint64_t, std::vector<File*>> by_inode_;
  std::map<std::string, std::string> made_names_;  // Until something else has the old name.
  std::vector<std::pair<History::Step*, const File*>> removals_;  // Those that spare a twin.
  std::optional<std::string> surprise_;
  // These are about the step that is being replayed.
  const History::Step* step_ = nullptr;
  std::string folder_of_logs_;
  bool is_sure_ = true;
  bool is_of_earlier_job_ = false;

  bool is_networked_;
  bool is_continued_;  // An earlier undo of this history was interrupted.
  bool can_change_owners_;
};

}  // namespace tocsin::snapshot::files
