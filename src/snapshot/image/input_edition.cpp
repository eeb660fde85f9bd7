#include "snapshot/image/input_edition.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <utility>
#include <vector>

#include "base/script_name.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/renewals.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

// A file server's client may have a stale view of a file that another host is writing. NFS looks
// again after this many seconds.
constexpr std::time_t settling_time = 60;

// Each node reads such an input once, for its digest.
constexpr std::uint64_t served_size_max = 64 << 20;

bool has_settled(const struct stat& status) {
  timespec now{};
  system_call(SYS_clock_gettime, CLOCK_REALTIME, &now);
  return now.tv_sec - status.st_mtim.tv_sec > settling_time;
}

std::int64_t modified_ns_of(const struct stat& status) {
  return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
}

std::uint64_t birth_of(int file) {
  struct statx status {};
  system_call(SYS_statx, file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BTIME, &status);
  if ((status.stx_mask & STATX_BTIME) == 0) return 0;
  return status.stx_btime.tv_sec * 1'000'000'000ULL + status.stx_btime.tv_nsec;
}

bool is_script(int file, std::string_view path) {
  constexpr int script_of_bash = 255;
  if ((raw::fcntl(file, F_GETFL) & O_ACCMODE) != O_RDONLY) return false;
  std::array<char, 2> start{};
  raw::pread(file, start.data(), start.size(), 0);
  return start == std::array{'#', '!'} || is_name_of_script(path) || file == script_of_bash;
}

bool is_made_by_undo(const struct stat& status) {
  bool is_found = false;
  for_each_renewal([&](const Renewal& renewal) {
    is_found |= renewal.has_new_inode() && renewal.after == Inode{status.st_dev, status.st_ino};
  });
  return is_found;
}

// Where the file next has data, or `end`.
off_t skip_hole(int file, off_t offset, off_t end) {
  const off_t data = raw::lseek(file, offset, SEEK_DATA);
  if (data >= 0) return data;
  return errno == ENXIO ? end : offset;
}

// False also if either cannot be read.
bool differ_between(int first, int second, off_t offset, off_t end) {
  constexpr off_t piece_size = 1 << 20;
  std::vector<char> ours(piece_size);
  std::vector<char> theirs(piece_size);
  while ((offset = std::min(skip_hole(first, offset, end), skip_hole(second, offset, end))) < end) {
    const off_t wanted = std::min(piece_size, end - offset);
    const ssize_t size = std::min(raw::pread(first, ours.data(), wanted, offset),
                                  raw::pread(second, theirs.data(), wanted, offset));
    if (size <= 0) return false;
    if (!std::equal(ours.begin(), ours.begin() + size, theirs.begin())) return true;
    offset += size;
  }
  return false;
}

bool differs_from_held(const InputEdition& edition, int file, const struct stat& status) {
  EditionQuery query{.device = status.st_dev, .inode = edition.inode};
  std::ignore = raw::write(EditionQuery::address, &query, sizeof query);
  if (query.holder == 0) return false;
  const raw::File old(raw::open(ShortText("/proc/{}/fd/{}", query.holder, query.descriptor).c_str(),
                                O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat held {};
  if (raw::fstat(old.get(), &held) < 0 || held.st_ino != edition.inode ||
      modified_ns_of(held) != edition.digest.modified_ns)
    return false;
  // The program's own descriptor may have O_DIRECT.
  const raw::File found(
      raw::open(ShortText("/proc/self/fd/{}", file).c_str(), O_RDONLY | O_CLOEXEC));
  return differ_between(old.get(), found.get(), static_cast<off_t>(edition.digest.covered),
                        static_cast<off_t>(edition.size));
}

bool is_same_file(const InputEdition& edition, int file, const struct stat& status) {
  const std::uint64_t born_ns = birth_of(file);
  return status.st_ino == edition.inode &&
         (edition.born_ns == 0 || born_ns == 0 || born_ns == edition.born_ns);
}

bool has_other_bytes(const InputEdition& edition, int file, const struct stat& status) {
  if (checksum_of_pieces(file, edition.size) != edition.checksum) return true;
  // An undo makes copies with the old time, of files whose digest may be stale.
  const InputDigest& digest = edition.digest;
  if (digest.covered > 0 &&
      !(modified_ns_of(status) == digest.modified_ns && is_made_by_undo(status)) &&
      !starts_with(file, digest))
    return true;
  if (!edition.needs_its_time) return false;
  if (std::cmp_equal(status.st_size, edition.size) && status.st_mtim.tv_sec != edition.modified_s)
    return true;
  return !is_made_by_undo(status) && differs_from_held(edition, file, status);
}

}  // namespace

InputEdition InputEdition::of(int file, std::string_view path, const struct stat& status,
                              const LocalFileSample& local) {
  const auto size = static_cast<std::uint64_t>(status.st_size);
  if (!S_ISREG(status.st_mode) || size == 0 || path.starts_with("/proc/") ||
      path.starts_with("/sys/"))
    return {};
  const std::uint64_t inode = is_script(file, path) ? no_inode : status.st_ino;
  InputEdition edition{inode,      birth_of(file), status.st_mtim.tv_sec,
                       local.size, local.checksum, local.digest};
  bool is_too_large = false;
  if (local.size == 0) {
    if (inode != no_inode && !has_settled(status)) return {};
    const std::optional<std::uint64_t> checksum = checksum_of_pieces(file, size);
    if (!checksum) return {};
    edition.size = size;
    edition.checksum = *checksum;
    is_too_large = size > served_size_max;
    if (!is_too_large) edition.digest = ask_for_digest(file);
  }
  // The job's own outputs have no digest at all.
  is_too_large |= edition.digest.covered > 0 && edition.digest.covered < edition.size;
  edition.needs_its_time = is_too_large && inode != no_inode;
  return edition;
}

bool InputEdition::is_replaced_by(int file) const {
  struct stat status {};
  return inode != 0 && raw::fstat(file, &status) >= 0 && !is_same_file(*this, file, status) &&
         has_other_bytes(*this, file, status);
}

bool InputEdition::is_overwritten_in(int file) const {
  struct stat status {};
  if (inode == 0 || raw::fstat(file, &status) < 0 || !is_same_file(*this, file, status))
    return false;
  // Or every process would read all of its inputs at every resume.
  if (modified_ns_of(status) == digest.modified_ns)
    return checksum_of_pieces(file, size) != checksum;
  return has_other_bytes(*this, file, status);
}

}  // namespace tocsin::image
