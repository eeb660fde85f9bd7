#include "store/disk/folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/error.hpp"
#include "base/stream_input.hpp"
#include "base/undelegated.hpp"
#include "store/disk/part_format.hpp"
#include "store/disk/room_check.hpp"
#include "store/files.hpp"

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;

constexpr const char* commit_record = "committed";
constexpr const char* salvage_record = "salvaged";
constexpr const char* start_prefix = ".tocsin-start.";
constexpr const char* start_part_prefix = "node-";

// Files are read, written and flushed in steps of this size, so that a slow disk shows progress.
constexpr std::uint64_t step_size = 4 << 20;
constexpr std::uint64_t unsettled_max = 16 * step_size;

// Whoever can plant a checkpoint chooses what the job resumes from, and under --protect its code.
void check_owner(const struct stat& status, uid_t user, const fs::path& path) {
  if (status.st_uid == user) return;
  throw Error(fmt::format("{} belongs to another user", path.string()));
}

// A file that was copied under a generous umask is still safe in a private folder.
bool others_can_write(const struct stat& file, const struct stat& folder) {
  return (file.st_mode & (S_IWGRP | S_IWOTH)) != 0 && (folder.st_mode & (S_IXGRP | S_IXOTH)) != 0;
}

struct stat status_of(const Descriptor& file, const fs::path& path) {
  struct stat status {};
  checked(::fstat(file.get(), &status), "examine " + path.string());
  return status;
}

// A file that has no name until it is published, so that a crash leaves no partial file. Falls back
// to a named file if the file system lacks O_TMPFILE.
class PendingFile {
 public:
  PendingFile(int folder, fs::path path)
      : folder_(folder),
        path_(std::move(path)),
        file_(::openat(folder, ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600)),
        has_name_(!file_) {
    if (has_name_) file_ = open_file(folder, path_, O_WRONLY | O_CREAT | O_EXCL);
  }

  [[nodiscard]] int get() const { return file_.get(); }
  [[nodiscard]] const fs::path& path() const { return path_; }

  void publish() const {
    if (has_name_) return;
    const std::string source = path_through(get());
    const fs::path target = path_through(folder_) / path_.filename();
    const std::string action = "write " + path_.string();
    checked(::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), AT_SYMLINK_FOLLOW),
            action);
  }

 private:
  int folder_;
  fs::path path_;
  Descriptor file_;
  bool has_name_;
};

void sync(int file, const fs::path& path) {
  const std::string action = "sync " + path.string();
  checked(::fsync(file), action);
}

// A record is an empty file, whose name says it all.
void make_record(int folder, const fs::path& path) {
  sync(open_file(folder, path, O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK).get(), path);
}

// A folder that exists may have been made by another node and not yet synced, so always sync its
// parent.
void make_folder(const fs::path& path) {
  const fs::path parent = path.parent_path();
  if (std::error_code error; !fs::exists(parent, error) && parent != path) make_folder(parent);
  const std::string action = "make the folder " + path.string();
  if (::mkdir(path.c_str(), 0700) < 0 && errno != EEXIST) throw_system_error(action);
  if (const Descriptor above{::open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)})
    sync_folder(above.get(), parent);
}

// An error must be reported here, because fsync would not report it again.
void await_writeback(const PendingFile& file, std::uint64_t offset) {
  const auto begin = static_cast<off_t>(offset);
  if (::sync_file_range(file.get(), begin, step_size, SYNC_FILE_RANGE_WAIT_BEFORE) < 0 &&
      errno != ENOSYS && errno != EOPNOTSUPP) {
    throw_system_error("sync " + file.path().string());
  }
  ::posix_fadvise(file.get(), begin, step_size, POSIX_FADV_DONTNEED);
}

std::optional<std::uint16_t> parse_part_name(std::string_view name,
                                             std::string_view prefix = "part-") {
  std::string_view rest = name;
  std::uint16_t seat = 0;
  const bool parsed = take_number(rest, prefix, seat) && name == fmt::format("{}{}", prefix, seat);
  return parsed && seat < UINT16_MAX ? std::optional(seat) : std::nullopt;
}

const char* part_prefix_of(const Flush& flush) {
  return flush.version ? "part-" : start_part_prefix;
}

std::string count_record(std::uint32_t parts_written) {
  return fmt::format("written-{}", parts_written);
}

std::optional<std::uint32_t> parse_count_record(std::string_view name) {
  std::string_view rest = name;
  std::uint32_t count = 0;
  const bool parsed = take_number(rest, "written-", count) && name == count_record(count);
  return parsed ? std::optional(count) : std::nullopt;
}

