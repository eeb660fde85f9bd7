#include "transport/shared_memory/shared_segment.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <utility>

#include "base/unwatched.hpp"
#include "board/real_pid.hpp"

namespace tocsin::transport {

std::unique_ptr<SharedSegment> SharedSegment::make(std::size_t size) {
  // `ulimit -f` applies to memory too, and the kernel enforces it with a fatal signal.
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && size > limit.rlim_cur)
    return nullptr;
  Descriptor file(::memfd_create("tocsin-segment", MFD_CLOEXEC));
  if (!file || unwatched_truncate(file.get(), size) != 0) return nullptr;
  std::unique_ptr<SharedSegment> segment = map(file.get(), size);
  if (segment) segment->region_.keep_open(std::move(file));
  return segment;
}

std::unique_ptr<SharedSegment> SharedSegment::join(SegmentHandle handle, std::size_t size) {
  // After a rollback, a pid that comes straight after "/proc/" is taken for an old one.
  const auto path = fmt::format("/proc/./{}/fd/{}", handle.creator, handle.descriptor);
  // In another pid namespace the path may lead to one of the program's own files. Merely opening
  // and closing that would release its fcntl locks.
  struct stat status {};
  const auto is_it = [&] {
    return status.st_dev == handle.device && status.st_ino == handle.inode;
  };
  if (::stat(path.c_str(), &status) < 0 || !is_it()) return nullptr;
  const Descriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file || ::fstat(file.get(), &status) < 0 || !is_it()) return nullptr;
  return map(file.get(), size);
}

std::unique_ptr<SharedSegment> SharedSegment::map(int file, std::size_t size) {
  auto segment = std::make_unique<SharedSegment>(file, size);
  return segment->memory() != nullptr ? std::move(segment) : nullptr;
}

SharedSegment::SegmentHandle SharedSegment::segment_handle() const {
  struct stat status {};
  ::fstat(region_.descriptor(), &status);
  return {board::real_pid(), region_.descriptor(), status.st_dev, status.st_ino};
}

}  // namespace tocsin::transport
