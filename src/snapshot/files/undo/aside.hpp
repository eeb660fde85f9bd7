// An undo looks at a file and then cuts it, and a write that lands between the two is lost. A lease
// holds writers off (lease.hpp), but a file server grants none, and nor does a local disk while any
// other process has the file open. The undo then moves the file *aside* until it has changed it:
//
//   mkdir .tocsin-X
//   mv log .tocsin-X/entry    `echo >>log` now makes a new file, which goes to the kept folder.
//   ...                       The last look, and the cut.
//   mv .tocsin-X/entry log    It is the same inode, so `tail -f` goes on.
//
// The folder is logged and closed as a transit folder is (transit_folder.hpp), so no call here can
// do harm by landing late. See journal/cutting-without-a-lease.md.
#pragma once

#include "snapshot/files/undo/kept_folder.hpp"
#include "snapshot/files/undo/place.hpp"
#include "snapshot/files/undo/progress_log.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class Aside {
 public:
  // Leaves the file at `path` if its folder cannot be written, or has no room.
  Aside(const Journal& journal, ProgressLog& progress, KeptFolder& kept, const std::string& path);
  Aside(const Aside&) = delete;
  // Puts the file back if it can. Otherwise the next undo does.
  ~Aside();

  void put_back();

  // Puts back what undos that were interrupted have left aside. Call it before their transit
  // folders are closed, and at the job's end.
  static void put_back_all(const Journal& journal, KeptFolder& kept);

 private:
  KeptFolder& kept_;
  Place place_;
  std::optional<Place> entry_;  // Set while the folder exists.
  bool is_moved_ = false;
};

}  // namespace tocsin::snapshot::files
