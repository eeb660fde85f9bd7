#pragma once

#include "snapshot/files/undo/authorship.hpp"
#include "snapshot/files/undo/earlier_results.hpp"

namespace tocsin::snapshot::files {

// Stands between an undo and each regular file that it is about to cut, overwrite, replace or
// remove, and first keeps whatever is not proven to be the job's. Members throw Error, and the undo
// must then leave the file alone.
//
// `handle` is the file that the step acts on, opened with O_PATH, and `path` its name.
class Rescue {
 public:
  // With `discards` it does nothing: the user has given --protect-discard.
  Rescue(const Journal& journal, const Authorship& authorship, bool discards);

  // Keeps what somebody else has written to the file, and the job has overwritten since.
  void before_undo(const Lineage::File& file);
  // Only the first call for a file reads it, unless somebody changes it between two calls. Here
  // `handle` is open for writing. Where it can be, it is leased, which holds off other writers
  // until it is closed. False if they are not held off, and their bytes matter.
  bool before_change(const History::Step& step, int handle, const std::string& path);
  void after_change(const History::Step& step, int file);
  // The file keeps a name, since somebody may yet write to it through a descriptor. With
  // `offers_inode`, the job may get it back when it makes `path` again (KeptFolder::has_offer).
  void before_removal(const History::Step& step, const std::string& path,
                      bool offers_inode = false);
  // For a file whose bytes the job has written, but cannot write again.
  void keep_whole(int handle, const std::string& path);
  // Before any step: keeps all that the job has written, until it has written the same again.
  void keep_results();
  void after_undo(bool is_share) const { folder_.after_undo(is_share); }
  // Calls `replace`, which puts a copy in the file's place. The file keeps a name, since a program
  // that this host cannot see may have it open.
  void around_replacement(const History::Step& step, int handle, const std::string& path,
                          const std::function<void()>& replace);

  [[nodiscard]] KeptFolder& folder() { return folder_; }
  // For the user: the bytes that have been kept so far.
  [[nodiscard]] const std::vector<KeptFile>& kept() const { return kept_; }

 private:
  using File = Lineage::File;

  [[nodiscard]] const File& file_of(const History::Step& step) const;
  [[nodiscard]] KeptFolder::Names names_of(const File& file, const std::string& path) const;
  [[nodiscard]] bool is_rescued(const File& file, const Status& status) const;
  void keep_bytes(const File& file, int opened, const Extents& bytes, const std::string& path);
  void keep_own(const File& file, int opened, const Extents& bytes, const std::string& path);
  void lease(int handle, FileId id);
  void rescue_and_lease(const File& file, int handle, const std::string& path, bool loses_all);
  void rescue(const File& file, int opened, const std::string& path, bool loses_all);

  const Journal& journal_;
  const Authorship& authorship_;
  KeptFolder folder_;
  bool discards_;
  std::optional<KeptFolder::Reason> reason_to_keep_all_;
  std::optional<EarlierResults> earlier_;  // Set if a node has asked for them.
  File unknown_file_;                      // For a step that the lineage has no file for.
  std::map<std::pair<const File*, FileId>, Stamp> rescued_;  // As the undo has left each.
  std::set<FileId> held_open_;  // By other processes, for longer than `lease` waits.
  std::vector<KeptFile> kept_;
};

}  // namespace tocsin::snapshot::files
