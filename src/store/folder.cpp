#include "store/folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>
#include <charconv>

#include "base/error.hpp"
#include "base/stream_input.hpp"
#include "store/files.hpp"
#include "store/part_format.hpp"

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;

constexpr const char* commit_record = "committed";

// Files are read, written and flushed in steps of this size, so that a slow disk shows progress.
constexpr std::uint64_t step_size = 4 << 20;
constexpr std::uint64_t unsettled_max = 16 * step_size;

// A checkpoint is the program's memory, so like a core dump it is private whatever the umask.
Descriptor open_file(const fs::path& path, int flags) {
  const std::string action = "open " + path.string();
  return Descriptor(checked(::open(path.c_str(), flags | O_CLOEXEC, 0600), action));
}

// A file that has no name until it is published, so that a crash leaves no partial file. Falls back
// to a named file if the file system lacks O_TMPFILE.
class PendingFile {
 public:
  explicit PendingFile(fs::path path)
      : path_(std::move(path)),
        file_(::open(path_.parent_path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600)),
        has_name_(!file_) {
    if (has_name_) file_ = open_file(path_, O_WRONLY | O_CREAT | O_EXCL);
  }

  [[nodiscard]] int get() const { return file_.get(); }
  [[nodiscard]] const fs::path& path() const { return path_; }

  void publish() const {
    if (has_name_) return;
    const std::string source = fmt::format("/proc/thread-self/fd/{}", get());
    const std::string action = "write " + path_.string();
    checked(::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, path_.c_str(), AT_SYMLINK_FOLLOW), action);
  }

 private:
  fs::path path_;
  Descriptor file_;
  bool has_name_;
};

void sync(int file, const fs::path& path) {
  const std::string action = "sync " + path.string();
  checked(::fsync(file), action);
}

// Some network file systems cannot sync a folder, and need not: the server changes it
// synchronously.
void sync_folder(const fs::path& path) {
  const std::string action = "sync " + path.string();
  const Descriptor folder = open_file(path, O_RDONLY);
  if (::fsync(folder.get()) < 0 && errno != EINVAL) throw_system_error(action);
}

// A folder that exists may have been made by another node and not yet synced, so always sync its
// parent.
void make_folder(const fs::path& path) {
  const fs::path parent = path.parent_path();
  if (std::error_code error; !fs::exists(parent, error) && parent != path) make_folder(parent);
  const std::string action = "make the folder " + path.string();
  if (::mkdir(path.c_str(), 0700) < 0 && errno != EEXIST) throw_system_error(action);
  if (::access(parent.c_str(), R_OK) == 0) sync_folder(parent);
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

template <typename Number>
bool take(std::string_view& text, std::string_view prefix, Number& number, int base) {
  if (!text.starts_with(prefix)) return false;
  const auto [end, error] = std::from_chars(text.begin() + prefix.size(), text.end(), number, base);
  text = {end, text.end()};
  return error == std::errc{};
}

ShardRanges list_seats(const fs::path& folder) {
  ShardRanges seats;
  std::error_code error;
  for (fs::directory_iterator file(folder, error), end; !error && file != end;
       file.increment(error)) {
    const std::string name = file->path().filename();
    std::string_view rest = name;
    std::uint16_t seat = 0;
    if (take(rest, "part-", seat, 10) && rest.empty() && seat < UINT16_MAX) {
      seats.push_back({seat, seat});
    }
  }
  return unite(std::move(seats), {});
}

}  // namespace

std::string name_of(const Flush& flush) {
  return fmt::format("version-{}.ranks-{}.{:x}.{:x}", flush.version.label,
                     flush.version.shard_count, flush.version.stamp, flush.begun);
}

