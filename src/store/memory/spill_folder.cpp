#include "store/memory/spill_folder.hpp"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/descriptor.hpp"

namespace tocsin::store {
namespace {

// The root of a node without disks is often an overlay on a tmpfs, which statfs does not show. Only
// a file system on a device can say where a file's blocks are.
bool has_blocks(const char* folder) {
  std::string path = std::string(folder) + "/.tocsin-probe.XXXXXX";
  const Descriptor file(::mkostemp(path.data(), O_CLOEXEC));
  if (!file) return false;
  ::unlink(path.c_str());
  fiemap question{.fm_length = 1};
  return ::ioctl(file.get(), FS_IOC_FIEMAP, &question) == 0;
}

std::string find_own_disk() {
  constexpr std::array<long, 4> local_kinds{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                            F2FS_SUPER_MAGIC};
  for (const char* folder : std::array<const char*, 3>{std::getenv("TMPDIR"), "/var/tmp", "/tmp"}) {
    struct statfs status {};
    if (folder == nullptr || ::statfs(folder, &status) != 0 || ::access(folder, W_OK) != 0)
      continue;
    if (std::ranges::count(local_kinds, status.f_type) > 0 ||
        (status.f_type == OVERLAYFS_SUPER_MAGIC && has_blocks(folder))) {
      return folder;
    }
  }
  return "";
}

}  // namespace

std::string choose_spill_folder(const RoomSettings& settings) {
  if (settings.spill_folder) return *settings.spill_folder;
  static const std::string* const found =
      new std::string(find_own_disk());  // Threads outlive main.
  return *found;
}

}  // namespace tocsin::store
