// Undo records and checkpoints hold real paths. Between two jobs, the user may move a folder and
// leave a symbolic link in its place. The tracer then sees the program's calls under other real
// paths, so all that an earlier job has stored is translated as it is read:
//
//   stored          /scratch/run/out/table
//   since then      mv /scratch/run /archive/run; ln -s /archive/run /scratch/run
//   read as         /archive/run/out/table
//
// A link on a stored path may also be the job's own, which an undo is yet to take back. So the job
// marks those names in the home journal before it changes them. See journal/moved-runs.md.
#pragma once

#include <map>

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

// The folder in the home journal that has those marks, and the notes of recording/output_links.hpp.
inline constexpr std::string_view links_entry = "links";

// Members throw Error.
class MovedFolders {
 public:
  // Until this is called, every path stays as it is.
  void set_home(const Journal& home) { home_ = &home; }

  // Before the job makes, removes or renames a symbolic link, or renames a folder, at `path`.
  void mark_as_jobs(const std::string& path) const;
  // Whether it has done so there, or at a folder above.
  [[nodiscard]] bool is_jobs(std::string path) const;

  // For a folder or a file that has gone, and that a link now leads to under another path.
  void add(const std::string& from, const std::string& to);
  // Where a stored path is now. The first answer about each folder holds for the rest of the job.
  [[nodiscard]] std::string now_at(const std::string& path);
  void follow(std::string& path) { path = now_at(path); }
  // The same for a regular file, which needs no look of its own.
  void follow_file(std::string& path);

 private:
  [[nodiscard]] std::string mark_of(const std::string& path) const;

  const Journal* home_ = nullptr;
  std::map<std::string, std::string> places_;  // Of the folders, by their stored paths.
};

// The tracer's own.
[[nodiscard]] MovedFolders& moved_folders();

}  // namespace tocsin::snapshot::files
