#pragma once

#include <vector>

#include "snapshot/files/recording/own_bytes.hpp"

namespace tocsin::snapshot::files {

// A node saves each old byte once between two cuts. So if somebody edits a file between two of the
// job's writes, the second write would destroy that edit without a trace, though the job may have
// read it and acted on it, as with a steering file. So these bytes are read before they are
// overwritten, and saved once more unless they are as this node has left them:
//
//   After a pause in which the file's time has moved       All
//   If the time cannot tell, as on a file server           Those that this node has written
//   ... and the job has come back to the file by its name  Also those that others have appended,
//                                                          and all of a small file
//
// Only an undo has all nodes' hashes, and can tell whose the bytes were
// (Authorship::find_overwritten).
class PossibleEdits {
 public:
  // Somebody other than this node has changed the file, which now has `size` bytes. `saved` are its
  // old bytes that the journal has.
  void on_changed(std::uint64_t size, const Extents& saved);
  // Somebody may have, but the file's time cannot tell, as on a file server.
  void on_doubt(std::uint64_t size, const Extents& saved);

  void on_burst(std::uint64_t size);
  // Before a call or a grant.
  void before_change(bool is_cached, bool is_grant);
  void on_written(const Written& write) { own_.add(write); }
  void on_left(std::uint64_t size) { size_left_ = size; }
  // The contents that a file arrives with are this node's, but a later write saves them as old.
  void on_brought_in() { has_saved_own_ = true; }
  // Nothing can be proven of such a file, as of one that is mapped.
  void on_unseen_changes() { is_untracked_ = true; }

  // No write to these bytes may go unseen.
  [[nodiscard]] const Extents& suspect() const { return suspect_; }
  [[nodiscard]] const Extents& written() const { return own_.written(); }
  // Returns the runs of blocks that a write to `range` has to save, unless they are this node's.
  // To read a large file that is only being removed would slow every job with temporary files.
  [[nodiscard]] std::vector<Extent> take(Extent range, const Extents& saved, bool is_removal);
  // Drops those runs that are as this node has left them. False if `file` cannot be read.
  [[nodiscard]] bool try_to_drop_own(int file, std::vector<Extent>& runs);
  // Reads `range` from what that has just read. Empty if that lacks a part of it.
  [[nodiscard]] ReadBytes take_read_bytes(Extent range);
  // Whether bytes that this node may have written have been saved, since the last call.
  [[nodiscard]] bool take_has_saved_own() { return std::exchange(has_saved_own_, false); }

 private:
  [[nodiscard]] bool is_own(int file, Extent blocks);
  [[nodiscard]] bool is_small() const { return first_size_.value_or(0) <= small_file_size_max; }

  OwnBytes own_;
  std::optional<std::uint64_t> first_size_;
  std::uint64_t size_left_ = 0;  // By this node's last write.
  Extents suspect_;
  Extents due_;  // The bytes that the last `take` has asked about.
  std::uint64_t read_from_ = 0;
  Bytes read_;
  bool is_cached_ = false;
  bool has_other_writers_ = false;
  bool has_had_grant_ = false;
  bool is_untracked_ = false;
  bool has_saved_own_ = false;
};

}  // namespace tocsin::snapshot::files
