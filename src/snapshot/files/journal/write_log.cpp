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
constexpr std::size_t lone_pieces_min = 4;
constexpr std::uint64_t rewrite_size_min = 1 << 20;

// Takes out the long writes that no other overlaps. No fold could shorten those, and they are most
// of a file whose headers alone are rewritten, so a fold need not read it all.
std::vector<Written> take_lone_writes(std::vector<Written>& writes) {
  std::ranges::stable_sort(writes, {}, &Written::time_ns);
  Extents written;
  Extents
      rewritten;  // Whole blocks, since a hole's piece matches only once all others are taken back.
  const auto add_blocks = [&](Extent part) {
    rewritten.add({part.begin - part.begin % piece_size_max,
                   saturated_sum(part.end | (piece_size_max - 1), 1)});
  };
  for (const Written& write : writes) {
    for (const Extent part : written.within({write.offset, write.end()})) add_blocks(part);
    if (write.hashes.empty()) {
      for (const std::uint64_t edge : {write.offset, write.end()}) add_blocks({edge, edge});
    } else {
      written.add({write.offset, write.end()});
    }
  }
  const auto lone = std::ranges::stable_partition(writes, [&](const Written& write) {
    return write.hashes.size() < lone_pieces_min ||
           rewritten.first_from(write.offset).begin < write.end();
  });
  std::vector<Written> taken(std::move_iterator(lone.begin()), std::move_iterator(lone.end()));
  writes.erase(lone.begin(), lone.end());
  return taken;
}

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
    writes.reserve(state.offsets.size());
    for (const std::uint64_t offset : state.offsets)
      writes.push_back(std::get<Written>(reader.record_at(offset).entry));
    std::vector<Written> lone = take_lone_writes(writes);
    std::vector<const Written*> pointers(writes.size());
    std::ranges::transform(writes, pointers.begin(), [](const Written& each) { return &each; });
    folded = PieceMatcher(opened, pointers).fold(keeps_moved);
    // The old records may stay in the log. If one were taken back first, no new one would match.
    for (Written& write : folded.writes)
      write.time_ns += write.hashes.empty() || write.may_move ? 0 : 1;
    std::ranges::move(lone, std::back_inserter(folded.writes));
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
