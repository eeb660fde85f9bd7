#pragma once

#include <future>

#include "base/descriptor.hpp"

namespace tocsin::launch {

struct LauncherInput {
  Descriptor pipe;
  std::future<bool> is_whole;  // Ready once the pipe is closed. False if a read has failed.
};

// Standard input may be a file, which epoll refuses, or a terminal that others share and that must
// stay blocking. So a thread copies it to a pipe, for as long as the process lives.
[[nodiscard]] LauncherInput copy_input_to_pipe();

}  // namespace tocsin::launch
