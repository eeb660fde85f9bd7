#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

namespace tocsin::agent {

// The regular files that mpiexec was started with, as by `3<input`. The ranks move their offsets,
// so those have to go back when the ranks start afresh.
class InheritedFiles {
 public:
  explicit InheritedFiles(std::span<const int> descriptors);

  [[nodiscard]] bool is_empty() const { return files_.empty(); }
  // For a rollback to the start, once the files are undone and while no rank runs on any node.
  void rewind() const;
  // For a restart, which undoes no output. Nodes that share the offset restart at different times,
  // so each takes one of its own.
  void reopen_inputs() const;

 private:
  struct File {
    int descriptor = 0;
    int flags = 0;
    off_t offset = 0;
    off_t size = 0;
  };

  std::vector<File> files_;
};

}  // namespace tocsin::agent
