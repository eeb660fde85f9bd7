#include "store/spill_folder.hpp"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace tocsin::store {

std::optional<std::string> find_spill_folder() {
  constexpr std::array<long, 5> local_kinds{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                            F2FS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC};
  for (const char* folder : std::array<const char*, 3>{std::getenv("TMPDIR"), "/var/tmp", "/tmp"}) {
    struct statfs status {};
    if (folder != nullptr && ::statfs(folder, &status) == 0 && ::access(folder, W_OK) == 0 &&
        std::ranges::count(local_kinds, status.f_type) > 0) {
      return folder;
    }
  }
  return std::nullopt;
}

}  // namespace tocsin::store
