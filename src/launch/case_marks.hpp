// What tells one case of a program from another, besides its command line. Hosts may differ in
// these, so each leaves marks of its own in the checkpoint folder. A later run must find its own
// among those of each kind that is there.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "launch/options.hpp"

namespace tocsin::launch {

struct CaseMark {
  std::string kind;  // What the names of all marks of its kind begin with.
  std::string name;
  std::string difference;  // For the user: how a run that left another mark differed.
};

// Call it before entering the working folder.
[[nodiscard]] std::vector<CaseMark> case_marks(const RunOptions& options);

// A checksum of the beginning of standard input, if that is a file with a name.
[[nodiscard]] std::optional<std::uint64_t> identify_input();

}  // namespace tocsin::launch
