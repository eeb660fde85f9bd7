#pragma once

#include <set>

#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

// The paths at which a file need not be the same after a restore.
class Exemptions {
 public:
  Exemptions(const Journals& journals, const Settings& settings);

  // By --same-files.
  [[nodiscard]] bool is_vouched_for(const std::string& path) const;
  // Those, and what is not the job's data: ignored paths, the system's files, the caches, settings
  // and credentials that tools keep for the user, and the files that the runtime writes, and its
  // list of hosts.
  [[nodiscard]] bool covers(const std::string& path) const;
  // Whether only a flag of this job covers it, which the next may lack.
  [[nodiscard]] bool is_only_waived(const std::string& path) const;
  // Whether a program, a library or a module at `path` may differ between hosts: only if it is
  // vouched for or ignored.
  [[nodiscard]] bool covers_software(const std::string& path) const;
  // Whether a checkpoint may hold a copy of a file that the job has written there.
  [[nodiscard]] bool may_be_carried(const std::string& path) const;
  // Whether the job may resume, and a scheduler may have cleaned that place by then: it is $TMPDIR,
  // /tmp or /dev/shm, and the job does not work in there.
  [[nodiscard]] bool may_be_cleaned(const std::string& path) const;
  // Whether it is one of those places, but the job works below it. Other jobs then do so too.
  [[nodiscard]] bool holds_working_folders(const std::string& folder) const;
  // Whether it is in the checkpoint folder, or is on the way to that, to $TMPDIR or to the working
  // folder. Each host of each run may have these at paths of its own.
  [[nodiscard]] bool is_needed_by_run(const std::string& path) const;
  // For the entries that a look-up passes (path_walk.hpp).
  [[nodiscard]] bool covers_any(const std::vector<std::string>& passed) const;
  [[nodiscard]] bool covers_folder(const std::string& path) const;

 private:
  [[nodiscard]] bool is_of_this_run(const std::string& path) const;
  [[nodiscard]] bool is_no_data(const std::string& path) const;

  const Journals& journals_;
  std::string checkpoint_folder_;
  std::vector<std::string> vouched_for_;
  std::vector<std::string> cleaned_;
  std::vector<std::string> above_working_folder_;
  std::vector<std::string> folders_of_run_;
  std::set<std::string> of_this_run_;  // See OwnFiles. The lists of hosts are here too.
  std::string output_stem_;     // What the paths of --output-dir's files begin with, or empty.
  std::string hidden_in_home_;  // The user's home folder, and "/.". Empty if that is not known.
};

// Whether the file at `path` is installed software, which all hosts are taken to have alike: it is
// root's and the user is not root, or it is part of a Python installation.
[[nodiscard]] bool is_installed(const std::string& path);
// False if the job itself is root's.
[[nodiscard]] bool is_roots(const std::string& path);
[[nodiscard]] bool is_in_python(const std::string& path);
// DIR/NAME.py for DIR/__pycache__/NAME.TAG.pyc, and otherwise empty.
[[nodiscard]] std::string source_of_bytecode(const std::string& path);
// In a folder whose files any program may make anew, such as bytecode or a JVM's counters.
[[nodiscard]] bool is_in_cache(std::string_view path);

}  // namespace tocsin::snapshot::files
