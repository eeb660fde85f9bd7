#include "store/buffer.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/error.hpp"
#include "base/stream_input.hpp"
#include "store/files.hpp"

namespace tocsin::store {

Descriptor Buffer::lend_for_writing() {
  is_lent_ = true;
  ::lseek(file_.get(), 0, SEEK_SET);
  return Descriptor(checked(::fcntl(file_.get(), F_DUPFD_CLOEXEC, 0), "share a checkpoint"));
}

Descriptor Buffer::lend_for_reading() {
  is_lent_ = true;
  const std::string path = fmt::format("/proc/self/fd/{}", file_.get());
  return Descriptor(checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "share a checkpoint"));
}

void Buffer::touch_if_on_disk() const {
  if (is_on_disk_) ::futimens(file_.get(), nullptr);
}

bool Buffer::follow_file() {
  Mapping whole = Mapping::shared(file_.get(), size_of(file_.get()));
  if (!whole) return false;
  ::madvise(whole.bytes().data(), whole.bytes().size(), MADV_DONTDUMP);
  mapping_ = std::move(whole);
  return true;
}

void Buffer::move_to_disk(Descriptor file) {
  constexpr std::size_t step_size = 4 << 20;
  for (ByteView rest = bytes(); !rest.empty();) {
    append(file.get(), take_front(rest, step_size), "move a checkpoint to disk");
    // Only pages that have been written back can be reclaimed.
    ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
  }
  const void* address =
      ::mmap(bytes().data(), bytes().size(), PROT_READ, MAP_SHARED | MAP_FIXED, file.get(), 0);
  TOCSIN_ASSERT(address == bytes().data());
  ::madvise(bytes().data(), bytes().size(), MADV_DONTDUMP);
  file_ = std::move(file);
  is_on_disk_ = true;
}

}  // namespace tocsin::store
