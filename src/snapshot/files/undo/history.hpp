#pragma once

#include <map>
#include <vector>

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

// What all nodes have recorded in one journal since a version, and has not been undone yet.
struct History {
  enum class Outcome { succeeded, failed, unknown };

  struct Step {
    Entry entry;  // OldBytes comes without its bytes, which are read again when they are needed.
    std::uint64_t time = 0;
    std::size_t log = 0;  // An index into `logs`.
    std::uint64_t offset = 0;
    // Of its call by path. For a record of a burst, `unknown` means that the burst has no end.
    Outcome outcome = Outcome::succeeded;
    // Of its burst.
    bool has_other_names = false;
    std::optional<std::uint32_t> owner;
    BurstEnd end;
    std::uint64_t end_time = 0;
  };

  // An undo that did not finish.
  struct Interruption {
    std::string log;
    std::optional<std::string> path;  // If it was in the midst of a call by path.
    std::optional<std::string> copy;  // A temporary file that it may have left.
  };

  std::uint32_t user = 0;  // Owns the files that we make, as this file system has it.
  std::vector<std::string> logs;
  std::vector<Step> steps;  // Oldest first. BurstEnd and CallEnd are folded into their starts.
  std::vector<Interruption> interruptions;

  [[nodiscard]] std::string writer_of(const Step& step) const {
    return Journal::writer_of(logs[step.log]);
  }
};

// Throws Error.
[[nodiscard]] History read_history(const Journal& journal, std::uint64_t version);

// Empty for an entry that is about no one file.
[[nodiscard]] std::string path_of(const Entry& entry);

}  // namespace tocsin::snapshot::files
