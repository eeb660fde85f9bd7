// A job may reach its outputs through a symbolic link of the user's, such as `output ->
// /scratch/a`. An undo takes back the real folder, and a restored process has its open files there.
// If the link has been pointed elsewhere, the program's next opens would go to another:
//
//   The link now leads to                      A rollback          A resume
//   the same folder, by whatever way           goes on             goes on
//   another, and the old one has gone          as below            follows it (moved_folders.hpp)
//   a copy that has work from the lost time    is refused          is refused
//   any other folder                           goes on             is refused
//
// Each link has a note in the home journal, from before the first change that is made through it.
// The job's own links are not compared.
#pragma once

#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/undo/forecast.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class OutputLinks {
 public:
  OutputLinks(const Journals& journals, const Exemptions& exemptions)
      : journals_(journals), exemptions_(exemptions) {}

  // For each of the job's calls. `version` is that of the last cut or restore.
  void before(const change::Change& change, std::uint64_t version);
  // Before a restore to `version` reads or changes anything. Returns why it must be refused.
  [[nodiscard]] std::optional<std::string> check(std::uint64_t version, bool resumes,
                                                 Forecast& forecast);
  // After that restore: notes the new targets that --same-files has let pass.
  void accept(std::uint64_t version);
  // For a run that begins afresh.
  void forget();

 private:
  struct Note {
    std::string link;
    std::string target;       // Absolute. It may pass further links, which have notes of their own.
    std::string earlier;      // The target before that one, if there was any.
    std::uint64_t since = 0;  // The version in which the job first used `target`.

    static auto fields(auto& self) {
      return std::tie(self.link, self.target, self.earlier, self.since);
    }
  };

  void note(const std::string& link, std::uint64_t version);

  const Journals& journals_;
  const Exemptions& exemptions_;
  std::map<std::string, Note> notes_;  // By the link's real path now.
  std::vector<std::string> vouched_for_;
};

}  // namespace tocsin::snapshot::files