std::optional<Branch> parse_branch_name(std::string_view name) {
  Branch branch;
  std::string_view rest = name;
  const bool parsed = take_number(rest, ".tocsin-branch.", branch.next, 16) &&
                      take_number(rest, ".", branch.restored, 16);
  const bool possible = branch.restored < branch.next && branch.next <= INT64_MAX;
  return parsed && possible && name_of(branch) == name ? std::optional(branch) : std::nullopt;
}

bool is_part_of_flush(std::string_view name) {
  return name == commit_record || name == salvage_record || parse_count_record(name) ||
         parse_part_name(name) || parse_part_name(name, "base-") ||
         parse_part_name(name, "late-") || parse_part_name(name, start_part_prefix) ||
         RoomCheck::is_claim(name);
}

// A lookup that fails for another reason, as on a failing disk, proves no absence.
bool may_exist(const fs::path& path) {
  return ::access(path.c_str(), F_OK) == 0 || (errno != ENOENT && errno != ENOTDIR);
}

FoundFlush examine_flush(const Flush& flush, const fs::path& folder, bool is_retry = false) {
  FoundFlush found{flush, may_exist(folder / commit_record)};
  std::error_code error;
  for (fs::directory_iterator file(folder, error), end; !error && file != end;
       file.increment(error)) {
    const std::string name = file->path().filename();
    if (const auto seat = parse_part_name(name, part_prefix_of(flush)))
      found.seats.push_back({*seat, *seat});
    if (const auto seat = parse_part_name(name, "late-")) found.uncounted.push_back({*seat, *seat});
    if (const auto count = parse_count_record(name))
      found.parts_written = std::max(found.parts_written, *count);
    found.is_salvaged |= name == salvage_record;
  }
  // NFS says this of a folder that another node has just removed. A new look-up tells for sure.
  if (error.value() == ESTALE && !is_retry) return examine_flush(flush, folder, true);
  // Another node may have removed the flush meanwhile. Any other error may have hidden the records
  // that keep an older version from passing for the newest.
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory && may_exist(folder)) {
    throw Error(fmt::format("cannot list {} in the checkpoint folder: {}", store::name_of(flush),
                            error.message()));
  }
  found.seats = unite(std::move(found.seats), {});
  found.uncounted = unite(std::move(found.uncounted), {});
  // The count is written just before the commit record, so either will do if the other is lost.
  found.is_committed |= flush.version && found.parts_written > 0 && !found.seats.empty();
  return found;
}

}  // namespace

// A checkpoint is the program's memory, so like a core dump it is private whatever the umask.
Descriptor open_file(int folder, const fs::path& path, int flags) {
  const std::string action = "open " + path.string();
  const std::string name = path.filename();
  Descriptor file = open_undelegated_in(folder, name.c_str(), flags);
  if (!file) throw_system_error(action);
  return file;
}

// Some network file systems cannot sync a folder, and need not: the server changes it
// synchronously. The same goes for a file system that can only be read.
void sync_if_possible(int file, const fs::path& path) {
  if (::fsync(file) < 0 && errno != EINVAL) throw_system_error("sync " + path.string());
}

void sync_folder(int handle, const fs::path& path) {
  const std::string action = "sync " + path.string();
  const Descriptor folder(checked(::openat(handle, ".", O_RDONLY | O_CLOEXEC), action));
  sync_if_possible(folder.get(), path);
}

bool is_private(const Descriptor& file, const Descriptor& folder, uid_t user,
                const fs::path& path) {
  const struct stat status = status_of(file, path);
  check_owner(status, user, path);
  return !others_can_write(status, status_of(folder, path.parent_path()));
}

std::string name_of(const Flush& flush) {
  if (!flush.version) return fmt::format("{}{:x}", start_prefix, flush.begun);
  return fmt::format("version-{}.ranks-{}.{:x}.{:x}.{:x}", flush.version.label,
                     flush.version.shard_count, flush.version.stamp, flush.begun,
                     static_cast<std::uint64_t>(flush.version.job));
}

// All is in the name, so that it can be written to a disk that is full.
std::string name_of(const Branch& branch) {
  return fmt::format(".tocsin-branch.{:x}.{:x}", branch.next, branch.restored);
}

