#include "store/memory/spill_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <vector>

#include "base/run_briefly.hpp"
#include "store/memory/buffer.hpp"

namespace tocsin::store {
namespace {

// For each piece of a trial of the disk. The store does nothing else meanwhile.
constexpr Duration trial_patience = 3s;
// Without O_NOATIME, mmap would write the time of access, and wait for the disk with the address
// space held.
constexpr int file_flags = O_EXCL | O_RDWR | O_NOATIME | O_CLOEXEC;

// The root of a node without disks is often an overlay on a tmpfs, which statfs does not show. Only
// a file system on a device can say where a file's blocks are.
bool has_blocks(const char* folder) {
  std::string path = std::string(folder) + "/.tocsin-probe.XXXXXX";
  const Descriptor file(::mkostemp(path.data(), O_CLOEXEC));
  if (!file) return false;
  ::unlink(path.c_str());
  fiemap question{.fm_length = 1};
  return ::ioctl(file.get(), FS_IOC_FIEMAP, &question) == 0;
}

std::string find_own_disk() {
  constexpr std::array<long, 4> local_kinds{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                            F2FS_SUPER_MAGIC};
  for (const char* folder : std::array<const char*, 3>{std::getenv("TMPDIR"), "/var/tmp", "/tmp"}) {
    struct statfs status {};
    if (folder == nullptr || ::statfs(folder, &status) != 0 || ::access(folder, W_OK) != 0)
      continue;
    if (std::ranges::count(local_kinds, status.f_type) > 0 ||
        (status.f_type == OVERLAYFS_SUPER_MAGIC && has_blocks(folder))) {
      return folder;
    }
  }
  return "";
}

// On failure it is empty, and errno says why.
Descriptor make_nameless_file(const std::string& folder, std::uint64_t size) {
  Descriptor file(::open(folder.c_str(), O_TMPFILE | file_flags, S_IRUSR));
  return file && allocate(file.get(), 0, size) ? std::move(file) : Descriptor();
}

}  // namespace

std::string choose_spill_folder(const RoomSettings& settings) {
  if (settings.spill_folder) return *settings.spill_folder;
  static const std::string* const found =
      new std::string(find_own_disk());  // Threads outlive main.
  return *found;
}

bool allocate(int file, std::uint64_t offset, std::uint64_t size) {
  int result = 0;
  do {
    result = ::fallocate(file, 0, static_cast<off_t>(offset), static_cast<off_t>(size));
  } while (result < 0 && errno == EINTR);
  return result == 0;
}

// NFS has no O_TMPFILE. Its client keeps a removed file under a hidden name until the last close,
// and a host that dies leaves that name behind. So the file goes among this node's drafts, which
// others remove once the node or the job is gone.
Descriptor make_last_resort_file(const RoomSettings& settings, std::uint64_t size,
                                 std::uint64_t room) {
  const char* const folder = settings.last_resort_folder.c_str();
  struct statfs disk {};
  if (::statfs(folder, &disk) != 0 || disk.f_type == TMPFS_MAGIC || disk.f_type == RAMFS_MAGIC ||
      (disk.f_blocks > 0 && disk.f_bsize * disk.f_bavail < std::max(size, room)))
    return {};
  if (Descriptor file = make_nameless_file(folder, size); file || errno != EOPNOTSUPP) return file;

  Descriptor drafts(::open(folder, O_PATH | O_CLOEXEC));
  for (const std::filesystem::path& name : std::filesystem::path(settings.drafts)) {
    ::mkdirat(drafts.get(), name.c_str(), S_IRWXU);
    drafts.reset(
        ::openat(drafts.get(), name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  }
  static std::atomic<std::uint64_t> count = 0;
  const std::string name = fmt::format("buffer.{}", ++count);
  Descriptor file(::openat(drafts.get(), name.c_str(), O_CREAT | file_flags, S_IRUSR | S_IWUSR));
  if (!file || ::unlinkat(drafts.get(), name.c_str(), 0) != 0) return {};
  return ::ftruncate(file.get(), static_cast<off_t>(size)) == 0 ? std::move(file) : Descriptor();
}

// Shared with the thread that tries the disk.
struct SpillFolder::Trial {
  std::atomic<std::uint64_t> obtained = 0;
  std::atomic<bool> is_abandoned = false;
  std::vector<Descriptor> files;
};

Descriptor SpillFolder::make_file(std::uint64_t size) {
  const std::string folder = choose_spill_folder(settings_);
  if (folder.empty()) throw NoRoom("there is none for it (see --checkpoint-spill)");
  has_been_used_ = true;
  Descriptor file = make_nameless_file(folder, size);
  if (!file) throw NoRoom(fmt::format("{} in {}", std::strerror(errno), folder));
  return file;
}

std::optional<std::uint64_t> SpillFolder::free_room() {
  const std::string folder = choose_spill_folder(settings_);
  struct statvfs disk {};
  ++visitors_;
  const bool is_there = ::statvfs(folder.c_str(), &disk) == 0;
  --visitors_;
  if (is_there && disk.f_blocks == 0) return std::nullopt;
  return disk.f_frsize * disk.f_bavail;
}

// The job may well do without this disk, so one that has stalled only counts as full.
bool SpillFolder::try_room(std::uint64_t size) {
  held_trial_ = nullptr;
  if (size == 0) return true;
  const auto trial = std::make_shared<Trial>();
  const auto work = [self = shared_from_this(), trial, size] { self->run(*trial, size); };
  std::uint64_t seen = 0;
  const auto has_advanced = [&] {
    const std::uint64_t before = std::exchange(seen, trial->obtained.load());
    return seen > before;
  };
  trial->is_abandoned =
      is_trying_.exchange(true) || !run_briefly(trial_patience, work, has_advanced);
  if (!trial->is_abandoned && trial->obtained == size) held_trial_ = trial;
  return held_trial_ != nullptr;
}

// In pieces, to show progress, and since `ulimit -f` is for each file.
void SpillFolder::run(Trial& trial, std::uint64_t size) {
  constexpr std::uint64_t piece_count = 32;
  ++visitors_;
  for (bool goes_on = free_room().value_or(size) >= size; goes_on;) {
    const std::uint64_t piece = std::min(size / piece_count + 4096, size - trial.obtained);
    trial.files.push_back(make_nameless_file(choose_spill_folder(settings_), piece));
    goes_on = trial.files.back() && (trial.obtained += piece) < size && !trial.is_abandoned;
  }
  --visitors_;
  is_trying_ = false;
}

}  // namespace tocsin::store
