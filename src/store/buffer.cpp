#include "store/buffer.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/error.hpp"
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

bool Buffer::follow_file() {
  Mapping whole = Mapping::shared(file_.get(), size_of(file_.get()));
  if (!whole) return false;
  ::madvise(whole.bytes().data(), whole.bytes().size(), MADV_DONTDUMP);
  mapping_ = std::move(whole);
  return true;
}

}  // namespace tocsin::store
