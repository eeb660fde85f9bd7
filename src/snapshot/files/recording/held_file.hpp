#pragma once

#include <string>

#include "base/ids.hpp"
#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// A path that a process of the job has open, has mapped, or has as its working folder.
struct HeldFile {
  std::string path;
  NodeId node{};  // The process's logical node.
  bool is_mapped = false;
  bool may_read = false;
  bool may_write = false;
  bool is_executable = false;  // Of a mapping.
};

// A file that a process has open or mapped for writing, or a folder that it holds. See
// held_inodes.hpp.
struct HeldInode {
  std::string path;
  std::string writer;  // That has noted it.
  bool is_folder = false;
  std::uint64_t inode = 0;
  std::uint64_t generation = 0;  // See `generation_of`.
  Stamp stamp;

  static auto fields(auto& self) {
    return std::tie(self.path, self.writer, self.is_folder, self.inode, self.generation,
                    self.stamp);
  }
};

}  // namespace tocsin::snapshot::files
