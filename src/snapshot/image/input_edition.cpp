#include "snapshot/image/input_edition.hpp"

#include <fcntl.h>

#include <array>
#include <ctime>

#include "base/script_name.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

// A file server's client may have a stale view of a file that another host is writing. NFS looks
// again after this many seconds.
constexpr std::time_t settling_time = 60;

bool has_settled(const struct stat& status) {
  timespec now{};
  system_call(SYS_clock_gettime, CLOCK_REALTIME, &now);
  return now.tv_sec - status.st_mtim.tv_sec > settling_time;
}

bool is_script(int file, std::string_view path, const struct stat& status) {
  if ((raw::fcntl(file, F_GETFL) & O_ACCMODE) != O_RDONLY) return false;
  std::array<char, 2> start{};
  if ((status.st_mode & S_IXUSR) != 0) raw::pread(file, start.data(), start.size(), 0);
  return start == std::array{'#', '!'} || is_name_of_script(path);
}

}  // namespace

InputEdition InputEdition::of(int file, std::string_view path, const struct stat& status,
                              const LocalFileSample& local) {
  const auto size = static_cast<std::uint64_t>(status.st_size);
  if (!S_ISREG(status.st_mode) || size == 0 || path.starts_with("/proc/") ||
      path.starts_with("/sys/"))
    return {};
  const std::uint64_t inode = is_script(file, path, status) ? no_inode : status.st_ino;
  if (local.size > 0) return {inode, local.size, local.checksum};
  if (inode != no_inode && !has_settled(status)) return {};
  const std::optional<std::uint64_t> checksum = checksum_of_pieces(file, size);
  return checksum ? InputEdition{inode, size, *checksum} : InputEdition{};
}

bool InputEdition::is_replaced_by(int file) const {
  struct stat status {};
  return inode != 0 && raw::fstat(file, &status) == 0 && status.st_ino != inode &&
         checksum_of_pieces(file, size) != checksum;
}

}  // namespace tocsin::image
