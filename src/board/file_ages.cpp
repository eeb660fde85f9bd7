#include "board/file_ages.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <string>

#include "base/descriptor.hpp"
#include "base/unwatched.hpp"
#include "board/checkpoint_channel.hpp"
#include "board/process_life.hpp"

namespace tocsin::board {
namespace {

namespace fs = std::filesystem;
using std::chrono::nanoseconds;

// What seems older by this much needs no reading of its server's clock.
constexpr nanoseconds skew_max = 48h;

nanoseconds stamp_of(const auto& time) {
  return std::chrono::seconds(time.tv_sec) + nanoseconds(time.tv_nsec);
}

Descriptor make_nameless_file(const fs::path& folder) {
  Descriptor file(::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  // Under --protect, a node that was lost as it made a file with a name could end the job.
  if (file || (errno != EOPNOTSUPP && errno != EISDIR) || std::getenv(protect_variable) != nullptr)
    return file;
  std::string path = folder / ".tocsin-clock-XXXXXX";  // NFS has no O_TMPFILE.
  file = Descriptor(::mkostemp(path.data(), O_CLOEXEC));
  if (file) ::unlink(path.c_str());
  return file;
}

std::optional<nanoseconds> lead_of_clock_in(const fs::path& folder) {
  const Instant before = now_with_time_stored();
  struct stat status {};
  if (::fstat(make_nameless_file(folder).get(), &status) < 0) return std::nullopt;
  // A stamp lags by up to a tick of the kernel's clock, and Lustre keeps only whole seconds.
  const nanoseconds resolution = status.st_ctim.tv_nsec == 0 ? 1s : 10ms;
  return stamp_of(status.st_ctim) + resolution - before.time_since_epoch();
}

// The listing is unwatched, since the tracer would take it for the program's search for inputs.
std::vector<fs::path> possible_links_in(const fs::path& folder) {
  const Descriptor opened(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  std::vector<fs::path> paths;
  std::vector<dirent64> buffer(128);
  const auto read_more = [&] {
    return ::syscall(SYS_getdents64, opened.get(), buffer.data(), buffer.size() * sizeof(dirent64),
                     0, opened.get(), unwatched_mark);
  };
  for (long size = 0; opened && (size = read_more()) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto* entry =
          reinterpret_cast<const dirent64*>(reinterpret_cast<const char*>(buffer.data()) + offset);
      if (entry->d_type == DT_LNK || entry->d_type == DT_UNKNOWN)
        paths.push_back(folder / static_cast<const char*>(entry->d_name));
      offset += entry->d_reclen;
    }
  }
  return paths;
}

}  // namespace

bool FileAges::is_later(Stamp stamp, Instant time, dev_t device, const fs::path& folder) {
  const nanoseconds by_wall_clock = nanoseconds(wall_clock_ns()) - (now_with_time_stored() - time);
  if (stamp < by_wall_clock - skew_max) return false;
  if (!leads_.contains(device)) {
    const bool is_untried = tried_folders_.insert(folder).second;
    const std::optional<nanoseconds> lead = is_untried ? lead_of_clock_in(folder) : std::nullopt;
    if (!lead) return stamp > by_wall_clock;
    leads_[device] = *lead;
  }
  return stamp > time.time_since_epoch() + leads_[device];
}

// The modification time can be set, as `cp -p` does, and the change time follows chmod. So both
// must be later, unless the file system knows when the file was made.
bool FileAges::was_written_since(const fs::path& file, Instant time) {
  struct statx status {};
  if (::statx(AT_FDCWD, file.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status) < 0)
    return false;
  Stamp written = std::min(stamp_of(status.stx_mtime), stamp_of(status.stx_ctime));
  if ((status.stx_mask & STATX_BTIME) != 0) written = std::max(written, stamp_of(status.stx_btime));
  return is_later(written, time, makedev(status.stx_dev_major, status.stx_dev_minor),
                  file.parent_path());
}

bool FileAges::has_changed_since(const fs::path& path, Instant time) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 &&
         is_later(stamp_of(status.st_ctim), time, status.st_dev,
                  S_ISDIR(status.st_mode) ? path : path.parent_path());
}

std::vector<fs::path> FileAges::targets_of_links_since(const fs::path& folder, Instant time) {
  std::vector<fs::path> targets;
  if (!has_changed_since(folder / ".", time)) return targets;
  for (const fs::path& entry : possible_links_in(folder)) {
    std::error_code ignored;
    if (!fs::is_symlink(entry, ignored) || !has_changed_since(entry, time)) continue;
    if (fs::path target = fs::canonical(entry, ignored); !target.empty())
      targets.push_back(std::move(target));
  }
  return targets;
}

}  // namespace tocsin::board
