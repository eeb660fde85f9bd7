#include "snapshot/image/input_edition.hpp"

#include <ctime>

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

}  // namespace

InputEdition InputEdition::of(int file, const struct stat& status, const LocalFileSample& local) {
  if (local.size > 0) return {status.st_ino, local.size, local.checksum};
  const auto size = static_cast<std::uint64_t>(status.st_size);
  if (!S_ISREG(status.st_mode) || size == 0 || !has_settled(status)) return {};
  const std::optional<std::uint64_t> checksum = checksum_of_pieces(file, size);
  return checksum ? InputEdition{status.st_ino, size, *checksum} : InputEdition{};
}

bool InputEdition::is_replaced_by(int file) const {
  struct stat status {};
  return inode != 0 && raw::fstat(file, &status) == 0 && status.st_ino != inode &&
         checksum_of_pieces(file, size) != checksum;
}

}  // namespace tocsin::image
