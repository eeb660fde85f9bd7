#include "messaging/io/client_cache.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <filesystem>

namespace tocsin::io {
namespace {

constexpr long zfs = 0x2fc12fc1;
constexpr long lustre = 0x0bd00bd0;
constexpr long gpfs = 0x47504653;
constexpr long ceph = 0x00c36400;
constexpr auto coherent =
    std::to_array<long>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                         TMPFS_MAGIC, RAMFS_MAGIC, OVERLAYFS_SUPER_MAGIC, zfs, lustre, gpfs, ceph});

}  // namespace

bool may_cache_old_bytes(const std::string& path) {
  struct statfs found {};
  const bool is_known = ::statfs(path.c_str(), &found) == 0 ||
                        ::statfs(std::filesystem::path(path).parent_path().c_str(), &found) == 0;
  return !is_known || std::ranges::count(coherent, found.f_type) == 0;
}

// The time of a file is too coarse to show every change, so new attributes alone are not enough.
void drop_client_cache(int file) {
  struct statx ignored {};
  ::statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &ignored);
  ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace tocsin::io
