#include "snapshot/files/recording/write_hashes.hpp"

#include <fcntl.h>

#include "snapshot/files/journal/pieces.hpp"

namespace tocsin::snapshot::files {
namespace {

using Effect = change::Write::Effect;

constexpr std::uint64_t write_size_max = 0x7ffff000;  // The kernel's limit for one call.
// `cp` asks for the whole file in each call, and may get a little at a time. So only this much of
// a copy is hashed before the call, and the rest once its size is known.
constexpr std::uint64_t copy_hashed_ahead_max = 16 << 20;

// Empty if the file's mode forbids it.
Descriptor open_to_read(int handle) {
  return Descriptor(open_undelegated(path_through(handle), O_RDONLY | O_NONBLOCK));
}

}  // namespace

WriteHashes::Call WriteHashes::plan(Handle handle, const change::Write& write,
                                    std::uint64_t begin) {
  const std::uint64_t size = cached_status_of(handle.descriptor).value_or(Status()).stamp.size;
  Call call{.change = write, .appends = begin == change::to_the_end};
  Written& planned = call.planned;
  planned = {.file = file_,
             .time_ns = wall_clock_ns(),
             .offset = call.appends ? size : begin,
             .size = write.effect == Effect::copies   ? std::min(write.size, write_size_max)
                     : write.effect == Effect::zeroes ? write.size
                                                      : 0,
             .may_move = call.appends || write.uses_own_offset};
  const std::uint64_t end_max = planned.end();  // The source may yet grow.
  planned.size = std::min(planned.size, write.source.size_in_file.value_or(UINT64_MAX));
  bool displaces = may_displace(planned, size);
  if (handle.journal.is_networked()) {
    // Ranks that fill a new part of a file in strides write into holes, and each look at one would
    // be a call to the server.
    displaces = displaces && (planned.offset < size_at_burst_ ||
                              written_.first_from(planned.offset).begin < planned.end());
    if (write.effect == Effect::copies) written_.add({planned.offset, end_max});
  }
  const ReadBytes known = edits_.take_read_bytes({planned.offset, planned.end()});
  const Descriptor file = displaces && !known ? open_to_read(handle.descriptor) : Descriptor();
  if (displaces && (known || file)) {
    try {
      read_displaced(planned, known ? known : bytes_of_file(file.get()));
    } catch (const Error&) {
      // The call will fail too, or else an undo keeps the rest of those blocks.
    }
  }
  return call;
}

std::uint64_t WriteHashes::log(Handle handle, const Written& write, const change::Source& source) {
  std::uint64_t size = 0;
  for (const Written& record : hash_pieces(write, source.read)) {
    handle.journal.writes().add(record);
    edits_.on_written(record);
    size += record.size;
  }
  return size;
}

WriteHashes::Call WriteHashes::start(Handle handle, Call call) {
  const change::Write& write = call.change;
  edits_.before_change(handle.journal.is_networked(), false);
  if (write.effect == Effect::copies && write.source.read) {
    Written ahead = call.planned;
    if (write.source.size_in_file && ahead.size > copy_hashed_ahead_max) {
      ahead.size = copy_hashed_ahead_max - ahead.offset % piece_size_max;
    }
    call.hashed = log(handle, ahead, write.source);
  }
  if (write.effect == Effect::zeroes) {
    handle.journal.writes().add(call.planned);
    edits_.on_written(call.planned);
  } else if (call.hashed == 0) {  // The log must still show that a call is under way.
    handle.journal.writes().add(WritesDone{file_});
  }
  ++call_count_;
  call.number = under_way_++ == 0 && !has_grants() ? call_count_ : 0;
  return call;
}

WriteHashes::Call WriteHashes::before(Handle handle, const change::Write& write,
                                      std::uint64_t begin) {
  return start(handle, plan(handle, write, begin));
}

WriteHashes::Call WriteHashes::before(Handle handle, const change::Truncate& truncate) {
  const change::Write write{.size = UINT64_MAX - truncate.size,
                            .effect = truncate.is_clone ? Effect::shifts : Effect::zeroes};
  Call call = plan(handle, write, truncate.size);
  call.clones_into_empty_file =
      truncate.is_clone && cached_status_of(handle.descriptor).value_or(Status()).stamp.size == 0;
  return start(handle, std::move(call));
}

void WriteHashes::after(Handle handle, const Call& call, std::optional<long> result,
                        const InodeState& left) {
  --under_way_;
  const Effect effect = call.change.effect;
  const bool may_have_written_part =
      !result || (*result < 0 && effect == Effect::copies && handle.journal.is_networked());
  if (result == 0 && call.clones_into_empty_file) {
    read_back(handle, {.file = file_, .time_ns = wall_clock_ns(), .size = left.stamp.size});
  } else if (may_have_written_part || (result == 0 && effect == Effect::shifts)) {
    is_exact_ = false;
  } else if (result > 0 && effect == Effect::copies) {
    log_result(handle, call, result.value(), left);
  }
  edits_.on_left(left.stamp.size);
  if (under_way_ > 0) return;
  handle.journal.writes().add(
      WritesDone{.file = file_, .is_exact = is_exact_ && is_idle(), .left = left});
  fold(handle, left.stamp.size, false);
}

// For a call that has written `count` bytes.
void WriteHashes::log_result(Handle handle, const Call& call, std::uint64_t count,
                             const InodeState& left) {
  const change::Write& write = call.change;
  const std::uint64_t end = call.planned.offset + count;
  const bool was_alone = call.number == call_count_ && !write.pushed_by && !write.is_transfer;
  const bool has_moved = call.appends
                             ? left.stamp.size != end
                             : write.uses_own_offset && !was_alone && write.offset() != end;
  if (has_moved) is_exact_ = false;
  if (count == call.hashed) return;

  Written actual = call.planned;
  actual.size = count;
  if ((end - 1) / piece_size_max != (call.planned.end() - 1) / piece_size_max)
    actual.displaced_tail.clear();
  if (write.source.read) {
    if (log(handle, actual, write.source) != count) is_exact_ = false;
  } else if (!has_moved) {
    read_back(handle, actual);
  }
}

// Only for bytes that no earlier look can show, such as those that `splice` takes from a pipe.
void WriteHashes::read_back(Handle handle, const Written& write) {
  const Descriptor file = open_to_read(handle.descriptor);
  const auto read = [&](std::uint64_t from, std::span<std::byte> out) {
    return std::max<ssize_t>(::pread(file.get(), out.data(), out.size(), write.offset + from), 0);
  };
  if (log(handle, write, {read}) != write.size) is_exact_ = false;
}

void WriteHashes::before_unseen_changes(Handle handle) {
  is_exact_ = false;
  edits_.on_unseen_changes();
  handle.journal.writes().add(WritesDone{file_});
  commit(handle);
}

void WriteHashes::commit(Handle handle) {
  handle.journal.writes().commit();
  handle.journal.commit();
}

void WriteHashes::on_brought_in(Handle handle, const InodeState& state) {
  read_back(handle, {.file = file_, .time_ns = wall_clock_ns(), .size = state.stamp.size});
  edits_.on_brought_in();
  handle.journal.writes().add(WritesDone{file_, is_exact_ && is_idle(), false, state});
}

void WriteHashes::before_grant(Handle handle, bool is_new) {
  if (!has_grants()) {
    handle.journal.writes().add(WritesDone{file_});
    // A loss of power cannot leave an older record that passes for the file's last, if none exists.
    if (!is_new || call_count_ > 0 || handle.journal.is_networked()) handle.journal.commit_write();
  }
  edits_.before_change(handle.journal.is_networked(), true);
  ++grant_count_;
  ++call_count_;  // A call that is under way is no longer alone.
}

void WriteHashes::on_covered_write(Handle handle, const Written& write) {
  if (handle.journal.is_networked()) written_.add({write.offset, write.end()});
  handle.journal.writes().buffer(write);
  edits_.on_written(write);
}

void WriteHashes::after_grant(Handle handle, bool is_exact, const InodeState& left) {
  --grant_count_;
  is_exact_ = is_exact_ && is_exact;
  handle.journal.writes().add(
      WritesDone{.file = file_, .is_exact = is_exact_ && is_idle(), .left = left});
  fold(handle, left.stamp.size, false);
}

void WriteHashes::before_burst_end(Handle handle, std::uint64_t size) {
  fold(handle, size, true);
  handle.journal.writes().commit();
}

void WriteHashes::fold(Handle handle, std::uint64_t size, bool is_closing) {
  WriteLog& log = handle.journal.writes();
  if (!is_idle() || !log.should_fold(file_, size, is_closing)) return;
  const Descriptor file = open_to_read(handle.descriptor);
  if (file && !log.fold(file_, file.get(), !is_exact_, edits_.take_has_saved_own()))
    is_exact_ = false;
}

}  // namespace tocsin::snapshot::files
