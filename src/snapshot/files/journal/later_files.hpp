// A backup of a stopped run may be unpacked over a working folder in which the run has since gone
// on, or has finished. The backup's journal knows nothing of the files that the later run made, and
// the resumed job would meet them:
//
//   Monday     the job stops, and its folder is backed up
//   Tuesday    it resumes, makes `part-1` and finishes, which removes the journal
//   Wednesday  the backup is unpacked, and `part-1` stays
//
// Nothing tells such a file from one that the user made on Tuesday, so either refuses the resume,
// unless an extended attribute proves that no job has run there since Monday. The working folder
// has one, and so has each folder outside it in which a job has written. See
// journal/undo-records-beside-files.md.
#pragma once

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// When the inode was made: its time of birth, or its ctime if the file system does not say.
[[nodiscard]] inline std::int64_t made_ns(const Status& status) {
  return status.born_ns != 0 ? status.born_ns : status.changed_ns;
}

// A file that `tar`, `rsync -a` or `cp -a` has put back was made after its last modification.
[[nodiscard]] bool is_from_backup(const Status& status);

// Sets that attribute, where the file system allows. Throws Error.
void note_start(const std::string& folder, std::int64_t time_ns);

// If `journal` is a copy from a clean stop, returns something that was made or written between that
// stop and the copy's arrival: beside it at any depth, or in another folder that the job wrote to
// (noted_folders.hpp). If a backup has been unpacked over it, returns a mark of the later job.
// Otherwise the result is empty. It skips the checkpoints, the `ignored` paths and this process's
// own output. Throws Error.
[[nodiscard]] std::string find_later_file(const std::string& journal,
                                          const std::string& checkpoint_folder,
                                          const std::vector<std::string>& ignored);

}  // namespace tocsin::snapshot::files
