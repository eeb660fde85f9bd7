// With --checkpoint-dir a record is synced before its call runs, or a loss of power could leave a
// file that no undo knows of. But nothing in a folder that the job has made since the checkpoint
// can be from before it. So one synced record, a CoveredFolder, stands for all that the job makes
// there in the next second:
//
//   mkdir 0.5           Created, CoveredFolder  synced
//   mkdir 0.5/uniform   Created                 only written
//   open  0.5/U         Created                 only written
//   (a second later)    CoversEnd               synced, and so is all before it
//
// A kill loses none of those records. If the disk has been mounted anew, the undo looks for
// entries that were born in that second and have no record (undo/lost_creations.hpp).
//
// This is for a job's only host, on its own disk. Elsewhere another node could act on a file whose
// record is then lost. See journal/new-files.md. Members throw Error.
#pragma once

#include <map>
#include <set>

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

class NewFolders {
 public:
  // For the call with that number, which makes a file or a folder at `path` and does nothing else.
  // Returns whether a new folder covers that.
  bool before_creation(Journal& journal, const std::string& path, bool is_folder,
                       std::uint64_t call);
  void on_made(const std::string& folder, const Sighting& seen);
  // Before a call removes or renames `path`, or renames something to it.
  void forget(const std::string& path);
  void end_version();

  // While this is true, call `end_covers` at least once a second, and before any other call by
  // path.
  [[nodiscard]] bool has_covers() const { return !journals_.empty(); }
  void end_covers();

 private:
  [[nodiscard]] std::optional<std::string> find_top(std::string path) const;

  std::set<std::string> tops_;  // The new folders that are in no other.
  std::map<std::string, std::int64_t> covered_since_;
  std::set<Journal*> journals_;
};

}  // namespace tocsin::snapshot::files
