#include "snapshot/image/covered_writes.hpp"
#include "snapshot/image/diversion.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstring>
#include <new>
#include <span>
#include <utility>

#include "base/checksum.hpp"
#include "base/time.hpp"
#include "base/unwatched.hpp"
#include "base/wire.hpp"
#include "snapshot/image/signals.hpp"
#include "snapshot/image/system_call.hpp"
#include "snapshot/image/write_lane.hpp"

namespace tocsin::image {
namespace {

using Found = WrittenRanges::Found;
using Note = WriteLane::Note;

constexpr std::uint64_t block_size = WriteLane::block_size;
// A lane has room for two notes of such a write: a second is needed if it falls short.
constexpr std::size_t write_size_max = 48 << 20;
// A quiet log is better proved by writes that stop. So a descriptor's number has to earn its
// grants, at first and after a refusal: by 32 writes, or by fewer that add up to 512 KiB.
constexpr std::uint32_t credit_for_query = 32;
constexpr std::size_t bytes_per_credit = 16 << 10;

// The kernel would put a lane into a hole that the program has left, and may yet map again.
constexpr std::uint64_t lanes_address = Mailbox::address + (1UL << 33);
constexpr std::uint64_t lane_stride = 1 << 20;
static_assert(sizeof(WriteLane) <= lane_stride);

constexpr std::uint64_t table_address = lanes_address + 8 * lane_stride;

struct MappedLane {
  WriteLane* lane = nullptr;
  std::uint64_t number = 0;
};

struct Displaced {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;  // Zeros at the end are left out.
  std::array<std::byte, block_size> bytes{};
};

// The kernel zeroes this in a forked child.
struct State {
  bool is_enabled = true;
  std::atomic<bool> is_locked = false;  // One thread at a time. Meanwhile the others' writes stop.
  std::array<MappedLane, 5> lanes{};    // One for each file system, and one for pipes.
  WrittenTable* table = nullptr;        // It is mapped before any lane.
  std::atomic<bool> has_lane = false;
  std::array<std::atomic<std::uint32_t>, 512> credit{};  // By descriptor, modulo their number.
  std::array<std::byte, block_size> block{};  // For one that several pieces of a write share.
  // Of the last write to a range, such as a header, by the hash of that range.
  std::array<std::uint64_t, 4096> last_hashes{};
  std::array<std::byte, 4 * block_size> rewritten{};  // Any longer rewrite stops.
  std::array<Displaced, 2> displaced{};               // By the present write, at its two ends.
};

State* state = nullptr;
std::atomic<bool> has_state = false;

struct Write {
  int descriptor = -1;
  std::optional<off_t> offset;
  std::size_t size = 0;
  std::array<iovec, 8> pieces{};  // A C++ stream passes two, and `writev` of more than 8 stops.
  std::size_t piece_count = 0;

