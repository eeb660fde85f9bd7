// Operations on files that see past this node's cache where the file system is shared. Those that
// return no optional throw Error.
#pragma once

#include <dirent.h>
#include <sys/stat.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/wire.hpp"
#include "snapshot/files/extents.hpp"

namespace tocsin::snapshot::files {

// Tells one state of a file's contents from another.
struct Stamp {
  std::int64_t modified_ns = 0;
  std::uint64_t size = 0;

  friend auto operator<=>(const Stamp&, const Stamp&) = default;
  static auto fields(auto& self) { return std::tie(self.modified_ns, self.size); }
};

struct Attributes {
  std::uint32_t mode = 0;  // With the file's type.
  std::uint32_t owner = 0;
  std::uint32_t group = 0;

  friend bool operator==(const Attributes&, const Attributes&) = default;
  static auto fields(auto& self) { return std::tie(self.mode, self.owner, self.group); }
};

// Means something on one host only, since each numbers its devices for itself.
struct FileId {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;

  friend auto operator<=>(const FileId&, const FileId&) = default;
};

struct Status {
  FileId id;
  Stamp stamp;
  Attributes attributes;
  std::uint32_t links = 0;
  std::int64_t changed_ns = 0;  // The ctime.
  std::int64_t born_ns = 0;     // Zero if the file system does not say.

  [[nodiscard]] bool is_regular() const { return S_ISREG(attributes.mode); }
  [[nodiscard]] bool is_folder() const { return S_ISDIR(attributes.mode); }
  [[nodiscard]] bool is_pipe() const { return S_ISFIFO(attributes.mode); }
  [[nodiscard]] bool is_symbolic_link() const { return S_ISLNK(attributes.mode); }
};

[[nodiscard]] Status status_from(const struct statx& found);

// A path could not be looked up. If that was for a trapped call, the call fails with this errno.
class LookupError : public Error {
 public:
  LookupError(std::string_view path, int number);
  [[nodiscard]] int number() const { return number_; }

 private:
  int number_;
};

// A path that system calls accept, for one that may be longer than PATH_MAX.
class ShortPath {
 public:
  explicit ShortPath(std::string path);
  [[nodiscard]] const char* c_str() const { return path_.c_str(); }

 private:
  Descriptor folder_;
  std::string path_;
};

// Whether this errno from a look-up says that the path leads to nothing.
[[nodiscard]] inline bool is_absence(int number) { return number == ENOENT || number == ENOTDIR; }
// Whether it comes from the path itself, and not from a disk or a file server in trouble.
[[nodiscard]] bool is_lasting(int number);
// Repeats a system call a few times, while it fails with an error that may pass.
int with_retries(const std::function<int()>& call);

// As `status_of`, but empty only if the path certainly leads to nothing. Throws LookupError.
[[nodiscard]] std::optional<Status> look_up(const std::string& path);
// Of the entry itself, as its file server has it now. Empty, with errno set, if there is none.
[[nodiscard]] std::optional<Status> status_of(const std::string& path);
[[nodiscard]] std::optional<Status> status_of(int file);
// Follows a symbolic link, and asks no server: on NFS that would flush the file's writes.
[[nodiscard]] std::optional<Status> cached_status_of(const std::string& path);
[[nodiscard]] std::optional<Status> cached_status_of(int file);

// Call it before a program opens `path`. An NFS client finds that its cached name is outdated when
// the server says that the file is gone. But the journal keeps each file that the job replaces or
// removes, so without this a client could open the old one.
void drop_outdated_name(const std::string& path);

// While one of these exists, `status_of` spares an NFS server the questions that it has already
// answered for this thread. Other file systems are asked as always.
class CachedLookups {
 public:
  // The client's cache is believed for every path. The results are only a guess.
  CachedLookups();
  // For names that no other node can change meanwhile. The server is asked once about each of them
  // and about its folder. From then on the cache is right, since it follows this node's own calls.
  explicit CachedLookups(const std::set<std::string>& locked_paths);
  CachedLookups(const CachedLookups&) = delete;
  ~CachedLookups();

  [[nodiscard]] std::optional<Status> status_on_nfs(const std::string& path);

