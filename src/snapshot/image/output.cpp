#include "snapshot/image/output.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "base/stream_input.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {
namespace {

// Closing any descriptor of a file releases the record locks that belong to the closer's table of
// descriptors. So this runs `action` in a thread with a copy of the table, and waits for its end.
template <typename Action>
bool with_own_descriptors(Action action) {
  constexpr int flags = CLONE_VM | CLONE_FS | CLONE_SIGHAND | CLONE_THREAD | CLONE_VFORK;
  alignas(16) std::array<std::byte, 16 << 10> stack;
  const auto run = [](void* argument) {
    (*static_cast<Action*>(argument))();
    return static_cast<int>(system_call(SYS_exit, 0));
  };
  const pid_t thread = ::clone(run, stack.data() + stack.size(), flags, &action);
  if (thread < 0) return false;
  constexpr timespec pause{.tv_nsec = 50'000};
  while (system_call(SYS_tgkill, start.pid, thread, 0) == 0) system_call(SYS_nanosleep, &pause);
  return true;
}

// Of the store's files, only those in the checkpoint folder have one.
bool has_name(int file) {
  struct stat status {};
  return raw::fstat(file, &status) == 0 && status.st_nlink > 0;
}

}  // namespace

Output::Output(const Target& target, std::uint64_t memory_size, Lender* lender,
               std::uint64_t* checksums)
    : target_(target), lender_(lender), checksums_(checksums) {
  if (has_name(target.file)) {
    // A node that writes images to the checkpoint folder is short of memory, and the kernel cannot
    // reclaim a page that the file server has yet to take. So only a 64th may be in that state.
    dirty_max_ = std::max<std::uint64_t>(memory_size / 64, 2 << 20);
  } else if (raw::fcntl(target.file, F_GET_SEALS) >= 0 && can_have_huge_shards()) {
    // A page fault that waits for a disk would hold the address space, so only memory is mapped.
    mapped_.emplace(target.file);
  }
}

void Output::add(ByteView bytes) {
  while (!bytes.empty() && can_write(bytes.size())) {
    if (pieces_.empty()) pieces_offset_ = end_;
    const ByteView piece = take_front(bytes, dirty_max_ - dirty_);
    pieces_.push_back({const_cast<std::byte*>(piece.data()), piece.size()});
    end_ += piece.size();
    dirty_ += piece.size();
    if (pieces_.size() == pieces_.capacity()) flush();
    if (dirty_ == dirty_max_) sync();
  }
  if (!bytes.empty()) skip(bytes.size());
}

void Output::add_copy(ByteView bytes) {
  if (mapped_ && can_write(bytes.size())) {
    const std::size_t size = mapped_->write(end_, bytes);
    if (size > 0) skip(take_front(bytes, size).size());
  }
  if (bytes.size() > copies_.size() - copied_size_) {
    flush();
    copied_size_ = 0;
  }
  std::byte* const copy = copies_.data() + std::exchange(copied_size_, copied_size_ + bytes.size());
  copy_bytes(bytes, copy);
  add({copy, bytes.size()});
}

// The kernel reads the pages. A mapping may reach beyond its file, and a copy would raise SIGBUS
// there, where a write fails.
void Output::add_pages(const Region& region, Range run) {
  while (run.size() > 0) {
    const auto [range, can_be_lent] =
        lender_ != nullptr ? lender_->first_piece_of(region, run) : Lender::Piece{run};
    if (can_be_lent) {
      lender_->lend({end_, range.start, range.size(), range.size()});
      skip(range.size());
    } else {
      add({static_cast<const std::byte*>(range.pointer()), range.size()});
    }
    run.start = range.end;
  }
}

void Output::add_block(const Region& region, Range block, ByteView packed) {
  if (packed.empty()) return;
  hash(packed);
  const auto [range, can_be_lent] =
      lender_ != nullptr ? lender_->first_piece_of(region, block) : Lender::Piece{block};
  if (!can_be_lent || range != block) return add_copy(packed);
  lender_->lend({end_, block.start, packed.size(), block.size()});
  skip(packed.size());
}

// The store hashes the units that hold anything but blocks.
void Output::hash(ByteView packed) {
  if (!std::exchange(has_blocks_, true))
    table_.first_unit = (end_ + checksum_unit - 1) / checksum_unit;
  const std::uint64_t begin = table_.first_unit * checksum_unit;
  if (end_ < begin) take_front(packed, begin - end_);
  while (!packed.empty()) {
    if (const auto sum = units_.take_from(packed)) checksums_[table_.unit_count++] = *sum;
  }
}

void Output::add_unit_table() {
  const std::span<const std::uint64_t> sums(checksums_, table_.unit_count);
  if (sums.empty()) return;
  table_.own_checksum = table_.compute_own_checksum(sums);
  add_zeros(-(end_ + sums.size_bytes() + sizeof table_) % checksum_unit);
  add(std::as_bytes(sums));
  add(bytes_of(table_));
}

void Output::add_file(const OpenFile& source, std::string_view extents) {
  flush();
  if ((source.status_flags & (O_WRONLY | O_PATH | O_DIRECT)) == 0)
    return add_from(source.number, extents);
  // Its mode may forbid even its owner to read it.
  const bool is_unreadable = (source.mode & S_IRUSR) == 0;
  const auto set_mode = [&](std::uint64_t mode) {
    if (is_unreadable) system_call(SYS_fchmod, source.number, mode);
  };
  set_mode(source.mode | S_IRUSR);
  const bool has_run = with_own_descriptors([&] {
    const raw::File reader(
        raw::open(ShortText("/proc/self/fd/{}", source.number).c_str(), O_RDONLY | O_CLOEXEC));
    add_from(reader.get(), extents);
  });
  if (!has_run) error_ = errno;
  set_mode(source.mode);
}

void Output::add_from(int reader, std::string_view extents) {
  raw::lseek(target_.file, end_, SEEK_SET);
  for (Range data; !extents.empty(); extents.remove_prefix(sizeof data)) {
    std::memcpy(&data, extents.data(), sizeof data);
    while (data.size() > 0 && can_write(data.size()))
      end_ += note(raw::sendfile(target_.file, reader, &data.start, data.size()));
    end_ += data.size();
  }
}

void Output::skip(std::uint64_t size) {
  flush();
  end_ += size;
}

void Output::fill(std::uint64_t offset, ByteView bytes) {
  iovec piece{const_cast<std::byte*>(bytes.data()), bytes.size()};
  if (!bytes.empty() && can_write(0)) write({&piece, 1}, offset);
}

void Output::pad_to_page() { add_zeros(round_up_to_page(end_) - end_); }

void Output::add_zeros(std::uint64_t size) {
  static constexpr std::array<std::byte, page_size> zeros{};
  for (; size > 0; size -= std::min(size, page_size))
    add({zeros.data(), std::min(size, page_size)});
}

void Output::flush() {
  write({pieces_.data(), pieces_.size()}, pieces_offset_);
  pieces_.clear();
}

int Output::finish() {
  dirty_max_ != UINT64_MAX ? sync() : flush();
  mapped_.reset();
  return error_;
}

void Output::write(std::span<iovec> pieces, std::uint64_t offset) {
  // The tracer has nothing to do with a file of the store that has no name.
  const std::uint32_t mark = dirty_max_ == UINT64_MAX ? unwatched_mark : 0;
  while (!pieces.empty() && error_ == 0) {
    std::size_t written =
        note(raw::pwritev(target_.file, pieces.data(), pieces.size(), offset, target_.file, mark));
    offset += written;
    for (; !pieces.empty() && written >= pieces[0].iov_len; pieces = pieces.subspan(1))
      written -= pieces[0].iov_len;
    if (pieces.empty()) break;
    pieces[0] = {static_cast<std::byte*>(pieces[0].iov_base) + written,
                 pieces[0].iov_len - written};
  }
}

void Output::sync() {
  flush();
  if (error_ == 0 && raw::call<SYS_fdatasync>(target_.file) < 0) error_ = errno;
  dirty_ = 0;
}

std::size_t Output::note(ssize_t result) {
  if (result <= 0) error_ = result < 0 ? errno : EIO;
  return std::max<ssize_t>(result, 0);
}

}  // namespace tocsin::image
