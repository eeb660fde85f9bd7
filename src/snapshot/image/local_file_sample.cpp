#include "snapshot/image/local_file_sample.hpp"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <optional>
#include <sstream>
#include <utility>

#include "base/checksum.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

constexpr long zfs = 0x2fc12fc1;
constexpr auto local_types =
    std::to_array<long>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                         TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC, zfs});

constexpr std::size_t piece_size = 1024;
constexpr std::size_t piece_count = 8;

// A restored process is shown its old host's name by uname, but not here.
std::uint64_t disk_of(const struct stat& status) {
  LineReader lines("/proc/sys/kernel/hostname");
  const std::string_view host = lines.next().value_or("");
  return (checksum(std::as_bytes(std::span(host))) + status.st_dev) << 1 | 1;
}

// Empty if the file is shorter, or cannot be read.
std::optional<std::uint64_t> checksum_of(int file, std::uint64_t size) {
  std::array<std::byte, piece_size> piece;
  const std::uint64_t length = std::min<std::uint64_t>(size, piece_size);
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < piece_count; ++index) {
    const std::uint64_t offset = (size - length) * index / (piece_count - 1);
    if (raw::pread(file, piece.data(), length, offset) != static_cast<ssize_t>(length))
      return std::nullopt;
    sum = 31 * sum + checksum(std::span(piece).first(length));
  }
  return sum;
}

bool is_on_local_disk(int file) {
  struct statfs system {};
  return raw::fstatfs(file, &system) == 0 && std::ranges::count(local_types, system.f_type) > 0;
}

bool starts_with(int file, const InputDigest& digest) {
  Bytes piece(256 << 10);
  RunningChecksum sum;
  for (std::uint64_t offset = 0; offset < digest.covered;) {
    const ssize_t size =
        raw::pread(file, piece.data(), std::min(piece.size(), digest.covered - offset), offset);
    if (size <= 0) return false;
    sum.add(ByteView(piece).first(size));
    offset += size;
  }
  return sum.finish() == digest.checksum;
}

}  // namespace

LocalFileSample LocalFileSample::of(int file) {
  struct stat status {};
  if (raw::fstat(file, &status) < 0 || !S_ISREG(status.st_mode) || !is_on_local_disk(file))
    return {};
  const auto length = static_cast<std::uint64_t>(status.st_size);
  const std::optional<std::uint64_t> sum = checksum_of(file, length);
  return sum ? LocalFileSample{disk_of(status), length, *sum} : LocalFileSample{};
}

LocalFileSample LocalFileSample::with_digest(int file) {
  LocalFileSample sample = of(file);
  DigestQuery query{.descriptor = file};
  if (sample.disk != 0) std::ignore = raw::write(DigestQuery::address, &query, sizeof query);
  sample.digest = query.digest;
  return sample;
}

bool LocalFileSample::is_namesake(int file) const {
  struct stat status {};
  if (disk == 0 || raw::fstat(file, &status) < 0 || disk_of(status) == disk) return false;
  if (checksum_of(file, size) != checksum) return true;
  if (digest.covered == 0) return false;
  // Through a file server it may be the very same file, and have grown.
  if (std::cmp_not_equal(status.st_size, size) && is_on_local_disk(file)) return true;
  const std::int64_t modified_ns = status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
  return (digest.covered < size && modified_ns != digest.modified_ns) || !starts_with(file, digest);
}

bool is_system_file(std::string_view path) {
  constexpr std::array folders{"/etc/", "/usr/",     "/lib/",      "/lib64/",
                               "/run/", "/var/lib/", "/var/cache/"};
  return std::ranges::any_of(folders, [&](const char* folder) { return path.starts_with(folder); });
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
