#include "snapshot/image/local_file_sample.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <sstream>
#include <utility>

#include "base/checksum.hpp"
#include "snapshot/image/host_services.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

constexpr long zfs = 0x2fc12fc1;
constexpr auto local_types =
    std::to_array<long>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                         TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC, zfs});

// The program may have opened the file with O_DIRECT, so all reads are aligned to this.
constexpr std::size_t piece_size = 4096;
constexpr std::size_t piece_count = 8;

constexpr std::uint64_t is_mount_root = 0x2000;  // STATX_ATTR_MOUNT_ROOT, since Linux 5.8.

std::uint64_t hash_of(const char* setting, const std::array<std::uint64_t, 3>& numbers) {
  LineReader lines(setting);
  const std::string_view text = lines.next().value_or("");
  return (checksum(std::as_bytes(std::span(text))) + checksum(std::as_bytes(std::span(numbers)))) |
         1;
}

// Hosts may have one name and one device number, as clones do, or one kernel and one disk of which
// each has mounted another folder, as containers do.
LocalFileSample locate(int file, const struct stat& status) {
  struct statx more {};
  system_call(SYS_statx, file, "", AT_EMPTY_PATH, STATX_BTIME, &more);
  std::array<char, PATH_MAX> buffer{};
  const std::string_view path = read_link(ShortText("/proc/self/fd/{}", file).c_str(), buffer);
  struct stat folder = status;
  if (path.starts_with('/') && (more.stx_attributes & is_mount_root) == 0) {
    buffer[std::max<std::size_t>(path.rfind('/'), 1)] = '\0';
    system_call(SYS_stat, buffer.data(), &folder);
  }
  const std::uint64_t place =
      hash_of("/proc/sys/kernel/random/boot_id", {status.st_dev, folder.st_dev, folder.st_ino});
  // Hosts that start together make their first files in memory under one number, in one tick.
  struct statfs system {};
  raw::fstatfs(file, &system);
  if (system.f_type == TMPFS_MAGIC) return {.place = place, .identity = place};
  const std::uint64_t born_ns = more.stx_btime.tv_sec * 1'000'000'000ULL + more.stx_btime.tv_nsec;
  // Without the dot, the tracer would show a restored process its old host's name.
  return {
      .place = place,
      .identity = hash_of("/proc/./sys/kernel/hostname", {status.st_dev, status.st_ino, born_ns})};
}

std::int64_t nanoseconds_of(const timespec& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

bool is_on_local_disk(int file) {
  struct statfs system {};
  return raw::fstatfs(file, &system) == 0 && std::ranges::count(local_types, system.f_type) > 0;
}

}  // namespace

bool is_on_local_disk(const std::string& path) {
  const raw::File handle(raw::open(path.c_str(), O_PATH | O_CLOEXEC));
  return is_on_local_disk(handle.get());
}

bool starts_with(int file, const InputDigest& digest) {
  struct alignas(piece_size) Block {
    std::array<std::byte, 64 * piece_size> bytes;
  };
  const auto block = std::make_unique<Block>();
  RunningChecksum sum;
  for (std::uint64_t offset = 0; offset < digest.covered;) {
    const ssize_t size = raw::pread(file, block.get(), sizeof(Block), offset);
    if (size <= 0) return false;
    sum.add(ByteView(block->bytes).first(std::min<std::uint64_t>(size, digest.covered - offset)));
    offset += size;
  }
  return sum.finish() == digest.checksum;
}

std::optional<std::uint64_t> checksum_of_pieces(int file, std::uint64_t size) {
  alignas(piece_size) std::array<std::byte, piece_size> piece;
  std::uint64_t sum = 0;
  for (std::size_t index = 0; size > 0 && index < piece_count; ++index) {
    const std::uint64_t offset = (size - 1) / piece_size * index / (piece_count - 1) * piece_size;
    const std::uint64_t length = std::min<std::uint64_t>(size - offset, piece_size);
    if (std::cmp_less(raw::pread(file, piece.data(), piece_size, offset), length))
      return std::nullopt;
    sum = 31 * sum + checksum(std::span(piece).first(length));
  }
  return sum;
}

