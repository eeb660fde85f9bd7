#include "messaging/io/client_cache.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/descriptor.hpp"
#include "base/error.hpp"

namespace tocsin::io {
namespace {

constexpr int links_max = 40;  // As in the kernel.

constexpr long zfs = 0x2fc12fc1;
constexpr long lustre = 0x0bd00bd0;
constexpr long gpfs = 0x47504653;
constexpr long ceph = 0x00c36400;
constexpr auto coherent =
    std::to_array<long>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                         TMPFS_MAGIC, RAMFS_MAGIC, OVERLAYFS_SUPER_MAGIC, zfs, lustre, gpfs, ceph});

bool is_coherent(int file) {
  struct statfs found {};
  return ::fstatfs(file, &found) == 0 && std::ranges::count(coherent, found.f_type) > 0;
}

bool is_on_nfs(int file) {
  struct statfs found {};
  return ::fstatfs(file, &found) == 0 && found.f_type == NFS_SUPER_MAGIC;
}

// A file that is created through a dangling link appears where that leads.
std::filesystem::path folder_of_new_file(std::filesystem::path path) {
  for (int links_left = links_max; links_left > 0; --links_left) {
    std::error_code is_no_link;
    const std::filesystem::path target = std::filesystem::read_symlink(path, is_no_link);
    if (is_no_link) break;
    path = path.parent_path() / target;
  }
  return path.parent_path();
}

void refresh_attributes(int file) {
  struct statx ignored {};
  ::statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &ignored);
}

// The options of the file's file system, with a comma before and after each.
std::string mount_options(int file) {
  struct stat status {};
  if (::fstat(file, &status) < 0) return {};
  const std::string wanted = fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev));
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string skipped;
    std::string device;
    std::istringstream(line) >> skipped >> skipped >> device;
    if (device == wanted) return fmt::format(",{},", line.substr(line.rfind(' ') + 1));
  }
  return {};
}

}  // namespace

bool may_cache_old_bytes(const std::string& path) {
  struct statfs found {};
  const bool is_known = ::statfs(path.c_str(), &found) == 0 ||
                        ::statfs(folder_of_new_file(path).c_str(), &found) == 0;
  return !is_known || std::ranges::count(coherent, found.f_type) == 0;
}

// A client drops a folder's cached entries when it sees that the folder has changed.
void revalidate_names(const std::string& path) {
  std::filesystem::path walked;
  std::filesystem::path rest = path;
  for (int links_left = links_max; !rest.empty() && links_left > 0; --links_left) {
    const std::filesystem::path names = std::exchange(rest, {});
    for (const std::filesystem::path& name : names) {
      if (!rest.empty()) {  // The names after a symbolic link follow its target.
        rest /= name;
        continue;
      }
      struct statx ignored {};
      std::error_code is_no_link;
      ::statx(AT_FDCWD, walked.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &ignored);
      rest = std::filesystem::read_symlink(walked / name, is_no_link);
      if (is_no_link) walked /= name;
    }
  }
}

std::uint64_t inode_on_server(int file) {
  struct stat status {};
  return is_on_nfs(file) && ::fstat(file, &status) == 0 ? status.st_ino : 0;
}

// fcntl cannot add O_DSYNC.
bool write_through_if_cached(int file) {
  if (is_coherent(file)) return false;
  const int flags = ::fcntl(file, F_GETFL);
  if ((flags & O_DSYNC) != 0) return true;
  const std::string path = fmt::format("/proc/thread-self/fd/{}", file);
  const std::string action = "open an MPI file again, on a host that caches it";
  const Descriptor again(
      checked(::open(path.c_str(), (flags & O_ACCMODE) | O_DSYNC | O_CLOEXEC), action));
  checked(::dup3(again.get(), file, O_CLOEXEC), action);
  return true;
}

// The time of a file is too coarse to show every change, so new attributes alone are not enough.
void drop_client_cache(int file) {
  refresh_attributes(file);
  ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
}

// Only a file that may be cached has O_DSYNC. On NFS, O_DIRECT needs no alignment.
ReadsFromServer::ReadsFromServer(int file) : file_(file), flags_(::fcntl(file, F_GETFL)) {
  is_switched_ = (flags_ & (O_DSYNC | O_DIRECT)) == O_DSYNC && is_on_nfs(file) &&
                 ::fcntl(file, F_SETFL, flags_ | O_DIRECT) == 0;
}

ReadsFromServer::~ReadsFromServer() {
  if (is_switched_) ::fcntl(file_, F_SETFL, flags_);
}

void revalidate_size(int file) {
  if (is_coherent(file)) return;
  const std::string path = fmt::format("/proc/self/fd/{}", file);
  const Descriptor again(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  refresh_attributes(file);
}

bool may_keep_locks_local(int file) {
  struct statfs found {};
  if (::fstatfs(file, &found) < 0) return true;
  if (found.f_type != NFS_SUPER_MAGIC && found.f_type != lustre) {
    return std::ranges::count(coherent, found.f_type) == 0;
  }
  const char* shared = found.f_type == lustre ? ",flock," : ",local_lock=none,";
  return mount_options(file).find(shared) == std::string::npos;
}

}  // namespace tocsin::io
