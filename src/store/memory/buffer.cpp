#include "store/memory/buffer.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/error.hpp"
#include "base/shard_memory.hpp"
#include "base/stream_input.hpp"
#include "store/files.hpp"

namespace tocsin::store {
namespace {

constexpr std::size_t step_size = 4 << 20;

}  // namespace

void Buffer::write(std::uint64_t offset, ByteView bytes) {
  if (is_on_disk_) return write_at(file_->get(), offset, bytes, "keep a checkpoint on disk");
  stream_bytes(bytes, mapping_.bytes().data() + offset);
}

void Buffer::fill(std::uint64_t offset, std::uint64_t size, const Producer& produce) {
  if (!is_on_disk_) return produce(offset, mapping_.bytes().subspan(offset, size));
  Bytes piece;
  for (const std::uint64_t end = offset + size; offset < end; offset += piece.size()) {
    piece.resize(std::min(step_size, end - offset));
    produce(offset, piece);
    write(offset, piece);
  }
}

Descriptor Buffer::lend_for_writing() {
  is_lent_ = true;
  ::lseek(file_->get(), 0, SEEK_SET);
  return Descriptor(checked(::fcntl(file_->get(), F_DUPFD_CLOEXEC, 0), "share a checkpoint"));
}

Descriptor Buffer::lend_for_reading() {
  is_lent_ = true;
  const std::string path = fmt::format("/proc/self/fd/{}", file_->get());
  return Descriptor(
      checked(::open(path.c_str(), O_RDONLY | O_NOATIME | O_CLOEXEC), "share a checkpoint"));
}

void Buffer::touch_if_on_disk() const {
  if (is_on_disk_) ::futimens(file_->get(), nullptr);
}

bool Buffer::follow_file() {
  const std::uint64_t size = size_of(file_->get());
  Mapping whole =
      is_on_disk_ ? Mapping::read_only(file_->get(), size) : Mapping::shared(file_->get(), size);
  if (!whole) return false;
  ::madvise(whole.bytes().data(), whole.bytes().size(), MADV_DONTDUMP);
  mapping_ = std::move(whole);
  return true;
}

void Buffer::move_to_disk(Descriptor file) {
  for (ByteView rest = bytes(); !rest.empty();) {
    append(file.get(), take_front(rest, step_size), "move a checkpoint to disk");
    // Only pages that have been written back can be reclaimed.
    ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
  }
  void* const address = mapping_.bytes().data();
  const void* mapped =
      ::mmap(address, bytes().size(), PROT_READ, MAP_SHARED | MAP_FIXED, file.get(), 0);
  TOCSIN_ASSERT(mapped == address);
  ::madvise(address, bytes().size(), MADV_DONTDUMP);
  file_ = std::make_shared<Descriptor>(std::move(file));
  is_on_disk_ = true;
}

}  // namespace tocsin::store
