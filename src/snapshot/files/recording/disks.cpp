#include "snapshot/files/recording/disks.hpp"

#include <fmt/format.h>
#include <sys/statvfs.h>
#include <sys/utsname.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

#include "base/checksum.hpp"
#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

// The name is all that can be learned of a mount without waiting for its server.
bool is_local_type(std::string_view type) {
  constexpr auto types =
      std::to_array<std::string_view>({"btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "ramfs",
                                       "rootfs", "tmpfs", "xfs", "zfs"});
  return std::ranges::count(types, type) > 0;
}

// The kernel writes a space in a path as \040.
std::string unescape(std::string text) {
  for (std::size_t at = 0; (at = text.find('\\', at)) != text.npos; ++at) {
    const long code = std::strtol(text.substr(at + 1, 3).c_str(), nullptr, 8);
    text.replace(at, 4, 1, static_cast<char>(code));
  }
  return text;
}

std::uint64_t hash_of(const std::string& text) {
  return checksum(std::as_bytes(std::span(text))) | 1;
}

}  // namespace

Disks Disks::of_this_host() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  utsname host{};
  ::uname(&host);

  Disks disks;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    std::string skipped, device, root, point, type;
    std::istringstream fields(line);
    fields >> skipped >> skipped >> device >> root >> point;
    while (fields >> skipped && skipped != "-") continue;
    fields >> type;
    Mount& mount = disks.mounts_.emplace_back(Mount{unescape(point)});
    if (!is_local_type(type)) continue;
    // A new file system may get the device number of an old one, but not its id or time of birth.
    struct statvfs system {};
    ::statvfs(mount.point.c_str(), &system);
    const std::string disk = fmt::format("{} {} {}", root, system.f_fsid,
                                         status_of(mount.point).value_or(Status{}).born_ns);
    mount.by_kernel = hash_of(fmt::format("{} {} {}", boot_id, device, disk));
    const bool is_in_memory = type == "tmpfs" || type == "ramfs" || type == "rootfs";
    mount.by_host_name =
        is_in_memory ? mount.by_kernel : hash_of(fmt::format("{} {}", host.nodename, disk));
  }
  return disks;
}

// A real disk's hashes are odd.
Disks Disks::of_unknown_host(std::uint64_t number) const {
  Disks disks = *this;
  for (Mount& mount : disks.mounts_) {
    if (mount.by_kernel != 0) mount.by_kernel = mount.by_host_name = 2 * (number + 1);
  }
  return disks;
}

const Disks::Mount* Disks::local_mount_of(const std::string& path) const {
  const Mount* found = nullptr;
  for (const Mount& mount : mounts_) {
    if (is_at_or_under(path, mount.point) &&
        (found == nullptr || mount.point.size() >= found->point.size()))
      found = &mount;
  }
  return found != nullptr && found->by_kernel != 0 ? found : nullptr;
}

// The first local mount was made as the machine booted.
std::uint64_t Disks::machine() const {
  const auto first = std::ranges::find_if(mounts_, &Mount::by_kernel);
  return first != mounts_.end() ? first->by_kernel : 0;
}

bool Disks::is_local(const std::string& path) const { return local_mount_of(path) != nullptr; }

std::vector<std::string> Disks::local_points() const {
  std::vector<std::string> points;
  for (const Mount& mount : mounts_) {
    if (mount.by_kernel != 0) points.push_back(mount.point);
  }
  return points;
}

bool Disks::differ_at(const std::string& path, const Disks& other) const {
  const Mount* ours = local_mount_of(path);
  const Mount* theirs = other.local_mount_of(path);
  return ours != nullptr && theirs != nullptr && ours->by_kernel != theirs->by_kernel &&
         ours->by_host_name != theirs->by_host_name;
}

bool Disks::differ_anywhere(const Disks& other) const {
  if (mounts_ == other.mounts_) return false;
  const auto differs = [&](const Mount& mount) { return differ_at(mount.point, other); };
  return std::ranges::any_of(mounts_, differs) || std::ranges::any_of(other.mounts_, differs);
}

}  // namespace tocsin::snapshot::files
