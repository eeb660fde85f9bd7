// A *runtime* is the files of one build that a job needs in order to run: bin/tocsin and Tocsin's
// libraries. A process image can be restored only by the runtime that made it, so a checkpoint
// folder keeps a copy, to which a later mpiexec hands over (hand_over.hpp). No release then has to
// read the formats of an earlier one. See journal/upgrades.md.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "agent/protect_settings.hpp"

namespace tocsin::launch {

using agent::runtime_copy_name;

// Says which runtime began a run. It is the first lines of the folder's job record, which every
// later release must be able to read:
//
//   Tocsin checkpoint folder, format 2
//   release 0.3.0
//   build 5d1f0c9be2a47731
//   installation /opt/tocsin
struct RuntimeLabel {
  // Of the folder's layout and of its undo records. Release 0.2.0 wrote no label, and counts as 1.
  static constexpr int current_format = 2;

  int format = 1;
  std::string release = "0.2.0";
  std::string build;                   // See `build_of`.
  std::filesystem::path installation;  // Where the runtime was when the run began.

  // Of the running program. Throws Error.
  [[nodiscard]] static const RuntimeLabel& own();
  // For a copy that has come without its job record, and so does not say whose it is. It is treated
  // with the care that 0.3.0 needs, which does a later release no harm.
  [[nodiscard]] static RuntimeLabel of_bare_copy(const std::filesystem::path& copy);
  // Takes the label off the front of a job record. Throws Error if it is damaged.
  [[nodiscard]] static RuntimeLabel take_from(std::string& record);
  [[nodiscard]] std::string text() const;
  // Whether the running program may read and write the folder that has this label.
  [[nodiscard]] bool has_own_formats() const;
};

// Relative to the installation, which may be a prefix such as /usr/local that holds much else.
[[nodiscard]] std::set<std::filesystem::path> files_of_runtime(
    const std::filesystem::path& installation);
// A hash of the build IDs of the runtime in `installation`. It is the same for a copy.
[[nodiscard]] std::string build_of(const std::filesystem::path& installation);
// For two runtimes of one build. An image knows a library by its size too, which stripping changes.
[[nodiscard]] bool have_same_sizes(const std::filesystem::path& one,
                                   const std::filesystem::path& other);

// Copies the running program's runtime into a checkpoint folder, unless that has all of it. The
// copy appears whole or not at all. A run does without one if its disk is short of room.
void keep_runtime_in(const std::filesystem::path& folder);
// For a run that has finished. A copy that this program is running from stays, since a file server
// would take its pages from under the job's other hosts.
void remove_runtime_from(const std::filesystem::path& folder);

}  // namespace tocsin::launch
