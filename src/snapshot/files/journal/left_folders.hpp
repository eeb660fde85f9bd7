// An undo has to take back a folder that the job has made. But another task of an array may have
// files in it, or work in it from a host that cannot be seen from here. So the undo leaves the
// folder in place and *hides* it: to this job alone it does not exist, until the job makes it
// again.
//
//   The job            The folder
//   mkdir results      is made
//   (a rollback)       stays, and is hidden. The job's `stat results` gives ENOENT
//   mkdir results      is revealed, and the call returns 0
//
// If the job had made, removed and made it, the removal that the job repeats only hides it again.
// tracer/left_folder_calls.hpp has the job's side. See journal/left-folders.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

// The folder in a journal that has a note of each, for all nodes and for a job that resumes.
inline constexpr std::string_view left_folders_entry = "left";

// Members that change a note need the lock on that name, or have to be part of an undo. All members
// throw Error.
class LeftFolders {
 public:
  // Only an undo adds notes, so call this before one and after one. Any later call forgets the
  // notes that have gone, which spares the job's calls the look at them.
  void read_notes_of(const Journal& journal);
  [[nodiscard]] bool is_empty() const { return journals_.empty(); }

  [[nodiscard]] bool is_hidden(const std::string& path) const;
  [[nodiscard]] bool is_in_hidden(const std::string& path) const;
  // Whether the job's next rmdir of `path` repeats one that an undo has taken back.
  [[nodiscard]] bool is_spared(const std::string& path) const;
  // Whether any note is about `path` or something in it.
  [[nodiscard]] bool has_any_at_or_under(const std::string& path) const;
  [[nodiscard]] bool holds_only_hidden(const std::string& folder) const;
  // How many subfolders of `folder` are hidden.
  [[nodiscard]] std::uint64_t count_hidden_in(FileId folder);

  // These two undo a mkdir and a rmdir. The second is false if `path` is not hidden.
  void undo_creation(const Journal& journal, const std::string& path);
  bool undo_removal(const std::string& path);
  // These two stand in for the job's mkdir of a hidden folder, and its rmdir of a spared one.
  void reveal(const std::string& path);
  void hide_spared(const std::string& path);
  // Whether the hidden folder still has the owner, group and extended attributes of a new one.
  [[nodiscard]] bool is_as_made(const std::string& path) const;
  // Before something else takes the name `path`, or the folder there is renamed or removed. Both
  // remove the hidden folders at and under it, and their notes. The first stops at a folder that
  // holds somebody else's files, and returns it. The second lets the job see such a folder.
  [[nodiscard]] std::optional<std::string> try_to_make_way(const std::string& path);
  void make_way(const std::string& path);

 private:
  struct Note;

  [[nodiscard]] std::string link_for(const Journal& journal, const std::string& path) const;
  [[nodiscard]] std::optional<Note> note_of(const std::string& path) const;
  [[nodiscard]] std::vector<std::string> paths_at_or_under(const std::string& path) const;
  void write(const Journal& journal, const Note& note);
  void erase(const std::string& path);

  friend void settle_left_folders(const std::string& notes);

  // By the folder's path. Another node may have removed the note since.
  std::map<std::string, const Journal*> journals_;
  // The notes of folders that the user has moved keep their names (moved_folders.hpp).
  std::map<std::string, std::string> moved_links_;
  // Folders that were found hidden with no spared removal. Until the next undo, such a note can
  // only go, so a listing of the notes tells as much as reading each.
  std::set<std::string> hidden_while_noted_;
};

// The tracer's own. Each look at a name for an undo goes by it (undo/place.hpp).
[[nodiscard]] LeftFolders& left_folders();

// Whether the job's listings of `folder` leave out that entry: a journal, a checkpoint, a hidden
// folder, or a removed file that FUSE is keeping for another node's tracer.
[[nodiscard]] bool is_hidden_from_job(const std::string& folder, std::string_view name);

// For a job that has ended, with the folder that has its `notes`. A folder that is still hidden is
// removed if it is empty and nobody can be working in it. Any other is named on standard error.
void settle_left_folders(const std::string& notes);

}  // namespace tocsin::snapshot::files