InputDigest ask_for_digest(int file) {
  DigestQuery query{.descriptor = file};
  std::ignore = raw::write(DigestQuery::address, &query, sizeof query);
  return query.digest;
}

LocalFileSample LocalFileSample::of(int file) {
  timespec now{};
  system_call(SYS_clock_gettime, CLOCK_REALTIME_COARSE, &now);  // As files get their times.
  struct stat status {};
  if (raw::fstat(file, &status) < 0 || !S_ISREG(status.st_mode) || !is_on_local_disk(file))
    return {};
  const auto length = static_cast<std::uint64_t>(status.st_size);
  const std::optional<std::uint64_t> sum = checksum_of_pieces(file, length);
  if (!sum) return {};
  LocalFileSample sample = locate(file, status);
  sample.size = length;
  sample.checksum = *sum;
  sample.changed_ns = nanoseconds_of(status.st_ctim);
  sample.taken_ns = nanoseconds_of(now);
  return sample;
}

LocalFileSample LocalFileSample::with_digest(int file) {
  LocalFileSample sample = of(file);
  if (sample.place != 0) sample.digest = ask_for_digest(file);
  return sample;
}

bool LocalFileSample::is_namesake(int file) const {
  struct stat status {};
  if (place == 0 || raw::fstat(file, &status) < 0) return false;
  const LocalFileSample found = locate(file, status);
  // Clones of one disk image have one identity for a file in it. But if this were the same file, it
  // could not have been changed last at another time before the sample.
  const std::int64_t found_changed_ns = nanoseconds_of(status.st_ctim);
  const bool has_same_past = found_changed_ns == changed_ns || found_changed_ns >= taken_ns;
  if (found.place == place || (found.identity == identity && has_same_past)) return false;
  if (checksum_of_pieces(file, size) != checksum) return true;
  if (digest.covered == 0) return false;
  // Through a file server it may be the very same file, and have grown.
  if (std::cmp_not_equal(status.st_size, size) && is_on_local_disk(file)) return true;
  const std::int64_t modified_ns = nanoseconds_of(status.st_mtim);
  return (digest.covered < size && modified_ns != digest.modified_ns) || !starts_with(file, digest);
}

// A scratch disk may be mounted below one of these folders, and a batch system may run jobs there.
bool is_system_file(const std::string& path) {
  constexpr std::array folders{"/etc/", "/usr/",     "/lib/",      "/lib64/",
                               "/run/", "/var/lib/", "/var/cache/"};
  constexpr uid_t first_user = 1000;
  const auto* folder =
      std::ranges::find_if(folders, [&](const char* each) { return path.starts_with(each); });
  if (folder == folders.end()) return false;
  struct stat file {};
  struct stat parent {};
  struct stat top {};
  if (is_cache_of_host_service(path) || raw::stat(path.c_str(), &file) < 0) return true;
  // On an overlay, only folders have its device.
  raw::stat(path.substr(0, path.rfind('/')).c_str(), &parent);
  raw::stat(*folder, &top);
  const bool is_users =
      file.st_uid >= first_user || (file.st_uid != 0 && file.st_uid == ::geteuid());
  return !is_users && parent.st_dev == top.st_dev;
}

bool is_ignored(const std::string& path) {
  const char* const listed = std::getenv(ignored_variable);
  std::istringstream lines(listed != nullptr ? listed : "");
  for (std::string line; std::getline(lines, line);) {
    std::error_code error;
    const std::string place = std::filesystem::weakly_canonical(line, error) / "";
    if (!error && (path + "/").starts_with(place)) return true;
  }
  return false;
}

}  // namespace tocsin::image
