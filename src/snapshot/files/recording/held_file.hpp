#pragma once

#include <string>

#include "base/ids.hpp"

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

}  // namespace tocsin::snapshot::files