std::optional<Flush> parse_flush_name(std::string_view name) {
  Flush flush;
  Version& version = flush.version;
  std::string_view rest = name;
  if (take_number(rest, start_prefix, flush.begun, 16))
    return flush && flush.begun <= INT64_MAX && name_of(flush) == name ? std::optional(flush)
                                                                       : std::nullopt;
  std::uint64_t job = 0;
  const bool parsed = take_number(rest, "version-", version.label) &&
                      take_number(rest, ".ranks-", version.shard_count) &&
                      take_number(rest, ".", version.stamp, 16) &&
                      take_number(rest, ".", flush.begun, 16) && take_number(rest, ".", job, 16);
  version.job = JobId{job};
  const bool possible = version && flush && version.label >= 0 && version.shard_count > 0 &&
                        version.shard_count <= shard_count_max && version.stamp <= INT64_MAX &&
                        flush.begun <= INT64_MAX;
  if (!parsed || !possible || name_of(flush) != name) return std::nullopt;
  return flush;
}

std::vector<Flush> flushes_in(int folder) {
  std::vector<Flush> flushes;
  for (const std::string& name : names_in(folder)) {
    if (const std::optional<Flush> flush = parse_flush_name(name); flush && flush->version)
      flushes.push_back(*flush);
  }
  return flushes;
}

bool has_final_record(int folder, const Flush& flush) {
  return std::ranges::any_of(std::array{commit_record, salvage_record}, [&](const char* record) {
    return ::faccessat(folder, (name_of(flush) + '/' + record).c_str(), F_OK, 0) == 0;
  });
}

OpenFolder open_folder(const fs::path& path, FolderUse use) {
  if (use == FolderUse::write) make_folder(path);
  Descriptor handle(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!handle && (errno != ENOENT || use == FolderUse::write))
    throw_system_error("open " + path.string());
  return {std::move(handle), ::geteuid()};
}

OpenFolder Folder::open(FolderUse use) const {
  return opener_ ? opener_(use) : open_folder(path_, use);
}

// Never follows a link, which another user could have pointed at any folder of ours.
Descriptor Folder::open_to_change(const OpenFolder& folder, const Flush& flush) const {
  const fs::path path = path_of(flush);
  Descriptor handle = open_file(folder.handle.get(), path, O_PATH | O_DIRECTORY | O_NOFOLLOW);
  check_owner(status_of(handle, path), folder.user, path);
  return handle;
}

Descriptor Folder::make_to_change(const OpenFolder& folder, const Flush& flush) const {
  if (::mkdirat(folder.handle.get(), name_of(flush).c_str(), 0700) < 0 && errno != EEXIST)
    throw_system_error("make the folder " + path_of(flush).string());
  sync_folder(folder.handle.get(), path_);
  return open_to_change(folder, flush);
}

void Folder::write(const Flush& flush, const Seat& seat, const std::vector<Shard>& shards,
                   const std::function<bool()>& stop_requested) const {
  const Seat sealed = seat.sealed();
  std::vector<ByteView> pieces(1);
  std::vector<BlockChecksums> units;
  const auto add_piece = [&](ByteView bytes, std::uint64_t expected) {
    if (stop_requested()) throw Error("the job is over");
    // See has_shard_checksum.
    if (units.emplace_back().record_all(bytes) != expected && checksum(bytes) != expected)
      throw Error("a copy in memory is damaged");
    pieces.push_back(bytes);
    on_progress_(0);
  };
  for (const Shard& shard : shards) add_piece(shard.bytes(), shard.info.checksum);
  for (const Parity& parity : sealed.parity) add_piece(parity.bytes(), parity.checksum);
  const Bytes head = encode_part_head(flush, sealed, std::move(units));
  pieces.front() = head;

  files_.run([&] {
    const OpenFolder folder = open(FolderUse::write);
    const Descriptor own = make_to_change(folder, flush);
    write_pieces(own.get(), path_of(flush, seat.node), seat, pieces, stop_requested);
    sync_folder(own.get(), path_of(flush));
  });
}

