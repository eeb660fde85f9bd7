// A log is a file of records that one process appends to. Each has its offset, its size, its
// format and a checksum in front. Every format keeps that header, so that it can be refused by
// name.
#pragma once

#include <functional>

#include "snapshot/files/journal/records.hpp"

namespace tocsin::snapshot::files {

// The most that an OldBytes record holds.
inline constexpr std::size_t old_bytes_max = 1 << 20;

// Throws Error.
class LogWriter {
 public:
  // If `synchronous`, a commit reaches the disk or the file server.
  LogWriter(std::string path, bool synchronous);

  [[nodiscard]] const std::string& path() const { return path_; }
  [[nodiscard]] std::uint64_t committed() const { return committed_; }
  [[nodiscard]] std::uint64_t size() const { return size_; }
  void append(std::uint64_t time, std::uint64_t call, Entry entry);
  // The same, but the record reaches the file only with the next `append`, `flush` or `commit`.
  void buffer(std::uint64_t time, std::uint64_t call, Entry entry);
  void flush();
  void commit();
  // Takes back the records that were committed last.
  void retract();

 private:
  void write(std::size_t count, bool syncs);

  std::string path_;
  bool synchronous_;
  Descriptor file_;
  Bytes unsynced_;            // The end of the log.
  std::size_t buffered_ = 0;  // So many of those bytes have yet to be written.
  std::uint64_t size_ = 0;
  std::uint64_t committed_ = 0;
  std::uint64_t committed_before_ = 0;
};

// A log cannot show that its own end has been lost, so a second file notes how much of it has been
// synced. That file is never waited for, and may lag. These throw Error.
void write_log_size(int file, std::uint64_t size, std::string_view path);
// Zero if the note is missing or torn.
[[nodiscard]] std::uint64_t read_log_size(const std::string& path);

// Throws Error.
class LogReader {
 public:
  explicit LogReader(std::string path);

  // Visits the records, each with its offset, up to the first that a crash has torn. Throws if one
  // that had been committed is damaged, as later records or `committed` show, and if a record
  // has another format.
  void for_each(const std::function<void(Record, std::uint64_t offset)>& visit,
                std::uint64_t committed = 0) const;
  [[nodiscard]] Record record_at(std::uint64_t offset) const;

 private:
  struct Frame {
    Record record;
    std::uint64_t end = 0;
  };

  // Empty if there is no whole one.
  [[nodiscard]] std::optional<Frame> frame_at(std::uint64_t offset) const;
  [[noreturn]] void throw_damaged() const;

  std::string path_;
  Descriptor file_;
};

}  // namespace tocsin::snapshot::files
