#pragma once

#include <fcntl.h>

#include <string>

#include "base/descriptor.hpp"

namespace tocsin {

// Makes an empty file in `folder`, unless it exists. Returns whether it will outlast a power loss.
[[nodiscard]] inline bool leave_mark(const std::string& folder, const std::string& name) {
  const Descriptor parent(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const Descriptor mark(::openat(parent.get(), name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  return mark && ::fsync(mark.get()) == 0 && ::fsync(parent.get()) == 0;
}

}  // namespace tocsin
