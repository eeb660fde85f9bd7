#pragma once

#include <compare>
#include <string>
#include <vector>

namespace tocsin::agent {

// A wrapper that starts programs without the C library's exec functions, as a static or a Go
// executable does, and the MPI program that it is known to have been given.
//
// src/preload cannot put back the variables that such a wrapper drops, so the program may run as a
// job of one in each rank. From outside, that looks just like `mpiexec hostname`: each rank exits
// with 0, and none has called MPI_Init. `mpiexec cp ./model /tmp` has no such wrapper.
struct OpaqueWrapper {
  std::string wrapper;
  std::string program;  // Empty if none is known. The wrapper may yet have run one.

  // For when a rank has ended, and none has called MPI_Init.
  [[nodiscard]] std::string explain() const;
};

// A command that the agent or a rank's process has executed. Its functions may block.
struct ExecutedCommand {
  std::string folder;       // In which it began. Empty means the agent's.
  std::string search_path;  // The value of PATH.
  std::vector<std::string> words;

  [[nodiscard]] bool is_opaque() const;
  // The first argument that is an executable linked to an MPI library, or else empty. It also looks
  // at the words within a word, as of `sh -c 'nice ./model'`.
  [[nodiscard]] std::string find_mpi_program() const;

  auto operator<=>(const ExecutedCommand&) const = default;
};

// The executable of a descendant of this process that has lost the job's variables, and has loaded
// an MPI library. Empty if there is none just now. It may block.
[[nodiscard]] std::string find_running_program_without_job();

}  // namespace tocsin::agent
