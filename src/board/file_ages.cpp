#include "board/file_ages.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <optional>
#include <string>

#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace tocsin::board {
namespace {

using std::chrono::nanoseconds;

const Instant process_start = Clock::now();

// Unlike the modification time, the change time cannot be set, and `cp -p` does not keep it.
nanoseconds change_time(const struct stat& status) {
  return std::chrono::seconds(status.st_ctim.tv_sec) + nanoseconds(status.st_ctim.tv_nsec);
}

Descriptor make_nameless_file(const std::filesystem::path& folder) {
  Descriptor file(::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (file) return file;
  std::string path = folder / ".tocsin-clock-XXXXXX";  // NFS has no O_TMPFILE.
  file = Descriptor(::mkostemp(path.data(), O_CLOEXEC));
  if (file) ::unlink(path.c_str());
  return file;
}

std::optional<nanoseconds> process_start_by_clock_of(const std::filesystem::path& folder) {
  const Duration age = Clock::now() - process_start;
  struct stat status {};
  if (::fstat(make_nameless_file(folder).get(), &status) < 0) return std::nullopt;
  // A stamp lags by up to a tick of the kernel's clock, and Lustre keeps only whole seconds.
  const nanoseconds resolution = status.st_ctim.tv_nsec == 0 ? 1s : 10ms;
  return change_time(status) + resolution - age;
}

}  // namespace

bool FileAges::is_newer_than_process(const std::filesystem::path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) < 0) return false;
  if (!starts_.contains(status.st_dev)) {
    const std::optional<nanoseconds> start = process_start_by_clock_of(file.parent_path());
    if (!start) return false;
    starts_[status.st_dev] = *start;
  }
  return change_time(status) > starts_[status.st_dev];
}

}  // namespace tocsin::board