  void add(ByteView piece) {
    if (!piece.empty())
      pieces[piece_count++] = {const_cast<std::byte*>(piece.data()), piece.size()};
    size += piece.size();
  }
  [[nodiscard]] ByteView piece(std::size_t index) const {
    return {static_cast<const std::byte*>(pieces[index].iov_base), pieces[index].iov_len};
  }
  [[nodiscard]] Write at(off_t place) const {
    return {descriptor, place, size, pieces, piece_count};
  }
  // The write of `count` of its bytes, which follow the first `skipped`.
  [[nodiscard]] Write part(std::size_t skipped, std::size_t count) const {
    Write part{descriptor, offset ? std::optional<off_t>(*offset + skipped) : std::nullopt};
    for (std::size_t index = 0; index < piece_count; ++index) {
      const ByteView rest = piece(index).subspan(std::min(skipped, piece(index).size()));
      skipped -= piece(index).size() - rest.size();
      part.add(rest.first(std::min(rest.size(), count - part.size)));
    }
    return part;
  }
  ByteView copy_to(std::byte* out) const {
    std::byte* end = out;
    for (std::size_t index = 0; index < piece_count; ++index)
      end = std::ranges::copy(piece(index), end).out;
    return {out, size};
  }
  // Those of one block. They are copied only if several pieces have them.
  [[nodiscard]] ByteView bytes_at(std::size_t skipped, std::size_t count) const {
    if (piece_count == 1) return piece(0).subspan(skipped, count);
    const Write block = part(skipped, count);
    return block.piece_count == 1 ? block.piece(0) : block.copy_to(state->block.data());
  }
  [[nodiscard]] long run(std::uint32_t mark) const {
    if (piece_count > 1)
      return system_call(offset ? SYS_pwritev : SYS_writev, descriptor, pieces.data(), piece_count,
                         offset.value_or(0), descriptor, mark);
    return system_call(offset ? SYS_pwrite64 : SYS_write, descriptor, pieces[0].iov_base, size,
                       offset.value_or(0), descriptor, mark);
  }
};

// What has become of a write on the fast path.
struct Attempt {
  std::optional<long> result;  // Empty if the write has not been made, and so has to stop.
  bool has_grant = false;      // The descriptor has a usable one, so a query would gain nothing.
  std::optional<off_t> reserved_at;  // The descriptor's offset has been moved on from here.
};

// It asks no file server. On NFS an `fstat` would first write back all that is cached.
bool get_cached_status(int descriptor, struct statx& status) {
  return system_call(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                     STATX_BASIC_STATS, &status, unwatched_mark) == 0;
}

long seek_by(int descriptor, long distance) {
  return system_call(SYS_lseek, descriptor, distance, SEEK_CUR, 0, descriptor, unwatched_mark);
}

long offset_of(int descriptor) { return seek_by(descriptor, 0); }

// A bad buffer has to give EFAULT, and no crash in the hash. rt_sigprocmask reads its set before it
// rejects an unknown request, so it tests one page and changes nothing.
bool is_readable(const iovec& piece) {
  const std::uint64_t first = as_argument(piece.iov_base);
  const std::uint64_t end = first + piece.iov_len;
  if (first < block_size || end < first) return false;
  for (std::uint64_t page = first - first % block_size; page < end; page += block_size) {
    if (system_call(SYS_rt_sigprocmask, -1, page, 0, sizeof(SignalSet)) != -EINVAL) return false;
  }
  return true;
}

void unmap(MappedLane& mapped) {
  if (mapped.lane != nullptr) system_call(SYS_munmap, mapped.lane, sizeof(WriteLane));
  mapped = {};
}

// Null if it fails. In a container with its own pids, the path leads nowhere, or to another
// process's file.
template <typename Shared>
Shared* map_shared(const GrantQuery::SharedFile& shared, std::uint64_t place) {
  const char* path = shared.path.data();
  const auto file =
      static_cast<int>(system_call(SYS_open, path, O_RDWR | O_CLOEXEC, 0, 0, path, unwatched_mark));
  if (file < 0) return nullptr;
  struct statx status {};
  const long address = get_cached_status(file, status) && status.stx_ino == shared.inode
                           ? system_call(SYS_mmap, place, sizeof(Shared), PROT_READ | PROT_WRITE,
                                         MAP_SHARED | unwatched_mapping_flags, file, 0)
                           : -1;
  system_call(SYS_close, file);
  if (address < 0) return nullptr;
  system_call(SYS_madvise, address, sizeof(Shared), MADV_DONTFORK);
  return reinterpret_cast<Shared*>(address);
}

void map_lane(const GrantQuery& answer) {
  if (std::ranges::count(state->lanes, answer.lane_number, &MappedLane::number) > 0) return;
  // Another thread may have closed the descriptor, and count on getting its number again.
  if (system_call(SYS_fcntl, answer.descriptor, F_GETFD) < 0) return;
  if (state->table == nullptr) state->table = map_shared<WrittenTable>(answer.table, table_address);
  if (state->table == nullptr) return;
  MappedLane& oldest = *std::ranges::min_element(state->lanes, {}, &MappedLane::number);
  unmap(oldest);
  const std::uint64_t place = lanes_address + (&oldest - state->lanes.data()) * lane_stride;
  if (auto* lane = map_shared<WriteLane>(answer.lane, place)) oldest = {lane, answer.lane_number};
  state->has_lane = true;
}

void ask_tracer(GrantQuery query) {
  system_call(SYS_write, GrantQuery::address, &query, sizeof query);
  if (query.lane.path.front() != '\0') map_lane(query);
}

// Reads what `write` is about to replace in the blocks that it covers only in part. False if that
// fails, as when the descriptor is only for writing.
bool read_displaced(int descriptor, Range write) {
  const std::uint64_t last = std::max(write.start, write.end - write.end % block_size);
  const std::uint64_t head_end = std::min(round_up_to_page(write.start), last);
  Displaced* next = state->displaced.data();
  for (const Range part : {Range{write.start, head_end}, Range{last, write.end}}) {
    if (part.size() == 0) continue;
    long size = system_call(SYS_pread64, descriptor, next->bytes.data(), part.size(), part.start);
    if (size < 0) return false;
    while (size > 0 && next->bytes[size - 1] == std::byte{}) --size;
    next->offset = part.start;
    next++->size = static_cast<std::uint32_t>(size);
  }
  return true;
}

Note& add_note(WriteLane& lane, const Note& note, const Write& write) {
  std::byte* start = lane.notes.data() + lane.noted;
  for (const auto& [offset, size, bytes] : state->displaced) {
    if (size == 0 || offset >= note.offset + note.size) continue;
    const Note& added =
        *new (start) Note{.offset = offset, .size = size, .grant = note.grant, .is_displaced = 1};
    std::memcpy(start + sizeof added, bytes.data(), size);
    start += sizeof added + added.payload_size();
  }
  std::byte* payload = start + sizeof note;
  if (note.has_bytes()) write.part(0, note.size).copy_to(payload);
  for (std::uint64_t done = 0; !note.has_bytes() && done < note.size;) {
    const auto count = std::min(block_size - (note.offset + done) % block_size, note.size - done);
    const std::uint64_t hash = checksum(write.bytes_at(done, count));
    std::memcpy(std::exchange(payload, payload + sizeof hash), &hash, sizeof hash);
    done += count;
  }
  Note& added = *new (start) Note(note);
  lane.noted = start - lane.notes.data() + sizeof note + note.payload_size();
  return added;
}

// No signal can end a covered write, so one that would wait for room in its pipe has to stop. So
// do all before Linux 6.4, whose pipes refuse that flag.
Attempt write_to_pipe(const Write& write) {
  const long result = system_call(SYS_pwritev2, write.descriptor, write.pieces.data(),
                                  write.piece_count, -1L, unwatched_mark, WriteLane::pipe_flags);
  return {result >= 0 || result == -EPIPE ? std::optional(result) : std::nullopt, true};
}

WriteLane::Stamp stamp_of(const struct statx& file) {
  return {file.stx_size, file.stx_ctime.tv_sec * 1'000'000'000 + file.stx_ctime.tv_nsec};
}

std::uint64_t& last_hash_of(const WriteLane::Grant& grant, Range range) {
  const std::array key{grant.inode, range.start, range.end};
  return state->last_hashes[checksum(std::as_bytes(std::span(key))) % state->last_hashes.size()];
}

Found add_written(const WriteLane::Grant& grant, Range write) {
  return grant.written_index < state->table->size()
             ? (*state->table)[grant.written_index].add(write)
             : Found::written;
}

// Whether `range` has just what this rank last wrote to it. The file's time cannot show that, since
// an edit may have come during one of the rank's writes.
bool is_as_written(const WriteLane::Grant& grant, Range range) {
  std::byte* const bytes = state->rewritten.data();
  return grant.is_local && range.size() <= state->rewritten.size() &&
         std::cmp_equal(
             system_call(SYS_pread64, grant.descriptor, bytes, range.size(), range.start),
             range.size()) &&
         last_hash_of(grant, range) == checksum({bytes, range.size()});
}

// Whether the tracer would have nothing to save or to look at before `write`, in a file of `size`
// bytes. If so, `state->displaced` has what the write displaces (files/journal/pieces.hpp).
bool needs_no_stop(WriteLane::Grant& grant, Range write, std::uint64_t size) {
  const bool is_rewrite = write.start - write.start % block_size < grant.written_end;
  grant.written_end = std::max(grant.written_end, write.end);
  const Found found = add_written(grant, write);
  const bool is_hole = found == Found::hole || write.start >= size;
  const auto splits_block = [&](std::uint64_t at) { return at % block_size != 0 && at < size; };
  const bool splits = splits_block(write.start) || splits_block(write.end);
  for (Displaced& each : state->displaced) each.size = 0;
  const bool may_hit_edit = !is_hole && (found == Found::written || is_rewrite || splits);
  if (!grant.covers(write) || (may_hit_edit && !is_as_written(grant, write))) return false;
  return !splits || (is_hole && grant.trusts_holes) ||
         (grant.is_local && read_displaced(grant.descriptor, write));
}

Attempt write_under(WriteLane& lane, std::uint8_t index, const Write& write,
                    const struct statx& file, bool appends) {
  if (S_ISFIFO(file.stx_mode)) return write_to_pipe(write);
  WriteLane::Grant& grant = lane.grants[index];
  if (grant.is_for_sole_writer && stamp_of(file) != grant.known) return {};
  const std::uint64_t size = file.stx_size;
  const long offset = appends        ? static_cast<long>(size)
                      : write.offset ? *write.offset
                                     : offset_of(write.descriptor);
  Note planned{.inode = grant.inode,
               .born_ns = grant.born_ns,
               .time_ns = wall_clock_ns(),
               .offset = static_cast<std::uint64_t>(offset),
               .size = static_cast<std::uint32_t>(write.size),
               .grant = index,
               .may_move = appends || !write.offset};
  const std::uint64_t end = planned.offset + write.size;
  const std::size_t note_size_max = 3 * sizeof planned + planned.payload_size() + 2 * block_size;
  if (planned.time_ns > lane.lease_end_ns ||
      lane.noted + 2 * note_size_max + block_size > lane.notes.size())
    return {};
  if (offset < 0 ||
      !std::all_of(write.pieces.begin(), write.pieces.begin() + write.piece_count, is_readable))
    return {.has_grant = true};
  const bool is_covered = needs_no_stop(grant, {planned.offset, end}, size);
  if (grant.is_local && !appends && write.size <= state->rewritten.size())
    last_hash_of(grant, {planned.offset, end}) = checksum(write.copy_to(state->rewritten.data()));
  if (!is_covered) return {.has_grant = true};

  // Another thread could move the offset to bytes that are not saved. See
  // tracer/reserved_writes.hpp.
  std::optional<off_t> reserved_at;
  if (!appends && !write.offset && grant.covered_from > 0) {
    const long reserved_end = seek_by(write.descriptor, static_cast<long>(write.size));
    if (reserved_end < 0) return {.has_grant = true};
    reserved_at = reserved_end - write.size;
    if (reserved_at != offset) return {.has_grant = true, .reserved_at = reserved_at};
    planned.may_move = false;
  }

  Note& note = add_note(lane, planned, write);
  const long result = (reserved_at ? write.at(*reserved_at) : write).run(unwatched_mark);
  const bool has_status = get_cached_status(write.descriptor, grant.left);
  const bool is_whole = has_status && std::cmp_equal(result, write.size);
  note.has_grown = is_whole && planned.offset == size && grant.left.stx_size == end;
  const bool has_moved = planned.may_move != 0 && note.has_grown == 0 &&
                         (appends || std::cmp_not_equal(offset_of(write.descriptor), end));
  grant.is_inexact |= !is_whole || has_moved;
  grant.known = stamp_of(grant.left);
  if (has_moved) add_written(grant, {0, grant.left.stx_size});
  if (result > 0 && !is_whole) {
    planned.size = static_cast<std::uint32_t>(result);
    add_note(lane, planned, write);
  }
  lane.returned = lane.noted.load();
  return {result, true, reserved_at};
}

Attempt write_under_any_grant(const Write& write, const struct statx& file, bool appends) {
  for (const auto& [lane, number] : state->lanes) {
    for (std::uint8_t index = 0; lane != nullptr && index < lane->grants.size(); ++index) {
      const WriteLane::Grant& grant = lane->grants[index];
      const auto applies = [&] {
        return grant.is_valid && grant.descriptor == write.descriptor &&
               grant.inode == file.stx_ino &&
               grant.device == makedev(file.stx_dev_major, file.stx_dev_minor);
      };
      if (!applies()) continue;
      lane->busy_with = index + 1;  // Until now, the tracer could put another grant in its place.
      const Attempt attempt =
          applies() ? write_under(*lane, index, write, file, appends) : Attempt();
      lane->busy_with = 0;
      return attempt;
    }
  }
  return {};
}

// To write the rest would raise SIGXFSZ.
bool is_at_size_limit(int descriptor) {
  rlimit limit{};
  struct statx file {};
  return system_call(SYS_getrlimit, RLIMIT_FSIZE, &limit) == 0 &&
         get_cached_status(descriptor, file) && file.stx_size >= limit.rlim_cur;
}

// For a write that has given `result`, which is not its size. If the disk is full, the rest goes
// through the tracer, which waits for room (tracer/room_waits.hpp).
long complete(const Write& write, long result) {
  if (result == -ENOSPC || result == -EDQUOT) {
    ask_tracer({.descriptor = write.descriptor, .trouble = GrantQuery::Trouble::no_room});
    return write.run(0);
  }
  if (result == -ESTALE) return write.run(0);
  if (result <= 0 || is_at_size_limit(write.descriptor)) return result;
  const Write rest = write.part(result, write.size - result);
  const long middle = offset_of(write.descriptor);
  const long count = rest.run(0);
  if (count <= 0) return result;
  if (!write.offset && offset_of(write.descriptor) != middle + count)
    ask_tracer({.descriptor = write.descriptor, .trouble = GrantQuery::Trouble::torn});
  return result + count;
}

// Returns the write's result, with the descriptor's offset behind what it has written.
long settle_reserved(const Write& write, off_t reserved_at, std::optional<long> covered_result) {
  const long result = covered_result ? *covered_result : write.at(reserved_at).run(0);
  const long written = std::max(result, 0L);
  const long unused = static_cast<long>(write.size) - written;
  const long end = unused == 0 || result == -EBADF ? -1 : seek_by(write.descriptor, -unused);
  if (end >= 0 && end != reserved_at + written)
    ask_tracer({.descriptor = write.descriptor, .trouble = GrantQuery::Trouble::torn});
  return result;
}

std::atomic<std::uint32_t>& credit_of(int descriptor) {
  return state->credit[descriptor % state->credit.size()];
}

Attempt write_while_locked(const Write& write, bool may_ask) {
  const long flags = system_call(SYS_fcntl, write.descriptor, F_GETFL);
  struct statx file {};
  if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY || !get_cached_status(write.descriptor, file))
    return {};
  // All ranks but the first often print to /dev/null, which does not even read the bytes.
  if (S_ISCHR(file.stx_mode) && file.stx_rdev_major == 1 && file.stx_rdev_minor == 3 &&
      write.offset.value_or(0) == 0)
    return {write.size, true};
  const bool is_pipe = S_ISFIFO(file.stx_mode);
  if (is_pipe ? write.offset || write.size > PIPE_BUF : !S_ISREG(file.stx_mode)) return {};
  const bool appends = (flags & O_APPEND) != 0;
  Attempt attempt = write_under_any_grant(write, file, appends);
  if (attempt.reserved_at)
    attempt.result = settle_reserved(write, *attempt.reserved_at, attempt.result);
  if (!is_pipe && attempt.result && std::cmp_not_equal(*attempt.result, write.size))
    attempt.result = complete(write, *attempt.result);
  if (attempt.has_grant || !may_ask) return attempt;
  ask_tracer({.descriptor = write.descriptor, .size = static_cast<std::uint32_t>(write.size)});
  return write_while_locked(write, false);
}

bool has_any_grant(int descriptor) {
  const auto applies = [&](const WriteLane::Grant& grant) {
    return grant.is_valid && grant.descriptor == descriptor;
  };
  return std::ranges::any_of(state->lanes, [&](const MappedLane& each) {
    return each.lane != nullptr && std::ranges::any_of(each.lane->grants, applies);
  });
}

void unlock() { state->is_locked.store(false, std::memory_order_release); }

std::optional<long> try_covered(const Write& write) {
  const int descriptor = write.descriptor;
  if (!has_state || !state->is_enabled || descriptor < 0 || write.size == 0 ||
      write.size > write_size_max)
    return std::nullopt;
  std::atomic<std::uint32_t>& credit = credit_of(descriptor);
  const bool may_ask = (credit += 1 + write.size / bytes_per_credit) >= credit_for_query;
  // With a lane, a descriptor may have got a grant unasked.
  if (!state->has_lane && !may_ask) return std::nullopt;

  // Neither a checkpoint nor a handler may come between the look at a grant and the write.
  const SignalSet blocked = set_blocked(all_signals);
  Attempt attempt;
  if (!state->is_locked.exchange(true)) {
    if (may_ask || has_any_grant(descriptor)) attempt = write_while_locked(write, may_ask);
    if (!attempt.has_grant && may_ask) credit = 0;
    unlock();
  }
  // This call also clears the mark from the registers, where it would let a later write pass.
  set_blocked(blocked);
  return attempt.result;
}

// A child must not inherit a lane that is half mapped.
void lock_for_fork() {
  while (state->is_locked.exchange(true)) system_call(SYS_sched_yield);
}

}  // namespace

void enable_covered_writes() {
  constexpr int wipe_on_fork = 18;  // MADV_WIPEONFORK
  const long page = system_call(SYS_mmap, 0, sizeof(State), PROT_READ | PROT_WRITE,
                                MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page < 0 || system_call(SYS_madvise, page, sizeof(State), wipe_on_fork) != 0) return;
  state = new (reinterpret_cast<void*>(page)) State();
  has_state = ::pthread_atfork(lock_for_fork, unlock, nullptr) == 0;
}

std::optional<long> write_if_covered(int descriptor, const void* bytes, std::size_t size,
                                     std::optional<off_t> offset) {
  Write write{descriptor, offset};
  write.add({static_cast<const std::byte*>(bytes), std::min(size, write_size_max + 1)});
  return try_covered(write);
}

std::optional<long> write_pieces_if_covered(int descriptor, const iovec* pieces, int count) {
  Write write{descriptor};
  if (!has_state || count < 0 || count > std::ssize(write.pieces) ||
      !is_readable({const_cast<iovec*>(pieces), count * sizeof(iovec)}))
    return std::nullopt;
  for (const auto [bytes, size] : std::span(pieces, count))
    write.add({static_cast<const std::byte*>(bytes), std::min(size, write_size_max + 1)});
  return try_covered(write);
}

void drop_write_lanes() {
  if (!has_state) return;
  state->has_lane = false;
  std::ranges::for_each(state->lanes, unmap);
  if (state->table != nullptr)
    system_call(SYS_munmap, std::exchange(state->table, nullptr), sizeof(WrittenTable));
}

}  // namespace tocsin::image
