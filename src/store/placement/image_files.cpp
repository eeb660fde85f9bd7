#include "store/placement/image_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <set>

#include "base/error.hpp"
#include "base/image_folder.hpp"
#include "base/shard_checksum.hpp"
#include "store/disk/lock_files.hpp"
#include "store/files.hpp"
#include "store/memory/block_checksums.hpp"

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t piece_size = 1 << 20;
// The kernel cannot reclaim a page that the file server has yet to take.
constexpr std::uint64_t unsynced_max = 16 * piece_size;

std::string name_of_shard(const ShardKey& key, bool is_copy = false) {
  return std::to_string(key.number) + (is_copy ? ".copy" : "");
}

std::string subfolder_of(const Version& version) { return name_of(Flush{version, version.stamp}); }

Descriptor find_folder(int parent, const std::string& name) {
  return Descriptor(::openat(parent, name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

}  // namespace

std::string ImageFiles::drafts_of(JobId job, NodeId node) {
  return fmt::format("drafts.{:x}.{}", static_cast<std::uint64_t>(job), index_of(node));
}

// Each node has left its lock in the folder that it knows by this path.
void ImageFiles::check_shared_by(JobId job, const std::vector<NodeId>& nodes) const {
  files_.run([&] {
    const OpenFolder top = folder_.open(FolderUse::write);
    struct statfs kind {};
    checked(::fstatfs(top.handle.get(), &kind), "examine " + folder_.path().string());
    if (kind.f_type == TMPFS_MAGIC || kind.f_type == RAMFS_MAGIC)
      throw Error(folder_.path().string() + " is in memory itself");
    const std::vector<std::string> listed = names_in(top.handle.get());
    const std::set<std::string> names(listed.begin(), listed.end());
    for (const NodeId node : nodes) {
      if (names.contains(lock_name(job, node))) continue;
      throw Error(
          fmt::format("{} is not shared with node {}", folder_.path().string(), index_of(node)));
    }
  });
}

Descriptor ImageFiles::make_draft(const std::string& drafts, std::uint64_t ticket) const {
  return files_.open_path([&] {
    return open_file(make_subfolder(folder_.open(FolderUse::write), drafts).get(),
                     path_of(drafts) / std::to_string(ticket), O_WRONLY | O_CREAT | O_EXCL);
  });
}

void ImageFiles::link_draft(const std::string& drafts, std::uint64_t ticket,
                            const ShardInfo& kept) const {
  files_.run([&] {
    const OpenFolder top = folder_.open(FolderUse::write);
    std::ignore = open_shard(top, kept.key, kept.original->size, false);
    checked(::linkat(open_subfolder(top, subfolder_of(kept.key.version)).get(),
                     name_of_shard(kept.key).c_str(), make_subfolder(top, drafts).get(),
                     std::to_string(ticket).c_str(), 0),
            "link a still segment");
  });
}

Descriptor ImageFiles::open_shard(const OpenFolder& top, const ShardKey& key, std::uint64_t size,
                                  bool is_copy) const {
  const std::string name = subfolder_of(key.version);
  const fs::path path = path_of(name) / name_of_shard(key, is_copy);
  const Descriptor subfolder = open_subfolder(top, name);
  Descriptor file = open_file(subfolder.get(), path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (!is_private(file, subfolder, top.user, path))
    throw Error("other users can write to " + path.string());
  if (size_of(file.get()) < size) throw Error(path.string() + " is truncated");
  return file;
}

Descriptor ImageFiles::open_either(const OpenFolder& top, const ShardKey& key, std::uint64_t size,
                                   bool prefers_copy) const {
  for (const bool is_copy : {prefers_copy, !prefers_copy}) {
    try {
      return open_shard(top, key, size, is_copy);
    } catch (const Error&) {
      // If the other will not do either, the last call says what is wrong with the shard's own.
    }
  }
  return open_shard(top, key, size, false);
}

Descriptor ImageFiles::find(const ShardKey& key, const Digest& digest, bool recheck,
                            const StopRequest& stop_requested) const {
  return files_.open_path([&] {
    const OpenFolder top = folder_.open(FolderUse::read);
    const fs::path path = path_of(subfolder_of(key.version)) / name_of_shard(key);
    const Descriptor subfolder = open_subfolder(top, subfolder_of(key.version));
    Descriptor file;
    try {
      file = open_either(top, key, digest.size, recheck);
    } catch (const Error& error) {
      struct stat status {};
      const bool exists = ::fstatat(subfolder.get(), path.filename().c_str(), &status, 0) == 0;
      if (exists ? std::cmp_less(status.st_size, digest.size) : errno == ENOENT)
        throw LostImage(error.what());
      throw;
    }
    // The folder may just have been copied here.
    sync_if_possible(file.get(), path);
    sync_folder(subfolder.get(), path.parent_path());
    const auto read_past_cache = [&] {
      ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
      return read_through(file.get(), digest.size, path, -1, stop_requested);
    };
    // A host with bad memory or a bad link would not get the same wrong bytes twice.
    const std::uint64_t first = recheck ? read_past_cache() : digest.checksum;
    if (first != digest.checksum && first == read_past_cache())
      throw LostImage(path.string() + " is damaged");
    return file;
  });
}

std::uint64_t ImageFiles::read_through(int file, std::uint64_t size, const fs::path& path,
                                       int target, const StopRequest& stop_requested) const {
  RunningShardChecksum sum;
  Bytes piece;
  const std::string action = "copy " + path.string();
  for (std::uint64_t offset = 0; offset < size; offset += piece.size()) {
    if (stop_requested()) throw Error("the job is over");
    piece.resize(std::min(piece_size, size - offset));
    if (!read_at(file, offset, piece, "read " + path.string()))
      throw Error(path.string() + " is truncated");
    sum.add(piece);
    if (target >= 0 && offset > 0 && offset % unsynced_max == 0)
      checked(::fdatasync(target), action);
    if (target >= 0) write_at(target, offset, piece, action);
    folder_.note_progress(piece.size());
  }
  return sum.finish();
}

Digest ImageFiles::seal(const std::string& drafts, std::uint64_t ticket, std::uint64_t size,
                        bool is_image, const StopRequest& stop_requested) const {
  Digest digest{size};
  files_.run([&] {
    const fs::path draft = path_of(drafts) / std::to_string(ticket);
    const std::string action = "write " + draft.string();
    const Descriptor file = open_file(open_subfolder(folder_.open(FolderUse::write), drafts).get(),
                                      draft, O_RDWR | O_NOFOLLOW);
    checked(::ftruncate(file.get(), static_cast<off_t>(size)), action);
    const auto read = [&](std::uint64_t offset, std::span<std::byte> piece) {
      if (stop_requested()) throw Error("the job is over");
      if (!read_at(file.get(), offset, piece, "read " + draft.string()))
        throw Error(draft.string() + " is truncated");
      folder_.note_progress(piece.size());
      return true;
    };
    BlockChecksums sums(size);
    if (is_image) sums.adopt_table(size, read);
    sums.read_rest(size, read);
    digest.checksum = sums.whole();
    checked(::fsync(file.get()), action);
  });
  return digest;
}

void ImageFiles::name_draft(const std::string& drafts, std::uint64_t ticket,
                            const ShardKey& key) const {
  files_.run([&] {
    const OpenFolder top = folder_.open(FolderUse::write);
    const std::string draft = std::to_string(ticket);
    const Descriptor source = open_subfolder(top, drafts);
    const Descriptor target = make_subfolder(top, subfolder_of(key.version));
    const std::string action = "write " + (path_of(drafts) / draft).string();
    checked(::renameat(source.get(), draft.c_str(), target.get(), name_of_shard(key).c_str()),
            action);
  });
}

// A folder that exists may have been made by another node and not yet synced.
void ImageFiles::sync_names(const Version& version) const {
  files_.run([&] {
    const OpenFolder top = folder_.open(FolderUse::write);
    const fs::path path = path_of(subfolder_of(version));
    sync_folder(open_subfolder(top, path.filename()).get(), path);
    sync_folder(find_folder(top.handle.get(), image_folder_name).get(), path.parent_path());
    sync_folder(top.handle.get(), folder_.path());
  });
}

bool ImageFiles::depends_on(const Version& version, const ShardKey& key) const {
  bool is_apart = false;
  files_.run([&] {
    const Descriptor images =
        find_folder(folder_.open(FolderUse::write).handle.get(), image_folder_name);
    const auto inode_of = [&](const Version& owner, bool is_copy) -> std::optional<ino_t> {
      const std::string name = subfolder_of(owner) + "/" + name_of_shard(key, is_copy);
      struct stat status {};
      if (::fstatat(images.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0)
        return status.st_ino;
      if (errno != ENOENT) throw_system_error("examine " + path_of(name).string());
      return std::nullopt;
    };
    is_apart = inode_of(version, true) || inode_of(version, false) != inode_of(key.version, false);
  });
  return !is_apart;
}

void ImageFiles::read_back(const std::string& drafts, const ShardInfo& info, bool copies,
                           const StopRequest& stop_requested) const {
  const auto [size, expected] = *info.original;
  files_.run([&] {
    const OpenFolder top = folder_.open(FolderUse::write);
    const std::string name = subfolder_of(info.key.version);
    const fs::path path = path_of(name) / name_of_shard(info.key);
    const std::string action = "copy " + path.string();
    const Descriptor source = open_either(top, info.key, size, /*prefers_copy=*/true);
    ::posix_fadvise(source.get(), 0, 0, POSIX_FADV_DONTNEED);  // The server is to answer.
    const Descriptor own = make_subfolder(top, drafts);
    const Descriptor target = copies ? open_file(own.get(), path_of(drafts) / "copy",
                                                 O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW)
                                     : Descriptor();
    if (read_through(source.get(), size, path, target.get(), stop_requested) != expected)
      throw Error(path.string() + " is damaged");
    if (!copies) return;
    checked(::fsync(target.get()), action);
    const Descriptor subfolder = open_subfolder(top, name);
    checked(::renameat(own.get(), "copy", subfolder.get(), name_of_shard(info.key, true).c_str()),
            action);
  });
}

void ImageFiles::remove(const std::string& subfolder, const std::string& name) const {
  try {
    files_.run([&] {
      const Descriptor parent = open_subfolder(folder_.open(FolderUse::remove), subfolder);
      ::unlinkat(parent.get(), name.c_str(), 0);
    });
  } catch (const Error&) {
    // It is gone already, or is not this node's to remove.
  }
}

void ImageFiles::remove(const ShardKey& key) const {
  for (const bool is_copy : {false, true})
    remove(subfolder_of(key.version), name_of_shard(key, is_copy));
}

void ImageFiles::remove_if(const std::function<bool(const std::string&)>& is_useless) const {
  try {
    files_.run([&] {
      const OpenFolder top = folder_.open(FolderUse::remove);
      const Descriptor images = find_folder(top.handle.get(), image_folder_name);
      for (const std::string& name : names_in(images.get())) {
        if (!is_useless(name)) continue;
        const Descriptor subfolder = find_folder(images.get(), name);
        for (const std::string& file : names_in(subfolder.get())) {
          ::unlinkat(subfolder.get(), file.c_str(), 0);
          folder_.note_progress();
        }
        ::unlinkat(images.get(), name.c_str(), AT_REMOVEDIR);
      }
    });
  } catch (const Error&) {
    // The folder is gone, or is not this node's to change.
  }
}

void ImageFiles::remove_all() const {
  remove_if([](const std::string&) { return true; });
  ::rmdir((folder_.path() / image_folder_name).c_str());
}

fs::path ImageFiles::path_of(const std::string& subfolder) const {
  return folder_.path() / image_folder_name / subfolder;
}

Descriptor ImageFiles::open_subfolder(const OpenFolder& top, const std::string& name) const {
  constexpr int flags = O_PATH | O_DIRECTORY | O_NOFOLLOW;
  const fs::path path = path_of(name);
  return open_file(open_file(top.handle.get(), path.parent_path(), flags).get(), path, flags);
}

Descriptor ImageFiles::make_subfolder(const OpenFolder& top, const std::string& name) const {
  const auto make = [](int parent, const fs::path& path) {
    if (::mkdirat(parent, path.filename().c_str(), 0700) < 0 && errno != EEXIST)
      throw_system_error("make the folder " + path.string());
  };
  make(top.handle.get(), path_of(name).parent_path());
  make(find_folder(top.handle.get(), image_folder_name).get(), path_of(name));
  return open_subfolder(top, name);
}

}  // namespace tocsin::store
