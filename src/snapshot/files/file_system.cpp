#include "snapshot/files/file_system.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <filesystem>
#include <map>
#include <random>

#include "base/checksum.hpp"
#include "snapshot/files/known_folders.hpp"
#include "snapshot/files/listed_folders.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/stale_handles.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view own_descriptors = "/proc/self/fd/";

// Unsigned, since a time that a program has set may overflow.
std::int64_t in_nanoseconds(const statx_timestamp& time) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 +
                                   time.tv_nsec);
}

// The kernel reads a time's seconds and nanoseconds apart, with no lock. Beside a write that moves
// it on to the next second, that gives a time which the file never had. A second look shows it.
// A new file needs none, since it has had its time of birth.
bool may_be_torn(int folder, const char* path, int flags, const struct statx& found) {
  if (const Status status = status_from(found); status.born_ns == status.stamp.modified_ns)
    return false;
  struct statx again {};
  flags = (flags & ~AT_STATX_SYNC_TYPE) | AT_STATX_DONT_SYNC;
  return S_ISREG(found.stx_mode) && ::statx(folder, path, flags, STATX_BASIC_STATS, &again) == 0 &&
         (again.stx_mtime.tv_sec != found.stx_mtime.tv_sec ||
          again.stx_mtime.tv_nsec < found.stx_mtime.tv_nsec);
}

std::optional<Status> query(int folder, const char* path, int flags) {
  constexpr int looks_max = 4;
  struct statx found {};
  const auto call = [&] {
    return ::statx(folder, path, flags, STATX_BASIC_STATS | STATX_BTIME, &found);
  };
  for (int looks = 1;; ++looks) {
    if (with_retries(call) != 0) return std::nullopt;
    if (looks == looks_max || !may_be_torn(folder, path, flags, found)) break;
  }
  return status_from(found);
}

std::optional<Status> query_entry(const std::string& path, int sync_type) {
  return query(AT_FDCWD, ShortPath(path).c_str(), sync_type | AT_SYMLINK_NOFOLLOW);
}

// An NFS client drops a folder's cached entries when it sees that the folder has changed.
void revalidate_nfs_folder(const std::string& folder) {
  std::ignore = query(AT_FDCWD, ShortPath(folder).c_str(), AT_STATX_FORCE_SYNC);
}

thread_local CachedLookups* cached_lookups = nullptr;

std::optional<Caching> ask_for_caching(const char* path) {
  constexpr long xfs = 0x58465342;
  constexpr long zfs = 0x2fc12fc1;
  constexpr auto local =
      std::to_array<long>({EXT4_SUPER_MAGIC, xfs, zfs, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                           TMPFS_MAGIC, RAMFS_MAGIC, OVERLAYFS_SUPER_MAGIC});
  struct statfs found {};
  if (::statfs(path, &found) != 0) return std::nullopt;
  if (found.f_type == NFS_SUPER_MAGIC) return Caching::nfs;
  return std::ranges::count(local, found.f_type) > 0 ? Caching::none : Caching::close_to_open;
}

Caching caching_of_folder(const std::string& folder) {
  const std::optional<std::uint64_t> device = KnownFolders::device_of(folder);
  return device ? caching_of(folder, *device) : Caching::none;
}

// The file system keeps these itself.
constexpr int layout_flags = FS_INDEX_FL | FS_HUGE_FILE_FL | FS_EXTENT_FL | FS_INLINE_DATA_FL;

// To open a device or a pipe could have an effect.
Descriptor open_for_flags(const char* path) {
  struct stat status {};
  if (::lstat(path, &status) < 0 || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)))
    return {};
  return Descriptor(open_undelegated(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
}

}  // namespace

Status status_from(const struct statx& found) {
  return Status{
      .id = {makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_ino},
      .stamp = {in_nanoseconds(found.stx_mtime), found.stx_size},
      .attributes = {found.stx_mode, found.stx_uid, found.stx_gid},
      .links = found.stx_nlink,
      .changed_ns = in_nanoseconds(found.stx_ctime),
      .born_ns = (found.stx_mask & STATX_BTIME) != 0 ? in_nanoseconds(found.stx_btime) : 0};
}

LookupError::LookupError(std::string_view path, int number)
    : Error(fmt::format("cannot examine {}: {}", shown(path), std::strerror(number))),
      number_(number) {}

