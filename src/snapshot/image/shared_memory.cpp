#include "snapshot/image/shared_memory.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/error.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::image {
namespace {

constexpr std::string_view action = "make its shared memory again";

}  // namespace

const OpenFile* find_descriptor_of(const Description& image, Inode inode, std::string_view name) {
  const auto found = std::ranges::find_if(image.open_files, [&](const OpenFile& file) {
    return is_mapped_as(file, image.text(file.path), inode, name);
  });
  return found != image.open_files.end() ? &*found : nullptr;
}

bool is_sealed_against_writes(int descriptor) {
  constexpr int seal_future_write = 0x10;  // F_SEAL_FUTURE_WRITE, which Linux 5.1 added.
  const int seals = raw::fcntl(descriptor, F_GET_SEALS);
  return seals > 0 && (seals & (F_SEAL_WRITE | seal_future_write)) != 0;
}

Descriptor make_shared_memory(std::uint64_t size) {
  Descriptor memory(checked(::memfd_create("unlinked", MFD_CLOEXEC), action));
  checked(::ftruncate(memory.get(), static_cast<off_t>(size)), action);
  return memory;
}

Descriptor open_shared_memory(int descriptor) {
  const ShortText link("/proc/self/fd/{}", descriptor);
  const int access = is_sealed_against_writes(descriptor) ? O_RDONLY : O_RDWR;
  return Descriptor(checked(::open(link.c_str(), access | O_CLOEXEC), action));
}

}  // namespace tocsin::image