std::optional<Flush> parse_flush_name(std::string_view name) {
  Flush flush;
  Version& version = flush.version;
  std::string_view rest = name;
  const bool parsed = take(rest, "version-", version.label, 10) &&
                      take(rest, ".ranks-", version.shard_count, 10) &&
                      take(rest, ".", version.stamp, 16) && take(rest, ".", flush.begun, 16);
  const bool possible = version && flush && version.label >= 0 && version.shard_count > 0 &&
                        version.shard_count <= shard_count_max && version.stamp <= INT64_MAX;
  if (!parsed || !possible || name_of(flush) != name) return std::nullopt;
  return flush;
}

void Folder::write(const Flush& flush, const Seat& seat, const std::vector<Shard>& shards,
                   const std::function<bool()>& stop_requested) const {
  const Bytes head = encode_part_head(flush, seat);
  std::vector<ByteView> pieces{head};
  const auto add_piece = [&](ByteView bytes, std::uint64_t expected) {
    if (stop_requested()) throw Error("the job is over");
    if (checksum(bytes) != expected) throw Error("a copy in memory is damaged");
    pieces.push_back(bytes);
    on_progress_(0);
  };
  for (const Shard& shard : shards) add_piece(shard.bytes(), shard.info.checksum);
  for (const Parity& parity : seat.parity) add_piece(parity.bytes(), parity.checksum);

  files_.run([&] {
    make_folder(path_);
    make_folder(path_of(flush));
    write_pieces(path_of(flush, seat.node), pieces, stop_requested);
    sync_folder(path_of(flush));
  });
}

void Folder::write_pieces(const fs::path& path, const std::vector<ByteView>& pieces,
                          const std::function<bool()>& stop_requested) const {
  const PendingFile file(path);
  std::uint64_t written = 0;
  std::uint64_t settled = 0;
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
      const ByteView step = take_front(rest, step_size);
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

void Folder::record_commit(const Flush& flush) const {
  const fs::path path = path_of(flush) / commit_record;
  files_.run([&] {
    sync(open_file(path, O_WRONLY | O_CREAT).get(), path);
    sync_folder(path_of(flush));
  });
}

void Folder::remove(const Flush& flush) const {
  // Never follow a symlink, which another user could have pointed at any folder of ours.
  const Descriptor folder(
      ::open(path_of(flush).c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!folder) return;
  // On a shared file system every node does this at once. A node that removed any file scans again,
  // so a node that loses a race for a file can leave the rest to the others.
  for (bool removed_any = true; std::exchange(removed_any, false);) {
    std::error_code error;
    for (fs::directory_iterator file(path_of(flush), error), end; !error && file != end;
         file.increment(error)) {
      if (::unlinkat(folder.get(), file->path().filename().c_str(), 0) == 0) {
        removed_any = true;
        on_progress_(0);
      } else if (errno == ENOENT) {
        break;
      }
    }
  }
  ::rmdir(path_of(flush).c_str());
}

void Folder::remove_older_than(const Flush& flush) const {
  for (const FoundFlush& found : list()) {
    if (found.flush < flush) remove(found.flush);
  }
}

std::vector<FoundFlush> Folder::list() const {
  std::vector<FoundFlush> flushes;
  std::error_code error;
  for (fs::directory_iterator entry(path_, error), end; !error && entry != end;
       entry.increment(error)) {
    const auto flush = parse_flush_name(entry->path().filename().string());
    if (!flush) continue;
    // If the lookup fails for another reason, the record may exist: assume that it does.
    const bool is_committed = ::access((entry->path() / commit_record).c_str(), F_OK) == 0 ||
                              (errno != ENOENT && errno != ENOTDIR);
    flushes.push_back({*flush, is_committed, list_seats(entry->path())});
    on_progress_(0);
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    throw Error(fmt::format("cannot list {}: {}", path_.string(), error.message()));
  }
  return flushes;
}

void Folder::read_at(const Flush& flush, NodeId seat, std::uint64_t offset,
                     std::span<std::byte> bytes) const {
  files_.run([&] {
    const Descriptor file = open_file(path_of(flush, seat), O_RDONLY);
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

fs::path Folder::path_of(const Flush& flush, NodeId seat) const {
  return path_of(flush) / fmt::format("part-{}", index_of(seat));
}

}  // namespace tocsin::store
