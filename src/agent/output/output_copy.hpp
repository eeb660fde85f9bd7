#pragma once

#include <string>

#include "base/descriptor.hpp"

namespace tocsin::agent {

// A file in --output-dir. A new job empties it, but one that is started by mistake must not empty
// that of a job that runs. So a job holds a shared lock on the file. Since a file server's locks
// may not reach other hosts, it there also sets the file's sticky bit until it ends.
//
//   The old file          Its job                         The new job
//   is locked             runs                            appends to it
//   has the sticky bit    runs elsewhere, or was killed   renames it to NAME.1, or the next number
//   neither               has ended                       empties it
class OutputCopy {
 public:
  // With `appends`, the old contents stay in any case. Sets errno if it fails.
  [[nodiscard]] bool open(const std::string& path, bool appends);
  // For when the job has ended.
  void release() const;

  [[nodiscard]] int descriptor() const { return file_.get(); }

 private:
  Descriptor file_;
  bool has_marked_ = false;
  bool has_set_aside_ = false;  // A mount may show every file with the bit.
};

}  // namespace tocsin::agent