 private:
  CachedLookups* outer_;
  bool believes_all_ = false;
  std::set<std::string> covered_;
  std::set<std::string> fresh_entries_;
  std::set<std::string> fresh_folders_;  // Those whose cached entries have been checked.
};

// On this host, tells a file from the earlier ones that have had its inode number.
[[nodiscard]] std::uint64_t generation_of(int file, const Status& status);

// The flags of chattr(1) are recorded like an extended attribute, under a name that none can have.
inline constexpr std::string_view flags_attribute = "flags";
// The first is empty if the file has none. The second does what it is allowed to.
[[nodiscard]] std::optional<std::string> flags_of(const char* path);
void set_flags(const char* path, const std::string& flags);
// To a file that is still empty, as Btrfs needs. Not those that would forbid filling it.
void copy_flags(int from, int to);
// Both count those flags as an attribute, and throw LookupError.
[[nodiscard]] std::vector<std::string> extended_attribute_names(const std::string& path);
[[nodiscard]] std::optional<std::string> extended_attribute(const std::string& path,
                                                            const std::string& name);

// What it takes to see another host's changes.
enum class Caching : std::uint8_t {
  none,           // A local disk.
  nfs,            // AT_STATX_FORCE_SYNC asks the server, in one call.
  close_to_open,  // Any other file system. A file or a folder is up to date once it is opened.
};

[[nodiscard]] Caching caching_of(const std::string& path);
// The same for a path on `device`. On NFS each `statfs` is a call to the server, so this asks once.
[[nodiscard]] Caching caching_of(const std::string& path, std::uint64_t device);
// Whether other hosts may have the file system of `path` too, each with a cache of its own.
[[nodiscard]] bool is_networked(const std::string& path);

// Absolute, with no link in the part that exists, and no slash at its end.
[[nodiscard]] std::string resolve_path(const std::string& path);
[[nodiscard]] std::string parent_of(std::string_view path);
[[nodiscard]] std::string join(std::string_view folder, std::string_view name);
// A path in the same folder, which no other job uses and no other user can foresee.
[[nodiscard]] std::string temporary_beside(std::string_view path);
[[nodiscard]] bool is_at_or_under(std::string_view path, std::string_view folder);
// A path that leads to what this process has open under that number, even if it has no name.
[[nodiscard]] std::string path_through(int file);
// For a message: such a path, or one that starts so, by the name that it has now. Keeps errno.
[[nodiscard]] std::string shown(std::string_view path);
// The same for any process's descriptor, without the kernel's suffix for a name that it has lost.
[[nodiscard]] std::string last_name_of(const std::string& path);
[[nodiscard]] std::optional<std::string> read_link(const std::string& path);
// Open the job's folders only by this, which notes the listing as it closes (listed_folders.hpp).
using FolderStream = std::unique_ptr<DIR, void (*)(DIR*)>;
[[nodiscard]] FolderStream open_to_list(const std::string& folder);
// Empty if there is no such folder.
[[nodiscard]] std::vector<std::string> list_folder(const std::string& folder);
// The rest of an open one. `folder` is for the error.
[[nodiscard]] std::vector<std::string> list_folder(DIR* stream, std::string_view folder);

// As open(2), but asks an NFS 4 server for no delegation. If this host died with one, no other
// could change the file for 90 s. See journal/nfs-delegations.md.
//
// Use it for every read of the job's files. On NFS such reads go to the server, and leave nothing
// in the client's cache. A cached page may be stale, and it changes what the program's writes do:
// the client sends all of a page that it has, and so overwrites other hosts' parts of that page.
[[nodiscard]] int open_undelegated(const std::string& path, int flags);
// For a program's descriptor, as /proc/TID/fd/NUMBER. If it has O_RDWR, this gives up the
// delegation that came with it.
void return_delegation(const std::string& descriptor, std::uint64_t device);
// These two wait for room (room.hpp). The file is read through the cache. The folder may exist
// already.
[[nodiscard]] Descriptor open_file(const std::string& path, int flags);
void make_private_folder(const std::string& path);
// Fewer bytes than `size` if the file ends first. `path` is for the error.
[[nodiscard]] Bytes read_at(int file, std::uint64_t offset, std::size_t size,
                            std::string_view path);
// The first offset from `offset` on that is not in a hole. UINT64_MAX if there is none.
[[nodiscard]] std::uint64_t next_data_in(int file, std::uint64_t offset);
// The parts of `range` that may have data. The rest is holes, or lies beyond the file's end. Ask
// before reading any of it: reserved space counts as data once the kernel has read ahead into it.
[[nodiscard]] Extents data_in(int file, Extent range);
[[nodiscard]] bool is_all_zeros(ByteView bytes);
// Whether that part of a file has no blocks, not even reserved ones.
[[nodiscard]] bool is_hole(int file, std::uint64_t offset, std::uint64_t size);
// Makes it so, and leaves the file's size alone. False if the file system cannot.
[[nodiscard]] bool punch_hole(int file, std::uint64_t offset, std::uint64_t size);
void write_at(int file, std::uint64_t offset, ByteView bytes, std::string_view path);
// The first passes over a file that is gone from its server. The second throws StaleHandle.
void sync_file(int file, std::string_view path);
void sync_written(int file, std::string_view path);
// Opens `path` in any way that its mode allows. Closed, with errno set, if there is none.
[[nodiscard]] Descriptor open_for_sync(const std::string& path, int flags);
// For one of the job's files that Tocsin has written and synced. See `open_undelegated` for why.
void drop_cached_pages(int file);
// Syncs the regular file or the folder at `path`, if there is one that can be read.
void sync_path(const std::string& path);
// Through the nearest folder above `path` that can be opened.
void sync_file_system_of(std::string path);

}  // namespace tocsin::snapshot::files
