#include "store/files.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <vector>

#include "base/error.hpp"

namespace tocsin::store {

Descriptor make_memory_file() {
  return Descriptor(checked(::memfd_create("tocsin-checkpoint", MFD_CLOEXEC | MFD_ALLOW_SEALING),
                            "make a checkpoint in memory"));
}

void seal(int memory_file) {
  checked(::fcntl(memory_file, F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_GROW | F_SEAL_SHRINK),
          "seal a checkpoint");
}

std::uint64_t size_of(int file) {
  struct stat status {};
  checked(::fstat(file, &status), "measure a checkpoint");
  return status.st_size;
}

void append(int file, std::span<const ByteView> pieces, std::string_view action) {
  std::vector<iovec> vectors;
  for (const ByteView piece : pieces) {
    if (!piece.empty()) vectors.push_back({const_cast<std::byte*>(piece.data()), piece.size()});
  }
  for (std::span rest(vectors); !rest.empty();) {
    const ssize_t result = ::writev(file, rest.data(), std::min<std::size_t>(rest.size(), IOV_MAX));
    if (result < 0 && errno == EINTR) continue;
    for (std::size_t written = checked(result, action); written > 0;) {
      iovec& first = rest.front();
      const std::size_t step = std::min(written, first.iov_len);
      first = {static_cast<std::byte*>(first.iov_base) + step, first.iov_len - step};
      written -= step;
      if (first.iov_len == 0) rest = rest.subspan(1);
    }
  }
}

Mapping map_sealed(int file) {
  const std::size_t size = size_of(file);
  if (size == 0) return {};
  Mapping contents = Mapping::read_only(file, size);
  if (!contents) throw_system_error("map a checkpoint");
  return contents;
}

}  // namespace tocsin::store
