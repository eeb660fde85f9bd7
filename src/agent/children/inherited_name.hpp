// An undo may put a copy in a file's place: if the job had removed the file, or a reader or a lost
// node still has it. A descriptor that mpiexec was started with would stay on the old inode, which
// no undo cares for any longer. So before the ranks start again, it follows the file's first name:
//
//   That name leads to                      The descriptor
//   the same inode                          stays
//   what an undo has put there              is opened anew
//   somebody else's new file, or nothing    stays, as it would without a fault
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "snapshot/files/file_system.hpp"

namespace tocsin::agent {

// What the undos to the job's start have done.
struct Undone {
  std::vector<std::uint64_t> made_inodes;
  // No rank of this job has run yet, so mpiexec was given the files as an earlier job left them.
  bool is_earlier_jobs_work = false;
  std::vector<std::string> vouched_for;  // By --same-files or --protect-ignore.
};

// Each call may block.
class InheritedName {
 public:
  InheritedName() = default;
  explicit InheritedName(int descriptor);

  [[nodiscard]] const std::string& path() const { return path_; }
  [[nodiscard]] bool leads_to(int descriptor) const;
  // Whether `descriptor` has to be opened anew.
  [[nodiscard]] bool has_left(int descriptor, const Undone& undone) const;
  // Throws Error.
  [[nodiscard]] Descriptor open(int flags) const;

 private:
  std::string path_;  // Empty unless it was a regular file with a name.
  snapshot::files::Stamp first_stamp_;
};

}  // namespace tocsin::agent
