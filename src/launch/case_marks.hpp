// What tells one case of a program from another, besides its command line. Hosts may differ in
// these, so each leaves marks of its own in the checkpoint folder. A later run must find its own
// among those of each kind that is there.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

namespace tocsin::launch {

struct RunOptions;

struct CaseMark {
  std::string kind;  // What the names of all marks of its kind begin with.
  std::string name;
  std::string difference;  // For the user: how a run that left another mark differed.

  static auto fields(auto& self) { return std::tie(self.kind, self.name, self.difference); }
};

// Call it before entering the working folder.
[[nodiscard]] std::vector<CaseMark> case_marks(const RunOptions& options);

// Those of what the launcher has inherited: the start of its standard input, and its variables. It
// may wait a moment for a pipe to fill, and takes nothing out of it.
[[nodiscard]] std::vector<CaseMark> launcher_marks(const RunOptions& options);

// A checksum of standard input, if that is a file with a name.
[[nodiscard]] std::optional<std::uint64_t> identify_input();

}  // namespace tocsin::launch
