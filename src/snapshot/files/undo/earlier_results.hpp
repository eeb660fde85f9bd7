// What undos have taken out of the job's results, for as long as the job may fail to make it alike
// again (recording/lost_work.hpp). It lies in the folder `earlier` of their journal, in the form of
// kept bytes. The user is told of it only if it moves to the kept folder.
//
//   .for.NODE   That logical node has yet to use again all that its lost work had used.
#pragma once

#include "snapshot/files/undo/kept_folder.hpp"

namespace tocsin::snapshot::files {

class EarlierResults {
 public:
  explicit EarlierResults(const Journal& journal)
      : journal_(journal), path_(journal.path("earlier")) {}

  // Asks undos to hold the results, until `release`. Throws Error.
  void ask_for(NodeId node) const;
  void release(NodeId node) const;
  // The nodes that have asked. Throws Error.
  [[nodiscard]] std::vector<NodeId> askers() const;

  // Copies those bytes of `file`. Nothing says yet that they will be needed, so if they would crowd
  // the disk, or cannot be written, this holds no more.
  void hold(int file, const Extents& bytes, const KeptFolder::Names& names);
  // Moves them to the kept folder, and releases all nodes. True on one node only. Throws Error.
  bool keep() const;
  // For a job that needs their room. Throws Error.
  void drop() const;
  // The same once no node asks for them. It may run on another thread.
  void drop_if_released() const;

 private:
  const Journal& journal_;
  std::string path_;
  std::uint64_t held_size_ = 0;
  bool has_failed_ = false;
};

}  // namespace tocsin::snapshot::files