void Folder::write_pieces(int folder, const fs::path& path, const Seat& seat,
                          const std::vector<ByteView>& pieces,
                          const std::function<bool()>& stop_requested) const {
  const PendingFile file(folder, path);
  std::uint64_t size = 0;
  for (const ByteView piece : pieces) size += piece.size();
  std::uint64_t written = 0;
  std::uint64_t settled = 0;
  RoomCheck room(folder, seat.node, size, seat.layout.node_count, "write " + path.string());
  std::uint64_t allowed = 0;
  // Waiting in steps shows progress, leaves fsync little to do, and keeps the page cache small.
  const auto settle_until = [&](std::uint64_t end) {
    for (; settled < end; settled += step_size) {
      await_writeback(file, settled);
      on_progress_(std::min(step_size, written - settled));
    }
  };
  for (ByteView rest : pieces) {
    while (!rest.empty()) {
      if (stop_requested()) throw Error("the job is over");
      if (written == allowed) allowed += room.allowance(written);
      const ByteView step = take_front(rest, allowed - written);
      append(file.get(), step, "write " + path.string());
      written += step.size();
      if (written - settled >= step_size)
        ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
      on_progress_(0);
      settle_until(written - std::min(written, unsettled_max));
    }
  }
  file.publish();
  settle_until(written);
  sync(file.get(), path);
  on_progress_(0);
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
}

void Folder::record_commit(const checkpoints::PartCount& parts) const {
  const Flush& flush = parts.flush;
  files_.run([&] {
    const Descriptor own = open_to_change(open(FolderUse::write), flush);
    for (const std::uint32_t seat : numbers_in(parts.uncounted))
      make_record(own.get(), path_of(flush) / fmt::format("late-{}", seat));
    if (parts.count > 0) make_record(own.get(), path_of(flush) / count_record(parts.count));
    make_record(own.get(), path_of(flush) / commit_record);
    sync_folder(own.get(), path_of(flush));
  });
}

void Folder::record_count(const checkpoints::PartCount& parts) const {
  if (!parts.flush) return;
  files_.run([&] {
    const Descriptor own = make_to_change(open(FolderUse::write), parts.flush);
    if (parts.count > 0) make_record(own.get(), path_of(parts.flush) / count_record(parts.count));
  });
}

void Folder::require_part(const Flush& flush, NodeId seat) const {
  const Descriptor own = open_to_change(open(FolderUse::write), flush);
  std::ignore = open_file(own.get(), path_of(flush, seat), O_PATH);
}

void Folder::sync_part(const Flush& flush, NodeId seat) const {
  files_.run([&] {
    const OpenFolder folder = open(FolderUse::read);
    const Descriptor own = open_to_change(folder, flush);
    for (const std::string& name : names_in(own.get())) {
      const fs::path path = path_of(flush) / name;
      const auto part = parse_part_name(name, name.starts_with("base-") ? "base-" : "part-");
      if (part ? node_at(*part) == seat : name == commit_record || parse_count_record(name))
        sync_if_possible(open_file(own.get(), path, O_RDONLY | O_NONBLOCK).get(), path);
      on_progress_(0);
    }
    sync_folder(own.get(), path_of(flush));
    sync_folder(folder.handle.get(), path_);
    if (const Descriptor above{::openat(folder.handle.get(), "..", O_RDONLY | O_CLOEXEC)})
      sync_folder(above.get(), path_.parent_path());
  });
}

void Folder::record_salvage(const Flush& flush) const {
  files_.run([&] {
    const Descriptor own = open_to_change(open(FolderUse::write), flush);
    const fs::path path = path_of(flush) / salvage_record;
    make_record(own.get(), path);
    sync_folder(own.get(), path_of(flush));
  });
}

void Folder::record_start(const Flush& start, NodeId self, const View& view) const {
  remove_if([&](const FoundFlush& found) { return found.flush < start; });
  files_.run([&] {
    const Descriptor own = make_to_change(open(FolderUse::write), start);
    make_record(own.get(), path_of(start) / count_record(view.node_count()));
    make_record(own.get(), path_of(start, self));
    for (const NodeId node : view.evicted()) make_record(own.get(), path_of(start, node));
    sync_folder(own.get(), path_of(start));
  });
}

void Folder::record_history(const History& history) const {
  files_.run([&] {
    const OpenFolder folder = open(FolderUse::write);
    const int handle = folder.handle.get();
    for (const Branch& branch : history.branches) {
      const fs::path path = path_ / name_of(branch);
      make_record(handle, path);
      on_progress_(0);
    }
    sync_folder(handle, path_);
    for (const std::string& name : names_in(handle)) {
      const std::optional<Branch> branch = parse_branch_name(name);
      if (branch && branch->next < history.newest().next &&
          std::ranges::count(history.branches, *branch) == 0) {
        ::unlinkat(handle, name.c_str(), 0);
      }
    }
  });
  const std::vector<FoundFlush> flushes = list().flushes;
  const auto source = std::ranges::find(flushes, history.source, &FoundFlush::flush);
  if (source == flushes.end()) return record_count(history.source_parts);
  // The power may have failed before this disk had the record, and older flushes are about to go.
  if (!may_exist(path_of(history.source) / commit_record)) record_commit(history.source_parts);
}

