#pragma once

#include <fcntl.h>

#include <memory>
#include <string>

#include "base/descriptor.hpp"

namespace tocsin::io {

// A folder that is kept open, so that it is found after any rename.
class HeldFolder {
 public:
  // Null if a few are held already: a program with many open files may need all its descriptors.
  [[nodiscard]] static std::unique_ptr<HeldFolder> hold(const std::string& path) {
    constexpr int count_max = 16;
    return count_ < count_max ? std::make_unique<HeldFolder>(path) : nullptr;
  }

  explicit HeldFolder(const std::string& path)
      : folder_(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {
    ++count_;
  }
  HeldFolder(const HeldFolder&) = delete;
  ~HeldFolder() { --count_; }

  [[nodiscard]] int descriptor() const { return folder_.get(); }

 private:
  static inline int count_ = 0;  // The library's lock guards it.

  Descriptor folder_;
};

}  // namespace tocsin::io
