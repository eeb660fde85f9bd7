// What a step's folder records of the step's place in its script. Its only writer is the mpiexec
// that has come to the step. Hosts that are started one by one each have a script, and so a record.
#pragma once

#include <map>

#include "base/file_archive.hpp"

namespace tocsin::launch {

// One mpiexec's stay at a step, whether it ran, resumed or skipped that.
struct Visit {
  enum class Outcome : std::uint8_t { refused, stopped, done };
  // It has written all that a file holds from `offset` on.
  struct Write {
    std::string path;
    std::uint64_t offset = 0;
    static auto fields(auto& self) { return std::tie(self.path, self.offset); }
  };

  std::string visitor;  // These two are names of callers (callers.hpp).
  std::string script;
  Outcome outcome = Outcome::refused;  // As it stands if the visitor goes no further.
  std::vector<Write> writes;

  static auto fields(auto& self) {
    return std::tie(self.visitor, self.script, self.outcome, self.writes);
  }
};

struct StepRecord {
  static constexpr std::string_view magic = "TocsStp1";
  struct Seen {
    std::string name;
    std::uint64_t id = 0;  // Zero once that step has made this one stale.
    static auto fields(auto& self) { return std::tie(self.name, self.id); }
  };
  struct Argument {
    std::string word;
    bool named_file = false;  // When the step began.
    static auto fields(auto& self) { return std::tie(self.word, self.named_file); }
  };
  // A file that the script has given the step's output.
  struct Captured {
    std::string path;
    bool is_emptied = false;  // By each run of the script, as it is by `>` and not by `>>`.
    static auto fields(auto& self) { return std::tie(self.path, self.is_emptied); }
  };

  std::uint64_t id = 0;       // Drawn anew each time that the step starts or resumes.
  std::optional<int> status;  // Set once the program has succeeded, or has failed by itself.
  std::vector<Seen> saw;      // The neighbours that came before it, as they were when it began.
  std::vector<std::string> began_under;   // The callers of its first visit,
  std::vector<std::string> passed_under;  // and those of all visits.
  std::vector<std::string> batch_jobs;    // Those that have come to it, and were not refused.
  std::string array_task;
  std::vector<Argument> command;  // Empty for several programs.
  std::string input;              // The path of its standard input, if that was a file.
  std::int64_t began_ns = 0;      // By the wall clock. These two serve only arguments.hpp.
  std::int64_t left_ns = 0;       // When a visit last ended. INT64_MAX if it did not say.
  std::vector<Captured> captured;
  std::vector<FileState> states;  // How it has found those of earlier steps.
  Visit visit;                    // The latest.

  [[nodiscard]] const Seen* find_seen(const std::string& name) const;

  static auto fields(auto& self) {
    return std::tie(self.id, self.status, self.saw, self.began_under, self.passed_under,
                    self.batch_jobs, self.array_task, self.command, self.input, self.began_ns,
                    self.left_ns, self.captured, self.states, self.visit);
  }
};

// By the names of their folders.
using StepRecords = std::map<std::string, StepRecord>;

[[nodiscard]] std::string name_of_step_record(std::uint32_t host);
// Empty unless the entry is a folder that only this user can change, or this user's link to one.
// Throws Error if that cannot be told.
[[nodiscard]] std::optional<OwnFolder> open_step_folder(const std::string& path);
// Of all the steps whose folders are in `parent`, which are each other's *neighbours*. Those that
// release 0.4.0-rc has begun get records that follow from its marks. Throws Error.
[[nodiscard]] StepRecords read_step_records(const std::string& parent, std::uint32_t host);

}  // namespace tocsin::launch