void Folder::remove(const Flush& flush) const {
  try {
    const OpenFolder folder = open(FolderUse::remove);
    const Descriptor own = open_to_change(folder, flush);
    // On a shared file system every node does this at once. A node that removed any file scans
    // again, so a node that loses a race for a file can leave the rest to the others.
    for (bool removed_any = true; std::exchange(removed_any, false);) {
      for (const std::string& name : names_in(own.get())) {
        if (!is_part_of_flush(name)) continue;  // It is the user's.
        if (::unlinkat(own.get(), name.c_str(), 0) == 0) {
          removed_any = true;
          on_progress_(0);
        } else if (errno == ENOENT) {
          break;
        }
      }
    }
    ::unlinkat(folder.handle.get(), name_of(flush).c_str(), AT_REMOVEDIR);
  } catch (const Error&) {
    // It is gone already, or is not this node's to remove.
  }
}

void Folder::remove_if(const std::function<bool(const FoundFlush&)>& is_useless) const {
  try {
    const OpenFolder folder = open(FolderUse::remove);
    for (const std::string& name : names_in(folder.handle.get())) {
      const std::optional<Flush> flush = parse_flush_name(name);
      if (!flush) continue;
      const fs::path route = fs::path(path_through(folder.handle.get())) / name;
      const FoundFlush found{.flush = *flush,
                             .is_committed = may_exist(route / commit_record),
                             .is_salvaged = may_exist(route / salvage_record)};
      if (is_useless(found)) remove(*flush);
    }
  } catch (const Error&) {
    // The folder is gone, or is not this node's to change.
  }
}

void Folder::remove_left_overs(const Watermarks& known, const Flush& previous) const {
  remove_if([&](const FoundFlush& found) {
    return known.is_left_over(found.flush, found.is_committed || found.is_salvaged, previous);
  });
}

Folder::Contents Folder::list() const {
  const OpenFolder folder = open(FolderUse::read);
  Contents contents;
  for (const std::string& name : names_in(folder.handle.get())) {
    const std::optional<Flush> flush = parse_flush_name(name);
    const std::optional<Branch> branch = parse_branch_name(name);
    const fs::path route = fs::path(path_through(folder.handle.get())) / name;
    if (struct stat status{}; (flush || branch) && ::lstat(route.c_str(), &status) == 0)
      check_owner(status, folder.user, path_ / name);
    if (flush) {
      contents.flushes.push_back(examine_flush(*flush, route));
    } else if (branch) {
      contents.branches.push_back(*branch);
    } else if (parse_flush_name(name + ".0") && may_exist(route / commit_record)) {
      contents.older_format = path_ / name;
    }
    on_progress_(0);
  }
  return contents;
}

FoundFlush Folder::examine(const Flush& flush) const {
  const OpenFolder folder = open(FolderUse::read);
  return examine_flush(flush, fs::path(path_through(folder.handle.get())) / name_of(flush));
}

void Folder::read_at(const Flush& flush, NodeId seat, std::uint64_t offset,
                     std::span<std::byte> bytes, PartFile which) const {
  files_.run([&] {
    const fs::path path = path_of(flush, seat, which);
    const OpenFolder folder = open(FolderUse::read);
    const Descriptor own = open_file(folder.handle.get(), path_of(flush), O_PATH | O_DIRECTORY);
    const Descriptor file = open_file(own.get(), path, O_RDONLY);
    if (!is_private(file, own, folder.user, path)) throw Error("other users can write to it");
    while (!bytes.empty()) {
      const std::span step = bytes.first(std::min(step_size, bytes.size()));
      if (!store::read_at(file.get(), offset, step, "read it")) throw Error("it is truncated");
      ::posix_fadvise(file.get(), static_cast<off_t>(offset), std::ssize(step),
                      POSIX_FADV_DONTNEED);
      offset += step.size();
      bytes = bytes.subspan(step.size());
      on_progress_(step.size());
    }
  });
}

fs::path Folder::path_of(const Flush& flush) const { return path_ / name_of(flush); }

fs::path Folder::path_of(const Flush& flush, NodeId seat, PartFile which) const {
  return path_of(flush) / fmt::format("{}{}",
                                      which == PartFile::part ? part_prefix_of(flush) : "base-",
                                      index_of(seat));
}

}  // namespace tocsin::store
