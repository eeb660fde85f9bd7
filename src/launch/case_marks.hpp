// What tells one case of a program from another, besides its command line. Hosts may differ in
// these, so each leaves marks of its own in the checkpoint folder. A later run must find its own
// among those of each kind that is there.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "agent/children/input_digest.hpp"
#include "launch/case_variables.hpp"
#include "launch/flags.hpp"

namespace tocsin::launch {

struct RunOptions;

struct CaseMark {
  std::string kind;  // What the names of all marks of its kind begin with.
  std::string name;
  std::string difference;  // For the user: how a run that left another mark differed.
  std::string alias;       // Another name, if not empty. A run leaves both, and has to find either.
  // How a run that left no mark of this kind differed. If this is empty, such a run passes.
  std::string difference_if_new;
  std::string name_as_output;  // So does one that left this mark.
};

// What the launcher has inherited. Its hosts cannot see that for themselves.
struct Inherited {
  std::optional<std::uint64_t> input;        // A checksum, if that is a file with a name.
  std::optional<std::uint64_t> input_start;  // The same for a file and for a pipe that brings it.
  // Of an input that is no stream, what agent::InputRecord would have noted of one.
  std::vector<agent::InputDigest> input_digests;
  std::string variables;                  // See `list_variables`.
  std::vector<std::uint64_t> printed_to;  // These two are as in agent::ProtectSettings.
  std::optional<std::uint64_t> replayed_until;
  std::vector<std::string> watched_files;  // See steps/left_files.hpp.
  std::vector<std::string> printed_paths;  // See `paths_of_streams`.

  static auto fields(auto& self) {
    return std::tie(self.input, self.input_start, self.input_digests, self.variables,
                    self.printed_to, self.replayed_until, self.watched_files, self.printed_paths);
  }
};

// The words of a command line that say what is run, and not how: -x, --wdir, --run-id, the program
// and its arguments. It is one line, quoted for a shell.
[[nodiscard]] std::string show_command(const RunOptions& options, Words program);

// Call these two before entering the working folder.
[[nodiscard]] std::filesystem::path real_working_folder(const RunOptions& options);
[[nodiscard]] std::vector<CaseMark> case_marks(const RunOptions& options);
// By descriptor. Such an output may be only the caller's, so another one is refused only if the job
// writes to it.
[[nodiscard]] std::map<int, CaseMark> mark_inherited_outputs();

// Of standard output and error, if those are files.
[[nodiscard]] std::vector<std::uint64_t> inodes_of_streams();

// It may wait a moment for a pipe to fill, and takes nothing out of it.
[[nodiscard]] Inherited identify_inherited(const RunOptions& options);

}  // namespace tocsin::launch
