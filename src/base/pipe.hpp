#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "base/descriptor.hpp"
#include "base/error.hpp"

namespace tocsin {

struct Pipe {
  Descriptor reading;
  Descriptor writing;
};

// Throws Error.
[[nodiscard]] inline Pipe make_pipe() {
  std::array<int, 2> ends{};
  checked(::pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

}  // namespace tocsin
