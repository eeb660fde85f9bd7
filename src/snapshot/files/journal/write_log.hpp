// Beside each undo log lies a *write log*, with the hashes of what that node writes (pieces.hpp).
// Its records are evidence, and no undo depends on them: bytes whose record is lost are kept
// instead of destroyed. So a lost cache can cost proof, but never data.
//
// A record is logged before its write starts, so killing a rank, a tracer or a whole node loses
// none. A file server's client, or a loss of power, can lose a record that was not synced, and keep
// its write. So in a synchronous journal each record is synced before its write, for as long as
// that takes under a twentieth of the time. Beyond that, records are synced twice a second.
// See journal/proving-whose-bytes.md.
#pragma once

#include <map>

#include "base/time.hpp"
#include "snapshot/files/journal/log.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class WriteLog {
 public:
  WriteLog(const std::string& undo_log, bool synchronous);

  void add(const Written& write);
  void add(const WritesDone& done);
  // For a write that a lane has noted. The lane has to keep that note until `flush`.
  void buffer(const Written& write);
  void flush() { log_.flush(); }
  // Call it after `add` and before the write. Returns whether the records are now where every
  // undo that starts later will find them.
  bool commit_if_due();
  void commit();
  [[nodiscard]] bool syncs_each_write() const { return synchronous_ && syncs_each_write_; }

  // Whether the records of `file` take much more room than its `size` calls for. Once the file
  // is closed, less room counts as much.
  [[nodiscard]] bool should_fold(FileKey file, std::uint64_t size, bool is_closing) const;
  // Replaces them by fewer, with the help of `opened`, which reads that file. No write to it may be
  // under way. Returns false if some of the bytes are now unproven.
  // With `keeps_old` they stay in the log, since they may prove bytes that the journal has saved.
  bool fold(FileKey file, int opened, bool keeps_moved, bool keeps_old);

 private:
  struct File {
    std::vector<std::uint64_t> offsets;  // Of its Written records in the log.
    std::vector<std::uint64_t> kept;     // Of those that have been folded, but have to stay.
    std::uint64_t log_bytes = 0;         // That those and its WritesDone records take.
    std::uint64_t written_bytes = 0;     // That those cover, some of them many times over.
    std::uint64_t folded_bytes = 0;      // `log_bytes` after the last fold.
    std::optional<WritesDone> done;      // Unless a Written record has come after it.
  };

  void append(LogWriter& log, File& file, Entry entry) const;
  void drop_folded_records();

  std::string path_;
  bool synchronous_;
  LogWriter log_;
  std::map<FileKey, File> files_;
  std::uint64_t folded_away_ = 0;  // The bytes in the log that belong to no entry of `files_`.
  bool has_unsynced_write_ = false;
  bool syncs_each_write_ = true;
  Instant synced_at_;
  Instant in_debt_until_;  // Each sync adds a multiple of its time.
};

// What one write log says about one file.
struct LoggedWrites {
  std::vector<Written> writes;
  std::vector<InodeState> left;  // By each run of calls.
  // No call was under way at the last record, and all have landed as recorded.
  bool is_exact = false;
  // No later write can have started without leaving a record, whatever became of the node.
  bool is_final = false;
  // Folded records have left the log, so `writes` no longer prove all that the file has held.
  bool lacks_overwritten = false;
};

// A log that is missing or damaged gives what it can, none of it exact.
[[nodiscard]] std::map<FileKey, LoggedWrites> read_write_log(const std::string& undo_log);

}  // namespace tocsin::snapshot::files
