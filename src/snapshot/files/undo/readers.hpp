// An undo must not change a file under somebody who is reading it, and their lock must not keep the
// job from taking its own again. So they keep the inode, and the job goes on in a copy. But a copy
// would strand `tail -f`, and whoever appends to a log, so those files stay in place:
//
//   Outside the job, somebody has the file                               It is
//   open for writing                                                     left in place
//   locked                                                               replaced
//   mapped, not read to its end, or open in a process that is not seen   replaced
//   open otherwise, and the undo does more than cut off what was added   replaced
//   open otherwise                                                       left in place
//
// Of a file server's other clients only the locks show, and an exclusive one shows a writer. So a
// file there stays in place if the job has only added to it, and has neither made nor locked it.
// See journal/readers-and-archivers.md.
#pragma once

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/undo/other_writers.hpp"

namespace tocsin::snapshot::files {

// Whether the file behind `handle` has a lock that conflicts with an exclusive or a shared one.
[[nodiscard]] bool is_locked_against(int handle, bool is_exclusive);

class Readers {
 public:
  explicit Readers(const Journal& journal) : journal_(journal) {}

  // Whether the regular file at `path` should be replaced. It must not be open in this process.
  [[nodiscard]] bool need(const std::string& path, const Status& status, bool is_only_cut);

 private:
  const Journal& journal_;
  std::optional<std::multimap<std::string, OtherWriter>> seen_;
};

}  // namespace tocsin::snapshot::files
