#include "snapshot/image/file_edition.hpp"

#include <elf.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <utility>

#include "base/checksum.hpp"
#include "snapshot/image/range.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

constexpr std::int64_t second_ns = 1'000'000'000;
// A file server sets the ctime by its own clock, which is taken to lag this host's by no more.
constexpr Duration clock_skew_max = 1min;

// The program may have opened the file with O_DIRECT, so reads are aligned.
struct alignas(page_size) Block {
  static constexpr std::uint64_t size = 32 << 10;

  std::array<std::byte, size> bytes;
};

std::uint64_t hash_of(const auto& plain) { return checksum(std::as_bytes(std::span(&plain, 1))); }

std::int64_t nanoseconds_of(const auto& time) { return time.tv_sec * second_ns + time.tv_nsec; }

bool is_local_type(long type) {
  constexpr long zfs = 0x2fc12fc1;
  constexpr auto types =
      std::to_array<long>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                           TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC, zfs});
  return std::ranges::count(types, type) > 0;
}

// The kernel's handle holds the inode's generation, which changes when its number is used again.
// Without one the number has to do: a file that reuses it still has a later ctime.
std::uint64_t local_handle_of(int file, const struct statx& status, const struct statfs& system) {
  struct {
    std::uint32_t size = MAX_HANDLE_SZ;
    std::int32_t type = 0;
    std::array<std::byte, MAX_HANDLE_SZ> bytes{};
  } handle;
  int mount = 0;
  system_call(SYS_name_to_handle_at, file, "", &handle, &mount, AT_EMPTY_PATH);
  // Before Linux 5.13, only its device number tells one tmpfs from another.
  const std::uint64_t device = system.f_type == TMPFS_MAGIC ? status.stx_dev_minor : 0;
  return hash_of(std::array<std::uint64_t, 4>{status.stx_ino, hash_of(handle.bytes),
                                              hash_of(system.f_fsid), device});
}

// Where the block begins that holds the file's next data. It leaves the descriptor's offset alone,
// since that may be the program's.
std::uint64_t skip_hole(int file, std::uint64_t offset, std::uint64_t size) {
  const off_t position = raw::lseek(file, 0, SEEK_CUR);
  const off_t data = raw::lseek(file, offset, SEEK_DATA);
  const bool is_at_end = data < 0 && errno == ENXIO;
  raw::lseek(file, position, SEEK_SET);
  if (is_at_end) return size;
  return data < 0 ? offset : std::min(size, data / Block::size * Block::size);
}

// Where the last segment ends that the loader maps. Empty unless it is an ELF file.
std::optional<std::uint64_t> end_of_code(int file, std::uint64_t size) {
  alignas(page_size) std::array<char, page_size> page{};
  if (raw::pread(file, page.data(), page.size(), 0) < SELFMAG ||
      std::memcmp(page.data(), ELFMAG, SELFMAG) != 0)
    return std::nullopt;
  Elf64_Ehdr header;
  std::memcpy(&header, page.data(), sizeof header);
  Elf64_Phdr segment;
  if (header.e_phoff > page.size() ||
      header.e_phoff + header.e_phnum * sizeof segment > page.size())
    return size;
  std::uint64_t end = 0;
  for (std::size_t index = 0; index < header.e_phnum; ++index) {
    std::memcpy(&segment, &page[header.e_phoff + index * sizeof segment], sizeof segment);
    if (segment.p_type == PT_LOAD) end = std::max(end, segment.p_offset + segment.p_filesz);
  }
  return end == 0 ? size : std::min(end, size);
}

// An entry may change after a save has listed its page, so it lies within one.
struct alignas(16) KnownCode {
  std::uint64_t stamp = 0;  // A hash of the handle and the ctime.
  std::uint64_t checksum = 0;
};

std::array<KnownCode, 2048> known_code;

