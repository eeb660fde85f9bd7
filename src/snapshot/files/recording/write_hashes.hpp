#pragma once

#include "snapshot/files/extents.hpp"
#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/possible_edits.hpp"

namespace tocsin::snapshot::files {

// Logs the hashes of one node's writes to one file, between one cut and the next, so that an undo
// can prove those bytes to be the job's (journal/pieces.hpp). Members throw Error.
class WriteHashes {
 public:
  // The file, as the burst that is under way holds it.
  struct Handle {
    Journal& journal;
    int descriptor = -1;  // Opened with O_PATH.
  };

  // A call that has been logged, and has yet to return.
  struct Call {
    change::Write change;
    Written planned;           // Its range, and what that displaces.
    std::uint64_t hashed = 0;  // How many of its bytes have been logged.
    bool appends = false;
    bool clones_into_empty_file = false;
    std::uint64_t number = 0;  // Zero if another call was under way when it began.
  };

  WriteHashes() = default;
  explicit WriteHashes(FileKey file) : file_(file) {}

  void on_burst(const Status& status) { edits_.on_burst(size_at_burst_ = status.stamp.size); }
  // `begin` is the result of the write's `offset`.
  [[nodiscard]] Call before(Handle handle, const change::Write& write, std::uint64_t begin);
  [[nodiscard]] Call before(Handle handle, const change::Truncate& truncate);
  // `result` is empty if the process has died in the call. `left` is the file's state after it.
  void after(Handle handle, const Call& call, std::optional<long> result, const InodeState& left);
  // The file may differ from what the calls have written, as after a store through a mapping.
  void before_unseen_changes(Handle handle);
  // The job has brought the file in from where no write is recorded, with all that it holds.
  void on_brought_in(Handle handle, const InodeState& state);
  void before_burst_end(Handle handle, std::uint64_t size);
  // Of the hashes so far, and of the records by which an undo finds them.
  static void commit(Handle handle);

  // See ChangedRanges::written.
  [[nodiscard]] std::optional<Extents> exactly_written() const {
    return is_exact_ ? std::optional(written_) : std::nullopt;
  }

  // For writes that do not stop (grants.hpp). To an undo, a grant looks like a call under way.
  void before_grant(Handle handle, bool is_new);
  void on_covered_write(Handle handle, const Written& write);
  void after_grant(Handle handle, bool is_exact, const InodeState& left);

  [[nodiscard]] FileKey file() const { return file_; }
  [[nodiscard]] PossibleEdits& edits() { return edits_; }
  [[nodiscard]] bool is_exact() const { return is_exact_; }
  [[nodiscard]] std::uint64_t size_at_burst() const { return size_at_burst_; }
  [[nodiscard]] bool has_calls() const { return under_way_ > 0; }
  [[nodiscard]] bool has_grants() const { return grant_count_ > 0; }
  [[nodiscard]] bool is_idle() const { return !has_calls() && !has_grants(); }

 private:
  [[nodiscard]] Call plan(Handle handle, const change::Write& write, std::uint64_t begin);
  [[nodiscard]] Call start(Handle handle, Call call);
  // Returns how many bytes `read` had.
  std::uint64_t log(Handle handle, const Written& write, const change::Source& source);
  void log_result(Handle handle, const Call& call, std::uint64_t count, const InodeState& left);
  void read_back(Handle handle, const Written& write);
  void fold(Handle handle, std::uint64_t size, bool is_closing);

  FileKey file_;
  bool is_exact_ = true;  // As in WritesDone.
  unsigned under_way_ = 0;
  unsigned grant_count_ = 0;
  std::uint64_t call_count_ = 0;
  std::uint64_t size_at_burst_ = 0;
  Extents written_;  // Only on a file server.
  PossibleEdits edits_;
};

}  // namespace tocsin::snapshot::files