ShortPath::ShortPath(std::string path) : path_(std::move(path)) {
  while (path_.size() >= PATH_MAX) {
    const std::size_t slash = path_.rfind('/', PATH_MAX - 1);
    if (slash == std::string::npos || slash < PATH_MAX / 2) return;
    const std::string front = path_.substr(0, slash);
    Descriptor next(
        with_retries([&] { return ::open(front.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC); }));
    if (!next && is_absence(errno)) path_.clear();  // That leads to nothing too.
    if (!next) return;
    folder_ = std::move(next);
    path_ = path_through(folder_.get()) + path_.substr(slash);
  }
}

bool is_lasting(int number) {
  return is_absence(number) || number == EACCES || number == EPERM || number == ELOOP ||
         number == ENAMETOOLONG || number == EINVAL || number == ESRCH;
}

int with_retries(const std::function<int()>& call) {
  constexpr int tries_max = 8;
  for (int tries = 1;; ++tries) {
    const int result = call();
    if (result >= 0 || is_lasting(errno) || tries == tries_max) return result;
  }
}

std::optional<Status> look_up(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  if (!status && !is_absence(errno)) throw LookupError(path, errno);
  return status;
}

CachedLookups::CachedLookups() : outer_(std::exchange(cached_lookups, this)), believes_all_(true) {}

CachedLookups::CachedLookups(const std::set<std::string>& locked_paths)
    : outer_(std::exchange(cached_lookups, this)), covered_(locked_paths) {
  for (const std::string& path : locked_paths) covered_.insert(parent_of(path));
}

CachedLookups::~CachedLookups() { cached_lookups = outer_; }

std::optional<Status> CachedLookups::status_on_nfs(const std::string& path) {
  if (believes_all_ || fresh_entries_.contains(path))
    return query_entry(path, AT_STATX_SYNC_AS_STAT);
  const bool is_covered = covered_.contains(path);
  const std::string folder = parent_of(path);
  if (!is_covered || fresh_folders_.insert(folder).second) revalidate_nfs_folder(folder);
  if (is_covered) fresh_entries_.insert(path);
  return query_entry(path,
                     fresh_folders_.contains(path) ? AT_STATX_SYNC_AS_STAT : AT_STATX_FORCE_SYNC);
}