// The entry for that stamp. If the table has none, this is one that may be taken for it.
KnownCode& entry_for(std::uint64_t stamp) {
  const auto is_usable = [&](const KnownCode& each) {
    return each.stamp == stamp || each.stamp == 0;
  };
  const auto found = std::ranges::find_if(known_code, is_usable);
  return found != known_code.end() ? *found : known_code[stamp / 2 % known_code.size()];
}

}  // namespace

std::optional<FileEdition> FileEdition::of(int file) {
  timespec now{};
  system_call(SYS_clock_gettime, CLOCK_REALTIME, &now);
  struct statx status {};
  struct statfs system {};
  if (raw::statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) < 0 ||
      !S_ISREG(status.stx_mode)) {
    return std::nullopt;
  }
  const bool is_local = raw::fstatfs(file, &system) == 0 && is_local_type(system.f_type);
  FileEdition edition{.inode = status.stx_ino,
                      .handle = is_local ? local_handle_of(file, status, system) : status.stx_ino,
                      .changed_ns = nanoseconds_of(status.stx_ctime),
                      .modified_ns = nanoseconds_of(status.stx_mtime),
                      .size = status.stx_size,
                      .covered = status.stx_size,
                      .is_local = is_local};
  edition.is_settled = edition.changed_ns != 0 &&
                       std::chrono::nanoseconds(nanoseconds_of(now) - edition.changed_ns) >
                           (is_local ? edition.tick() : clock_skew_max);
  return edition;
}

std::optional<FileEdition> FileEdition::of_code(int file, bool may_be_data) {
  std::optional<FileEdition> edition = of(file);
  if (!edition) return std::nullopt;
  std::optional<std::uint64_t> end = end_of_code(file, edition->size);
  if (!end && may_be_data) end = edition->size;
  if (!end) return std::nullopt;
  edition->covered = *end;
  const std::uint64_t stamp = (edition->handle ^ hash_of(edition->changed_ns)) | 1;
  KnownCode& known = entry_for(stamp);
  edition->checksum = known.stamp == stamp ? known.checksum : FileChecksum::of(file, *end);
  if (edition->is_settled != 0 && edition->checksum != 0) known = {stamp, edition->checksum};
  return edition;
}

// Some file systems, such as Lustre, keep whole seconds. The others follow the timer interrupt.
Duration FileEdition::tick() const {
  if (changed_ns == 0) return {};  // Waiting would not help.
  return changed_ns % second_ns == 0 ? 1010ms : 20ms;
}

FileEdition::Verdict FileEdition::compare(int file) const {
  const std::optional<FileEdition> found = of(file);
  if (!found) return Verdict::different;
  if (is_settled != 0 && has_stamp_of(*found)) return Verdict::same;
  const bool has_grown = found->size > size && found->handle == handle;
  if (found->size != size && !has_grown) return Verdict::different;
  const std::uint64_t found_checksum = checksum != 0 ? FileChecksum::of(file, covered) : 0;
  if (found_checksum == 0) return Verdict::unknown;
  if (found_checksum != checksum) return Verdict::different;
  return has_grown ? Verdict::grown : Verdict::same;
}

std::uint64_t FileChecksum::extend(int file, std::uint64_t size, std::uint64_t& budget) {
  Block block;
  while (offset_ < size) {
    const std::uint64_t length = std::min(Block::size, size - offset_);
    if (length > budget ||
        std::cmp_less(raw::pread(file, &block, round_up_to_page(length), offset_), length))
      return 0;
    budget -= length;
    const ByteView bytes = std::span(block.bytes).first(length);
    const bool is_zero =
        bytes[0] == std::byte{} && std::memcmp(&block, &bytes.data()[1], length - 1) == 0;
    if (!is_zero) sum_ = hash_of(std::array{sum_, offset_, checksum(bytes)});
    offset_ += length;
    if (is_zero && offset_ < size) offset_ = skip_hole(file, offset_, size);
  }
  return sum_ | 1;
}

std::uint64_t FileChecksum::of(int file, std::uint64_t size) {
  std::uint64_t budget = UINT64_MAX;
  return FileChecksum().extend(file, size, budget);
}

}  // namespace tocsin::image
