#pragma once

#include <optional>
#include <span>
#include <string>

namespace tocsin::agent {

// A command's wrapper that starts programs without the C library's exec functions, as a static or
// a Go executable does, and the MPI program that the command names after it.
//
// src/preload cannot put back the variables that such a wrapper drops, so the program may run as a
// job of one in each rank. From outside, that looks just like `mpiexec hostname`: each rank exits
// with 0, and none has called MPI_Init. `mpiexec cp ./model /tmp` has no such wrapper.
struct OpaqueWrapper {
  std::string wrapper;
  std::string program;  // Empty if the command names none. The wrapper may yet know one.

  // It also looks at the words within a word, as of `sh -c 'wrapper ./model'`. It may block.
  [[nodiscard]] static std::optional<OpaqueWrapper> find_in(std::span<const std::string> command);

  // For when a rank has ended, and none has called MPI_Init.
  [[nodiscard]] std::string explain() const;
};

}  // namespace tocsin::agent
