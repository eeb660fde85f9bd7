#include "transport/shared_memory/shared_region.hpp"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/unwatched.hpp"

namespace tocsin::transport {
namespace {

// A restore calls this while threads are parked, one of which may hold an I/O profiler's lock.
std::uint64_t inode_of(int file) {
  struct stat status {};
  return ::syscall(SYS_fstat, file, &status) == 0 ? status.st_ino : 0;
}

}  // namespace

IntrusiveList<SharedRegion>& SharedRegion::all() {
  static auto* const regions = new IntrusiveList<SharedRegion>;  // Exit handlers may call MPI.
  return *regions;
}

SharedRegion::SharedRegion(int file, std::size_t size)
    : id_{.inode = inode_of(file), .size = size} {
  mapping_ = Mapping::shared(file, size, unwatched_mapping_flags);
  if (mapping_) all().push_back(*this);
}

void SharedRegion::on_restored(int file, std::uint64_t offset) {
  id_.inode = inode_of(file);
  id_.offset = offset;
}

}  // namespace tocsin::transport