std::optional<Status> status_of(const std::string& path) {
  const std::string folder = parent_of(path);
  const Caching caching = caching_of_folder(folder);
  if (caching == Caching::nfs && cached_lookups != nullptr)
    return cached_lookups->status_on_nfs(path);
  if (caching == Caching::nfs) revalidate_nfs_folder(folder);
  if (caching != Caching::close_to_open) return query_entry(path, AT_STATX_FORCE_SYNC);

  Descriptor(::open(ShortPath(folder).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)).reset();
  const std::optional<Status> status = query_entry(path, AT_STATX_FORCE_SYNC);
  if (!status || !status->is_regular()) return status;
  const Descriptor file(
      ::open(ShortPath(path).c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  const std::optional<Status> opened = file ? status_of(file.get()) : std::nullopt;
  return opened ? opened : status;
}

// The job cannot have changed a folder that is closed to it, as those of installed software are.
void drop_outdated_name(const std::string& path) {
  const std::string folder = parent_of(path);
  if (caching_of_folder(folder) == Caching::nfs && ::access(ShortPath(folder).c_str(), W_OK) == 0)
    revalidate_nfs_folder(folder);
}

std::optional<Status> status_of(int file) {
  return query(file, "", AT_STATX_FORCE_SYNC | AT_EMPTY_PATH);
}

std::optional<Status> cached_status_of(const std::string& path) {
  return query(AT_FDCWD, ShortPath(path).c_str(), AT_STATX_DONT_SYNC);
}

std::optional<Status> cached_status_of(int file) {
  return query(file, "", AT_STATX_DONT_SYNC | AT_EMPTY_PATH);
}

// A handle for NFS is never used again. A time of birth is only as fine as the kernel's tick.
std::uint64_t generation_of(int file, const Status& status) {
  alignas(file_handle) std::array<std::byte, sizeof(file_handle) + MAX_HANDLE_SZ> bytes{};
  auto* handle = reinterpret_cast<file_handle*>(bytes.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount = 0;
  if (::name_to_handle_at(file, "", handle, &mount, AT_EMPTY_PATH) != 0) return status.born_ns;
  return checksum(bytes);
}

std::optional<std::string> flags_of(const char* path) {
  int flags = 0;
  if (::ioctl(open_for_flags(path).get(), FS_IOC_GETFLAGS, &flags) < 0) return std::nullopt;
  return std::to_string(flags & ~layout_flags);
}

void set_flags(const char* path, const std::string& flags) {
  const Descriptor file = open_for_flags(path);
  int now = 0;
  if (::ioctl(file.get(), FS_IOC_GETFLAGS, &now) < 0) return;
  const int wanted = (now & layout_flags) | std::atoi(flags.c_str());
  if (wanted != now) ::ioctl(file.get(), FS_IOC_SETFLAGS, &wanted);
}

void copy_flags(int from, int to) {
  int flags = 0;
  int now = 0;
  if (::ioctl(from, FS_IOC_GETFLAGS, &flags) < 0 || ::ioctl(to, FS_IOC_GETFLAGS, &now) < 0) return;
  const int wanted =
      (now & layout_flags) | (flags & ~(layout_flags | FS_APPEND_FL | FS_IMMUTABLE_FL));
  if (wanted != now) ::ioctl(to, FS_IOC_SETFLAGS, &wanted);
}

std::optional<std::string> extended_attribute(const std::string& path, const std::string& name) {
  if (name == flags_attribute) return flags_of(ShortPath(path).c_str());
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size =
      ::lgetxattr(ShortPath(path).c_str(), name.c_str(), value.data(), value.size());
  if (size < 0 && errno != ENODATA && errno != ENOTSUP && errno != ERANGE && !is_lasting(errno)) {
    throw LookupError(path, errno);
  }
  if (size < 0) return std::nullopt;
  value.resize(size);
  return value;
}

std::vector<std::string> extended_attribute_names(const std::string& path) {
  std::string list(XATTR_LIST_MAX, '\0');
  const ssize_t size = ::llistxattr(ShortPath(path).c_str(), list.data(), list.size());
  if (size < 0 && errno != ENOTSUP && !is_lasting(errno)) throw LookupError(path, errno);
  std::vector<std::string> names;
  for (ssize_t at = 0; at < size; at += std::ssize(names.back()) + 1) names.emplace_back(&list[at]);
  if (flags_of(ShortPath(path).c_str()).value_or("0") != "0") names.emplace_back(flags_attribute);
  return names;
}

Caching caching_of(const std::string& path) {
  return ask_for_caching(path.c_str()).value_or(Caching::close_to_open);
}

Caching caching_of(const std::string& path, std::uint64_t device) {
  thread_local std::map<std::uint64_t, std::optional<Caching>> by_device;
  std::optional<Caching>& known = by_device[device];
  if (!known) known = ask_for_caching(ShortPath(path).c_str());
  return known.value_or(Caching::close_to_open);
}

bool is_networked(const std::string& path) { return caching_of(path) != Caching::none; }

std::string resolve_path(const std::string& path) {
  std::error_code error;
  const std::filesystem::path absolute = std::filesystem::absolute(path, error);
  std::string resolved = std::filesystem::weakly_canonical(absolute, error);
  if (error) resolved = absolute.lexically_normal();
  if (resolved.size() > 1 && resolved.ends_with('/')) resolved.pop_back();
  return resolved;
}

std::string parent_of(std::string_view path) {
  return std::string(path.substr(0, std::max<std::size_t>(path.rfind('/'), 1)));
}

std::string join(std::string_view folder, std::string_view name) {
  std::string path;
  path.reserve(folder.size() + 1 + name.size());
  path.append(folder).append(folder.ends_with('/') ? "" : "/").append(name);
  return path;
}

std::string temporary_beside(std::string_view path) {
  std::random_device dice;
  return join(parent_of(path), fmt::format(".tocsin-{:08x}{:08x}", dice(), dice()));
}

bool is_at_or_under(std::string_view path, std::string_view folder) {
  return path.starts_with(folder) &&
         (path.size() == folder.size() || folder.ends_with('/') || path[folder.size()] == '/');
}

std::string path_through(int file) { return fmt::format("{}{}", own_descriptors, file); }

std::string shown(std::string_view path) {
  if (!path.starts_with(own_descriptors)) return std::string(path);
  const int error = errno;
  const std::string link(path.substr(0, path.find('/', own_descriptors.size())));
  std::string name = read_link(link).value_or(link).append(path.substr(link.size()));
  errno = error;
  return name;
}

std::string last_name_of(const std::string& path) {
  std::string name = shown(path);
  if (name.starts_with("/proc/")) name = read_link(name).value_or(name);
  const std::string_view suffix = image::deleted_suffix;
  const std::size_t at = (name + '/').rfind(fmt::format("{}/", suffix));
  if (path.starts_with("/proc/") && at != name.npos) name.erase(at, suffix.size());
  return name;
}

std::optional<std::string> read_link(const std::string& path) {
  std::array<char, PATH_MAX> target;
  const ShortPath link(path);
  const int size = with_retries(
      [&] { return static_cast<int>(::readlink(link.c_str(), target.data(), target.size())); });
  if (size < 0) return std::nullopt;
  return std::string(target.data(), size);
}

FolderStream open_to_list(const std::string& folder) {
  const auto close = [](DIR* stream) {
    note_listing(::dirfd(stream));
    ::closedir(stream);
  };
  return {::opendir(ShortPath(folder).c_str()), close};
}

std::vector<std::string> list_folder(const std::string& folder) {
  std::vector<std::string> names;
  with_room(folder, [&] {
    const FolderStream stream = open_to_list(folder);
    if (!stream && !has_failed_as_removed(folder)) throw_system_error("list " + shown(folder));
    if (stream) names = list_folder(stream.get(), folder);
  });
  return names;
}

std::vector<std::string> list_folder(DIR* stream, std::string_view folder) {
  std::vector<std::string> names;
  while (const dirent* entry = (errno = 0, ::readdir(stream))) {
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") names.emplace_back(name);
  }
  if (errno != 0 && !has_failed_as_removed(path_through(::dirfd(stream))))
    throw_system_error("list " + shown(folder));
  return names;
}

// Linux's client asks for none if the file is opened with O_DIRECT, which on NFS needs no
// alignment.
int open_undelegated(const std::string& path, int flags) {
  const bool creates = (flags & O_CREAT) != 0;
  const std::string known = creates ? parent_of(path) : path;
  const std::optional<Status> status =
      (flags & (O_WRONLY | O_PATH | O_DIRECTORY)) == 0 ? cached_status_of(known) : std::nullopt;
  const bool may_get_one = status && (creates || status->is_regular()) &&
                           caching_of(known, status->id.device) == Caching::nfs;
  return ::open(ShortPath(path).c_str(), flags | O_CLOEXEC | (may_get_one ? O_DIRECT : 0),
                S_IRUSR | S_IWUSR);
}

// A client returns its read delegation before it opens the file for writing. A link in /proc has
// the mode in which its file was opened.
void return_delegation(const std::string& descriptor, std::uint64_t device) {
  constexpr mode_t both = S_IRUSR | S_IWUSR;
  struct stat link {};
  if (caching_of(descriptor, device) == Caching::nfs && ::lstat(descriptor.c_str(), &link) == 0 &&
      S_ISLNK(link.st_mode) && (link.st_mode & both) == both)
    Descriptor(::open(descriptor.c_str(), O_WRONLY | O_DIRECT | O_NONBLOCK | O_CLOEXEC)).reset();
}

Descriptor open_file(const std::string& path, int flags) {
  Descriptor file;
  with_room(path, [&] {
    file.reset(open_undelegated(path, flags));
    if (!file) throw_system_error("open " + shown(path));
  });
  if ((flags & (O_WRONLY | O_PATH)) == 0) ::fcntl(file.get(), F_SETFL, flags);
  return file;
}

void make_private_folder(const std::string& path) {
  with_room(path, [&] {
    if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST)
      throw_system_error("make the folder " + shown(path));
  });
}

Bytes read_at(int file, std::uint64_t offset, std::size_t size, std::string_view path) {
  Bytes bytes(size);
  std::size_t done = 0;
  while (done < size) {
    const ssize_t count = ::pread(file, &bytes[done], size - done, offset + done);
    if (count < 0) throw_system_error("read " + shown(path));
    if (count == 0) break;
    done += count;
  }
  bytes.resize(done);
  return bytes;
}

std::uint64_t next_data_in(int file, std::uint64_t offset) {
  const off_t found = ::lseek(file, offset, SEEK_DATA);
  if (found >= 0) return found;
  return errno == ENXIO ? UINT64_MAX : offset;
}

// SEEK_HOLE would walk a dense file to its end for each range. Steps that double while the data
// goes on take few calls, and overshoot it by no more than its own size.
Extents data_in(int file, Extent range) {
  constexpr std::uint64_t step_min = 64 << 10;
  const std::uint64_t size = cached_status_of(file).value_or(Status()).stamp.size;
  const bool is_small = std::min(range.end - range.begin, size) <= step_min;
  Extents data;
  for (std::uint64_t offset = range.begin; offset < range.end;) {
    const std::uint64_t begin = is_small ? offset : next_data_in(file, offset);
    if (begin >= range.end) break;
    const std::uint64_t step = std::max(data.run_before(begin), step_min);
    offset = is_small || begin >= size ? range.end : std::min(begin + step, range.end);
    data.add({begin, offset});
  }
  return data;
}

bool is_all_zeros(ByteView bytes) {
  return bytes.empty() || (bytes.front() == std::byte{} &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

bool is_hole(int file, std::uint64_t offset, std::uint64_t size) {
  struct stat status {};
  return ::fstat(file, &status) == 0 && status.st_blocks * S_BLKSIZE < status.st_size &&
         std::cmp_less_equal(offset + size, status.st_size) &&
         next_data_in(file, offset) >= offset + size;
}

bool punch_hole(int file, std::uint64_t offset, std::uint64_t size) {
  return ::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size) == 0;
}

void write_at(int file, std::uint64_t offset, ByteView bytes, std::string_view path) {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(file, bytes.data(), bytes.size(), offset);
    if (count < 0) throw_system_error("write " + shown(path));
    offset += count;
    bytes = bytes.subspan(count);
  }
}

void sync_written(int file, std::string_view path) {
  // EINVAL: this file system has nothing to sync for such a file. ENOENT: it has been removed.
  if (::fsync(file) != 0 && errno != EINVAL && errno != ENOENT)
    throw_system_error("sync " + shown(path));
}

void sync_file(int file, std::string_view path) try {
  sync_written(file, path);
} catch (const StaleHandle&) {
  if (!is_gone_from_server(path_through(file))) throw;
}

Descriptor open_for_sync(const std::string& path, int flags) {
  const auto open = [&](int access) {
    return with_retries([&] { return open_undelegated(path, access | flags | O_NONBLOCK); });
  };
  Descriptor file(open(O_RDONLY));
  if (!file && errno == EACCES && (flags & O_DIRECTORY) == 0) file.reset(open(O_WRONLY));
  return file;
}

void drop_cached_pages(int file) { ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED); }

void sync_file_system_of(std::string path) {
  Descriptor folder;
  while (!folder && path != "/") {
    path = parent_of(path);
    folder.reset(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  }
  checked(::syncfs(folder.get()), "sync the file system of " + path);
}

void sync_path(const std::string& path) {
  const std::optional<Status> status = cached_status_of(path);
  if (status ? !(status->is_regular() || status->is_folder()) : is_lasting(errno)) return;
  const Descriptor file = open_for_sync(path, status && status->is_folder() ? O_DIRECTORY : 0);
  if (file) return sync_file(file.get(), path);
  if (is_absence(errno)) return;
  if (errno == ESTALE) {
    // The NFS server may no longer have the file. `path` can be a link in /proc, so follow it.
    if (!query(AT_FDCWD, ShortPath(path).c_str(), AT_STATX_FORCE_SYNC) && errno == ESTALE) {
      if (has_failed_as_removed(path)) return;
      throw_system_error("sync " + shown(path));
    }
  } else if (!is_lasting(errno) && errno != EWOULDBLOCK) {
    throw_system_error("sync " + shown(path));
  }
  // Its mode, a lease or a stale name may keep it from opening, but it still has to reach the disk.
  sync_file_system_of(shown(path));
}

}  // namespace tocsin::snapshot::files
