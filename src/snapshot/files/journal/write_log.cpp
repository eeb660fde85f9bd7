#include "snapshot/files/journal/write_log.hpp"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <ranges>

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/journal/lane_file.hpp"
#include "snapshot/files/journal/pieces.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr Duration sync_interval_max = 500ms;
constexpr int time_per_sync_time = 20;
constexpr Duration debt_max = 1s;

// A fold reads back all that the node has written to the file since the checkpoint. That is at most
// this many bytes for each byte of the records that it folds.
constexpr std::uint64_t bytes_read_per_log_byte = 32;
constexpr std::uint64_t fold_size_min = 256 << 10;
constexpr std::uint64_t closing_fold_size_min = 16 << 10;
constexpr std::uint64_t rewrite_size_min = 1 << 20;

}  // namespace

WriteLog::WriteLog(const std::string& undo_log, bool synchronous)
    : path_(Journal::sibling_of(undo_log, "writes")),
      synchronous_(synchronous),
      log_(path_, synchronous) {}

void WriteLog::append(LogWriter& log, File& file, Entry entry) const {
  // An inexact record may precede a call, whose sync can be the last of those for each write.
  if (auto* done = std::get_if<WritesDone>(&entry))
    done->is_next_synced = syncs_each_write_ && done->is_exact;
  const std::uint64_t offset = log.size();
  log.buffer(0, 0, entry);
  file.log_bytes += log.size() - offset;
  if (const auto* write = std::get_if<Written>(&entry)) {
    file.offsets.push_back(offset);
    if (!write->hashes.empty()) file.written_bytes += write->size;
    file.done.reset();
  } else {
    file.done = std::get<WritesDone>(entry);
  }
}

void WriteLog::add(const Written& write) {
  buffer(write);
  flush();
}

void WriteLog::buffer(const Written& write) {
  has_unsynced_write_ = true;
  append(log_, files_[write.file], write);
}

void WriteLog::add(const WritesDone& done) {
  has_unsynced_write_ = has_unsynced_write_ || !done.is_exact;
  append(log_, files_[done.file], done);
  flush();
}

bool WriteLog::commit_if_due() {
  if (!synchronous_) return true;
  if (!syncs_each_write_ && Clock::now() < synced_at_ + sync_interval_max) return false;
  const Instant start = Clock::now();
  commit();
  syncs_each_write_ = in_debt_until_ < start + debt_max;
  synced_at_ = Clock::now();
  in_debt_until_ =
      std::min(std::max(in_debt_until_, start) + (synced_at_ - start) * time_per_sync_time,
               synced_at_ + 10 * debt_max);
  return true;
}

void WriteLog::commit() {
  if (std::exchange(has_unsynced_write_, false)) log_.commit();
}

bool WriteLog::should_fold(FileKey file, std::uint64_t size, bool is_closing) const {
  const auto found = files_.find(file);
  if (found == files_.end()) return false;
  const File& state = found->second;
  const std::uint64_t to_read = std::min(state.written_bytes, size);
  return state.log_bytes > 2 * state.folded_bytes + to_read / bytes_read_per_log_byte +
                               (is_closing ? closing_fold_size_min : fold_size_min);
}

// The old records stay true, so it does not matter when they leave the log.
bool WriteLog::fold(FileKey file, int opened, bool keeps_moved, bool keeps_old) {
  File& state = files_.at(file);
  if (!state.done) return true;
  state.folded_bytes = state.log_bytes;  // A fold that fails is not tried again at once.
  PieceMatcher::Folded folded;
  try {
    const LogReader reader(path_);
    std::vector<Written> writes;
    std::vector<const Written*> pointers;
    writes.reserve(state.offsets.size());
    pointers.reserve(state.offsets.size());
    for (const std::uint64_t offset : state.offsets)
      pointers.push_back(&writes.emplace_back(std::get<Written>(reader.record_at(offset).entry)));
    folded = PieceMatcher(opened, pointers).fold(keeps_moved);
  } catch (const Error&) {
    return true;  // Another node may have removed the file.
  }
  File next;
  for (const Written& write : folded.writes) append(log_, next, write);
  WritesDone done = state.done.value();
  done.is_exact = done.is_exact && folded.is_whole;
  append(log_, next, done);
  flush();
  next.folded_bytes = next.log_bytes;
  next.kept = std::move(state.kept);
  // Another node that has overwritten some of the bytes has saved them too.
  if (keeps_old || (!folded.is_whole && !keeps_moved)) {
    std::ranges::copy(state.offsets, std::back_inserter(next.kept));
  } else {
    folded_away_ += state.log_bytes;
  }
  state = std::move(next);
  if (folded_away_ > std::max(log_.size() / 2, rewrite_size_min)) drop_folded_records();
  return folded.is_whole;
}

void WriteLog::drop_folded_records() {
  const std::string draft = Journal::sibling_of(path_, "writes-draft");
  ::unlink(draft.c_str());
  LogWriter log(draft, synchronous_);
  std::map<FileKey, File> files;
  {
    const LogReader reader(path_);
    for (const auto& [key, old] : files_) {
      File& file = files[key] = {.folded_bytes = old.folded_bytes};
      // An empty write stands for those that are dropped.
      if (old.folded_bytes > 0) log.append(0, 0, Written{.file = key});
      for (const std::uint64_t offset : old.kept) {
        file.kept.push_back(log.size());
        log.buffer(0, 0, reader.record_at(offset).entry);
      }
      for (const std::uint64_t offset : old.offsets)
        append(log, file, reader.record_at(offset).entry);
      if (old.done) append(log, file, *old.done);
    }
  }
  log.commit();
  checked(::rename(draft.c_str(), path_.c_str()), "replace " + shown(path_));
  log_ = std::move(log);
  files_ = std::move(files);
  folded_away_ = 0;
  if (synchronous_) sync_path(parent_of(path_));
}

std::map<FileKey, LoggedWrites> read_write_log(const std::string& undo_log) {
  std::map<FileKey, LoggedWrites> files;
  bool is_final = false;
  const auto on_record = [&](Record record, std::uint64_t) {
    if (auto* write = std::get_if<Written>(&record.entry)) {
      LoggedWrites& file = files[write->file];
      file.lacks_overwritten |= write->size == 0;
      if (write->size > 0) file.writes.push_back(std::move(*write));
      file.is_exact = is_final = false;
    } else if (const auto* done = std::get_if<WritesDone>(&record.entry)) {
      LoggedWrites& file = files[done->file];
      file.left.push_back(done->left);
      file.is_exact = done->is_exact;
      is_final = done->is_next_synced;
    }
  };
  bool is_damaged = false;
  try {
    LogReader(Journal::sibling_of(undo_log, "writes")).for_each(on_record);
    for (Written& write : read_left_lanes(undo_log)) on_record({.entry = std::move(write)}, 0);
  } catch (const Error&) {
    is_damaged = true;
  }
  for (LoggedWrites& file : files | std::views::values) {
    file.is_exact = file.is_exact && !is_damaged;
    file.is_final = is_final;
  }
  return files;
}

}  // namespace tocsin::snapshot::files
