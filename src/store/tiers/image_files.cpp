#include "store/tiers/image_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <set>

#include "base/checksum.hpp"
#include "base/error.hpp"
#include "base/image_folder.hpp"
#include "store/disk/lock_files.hpp"
#include "store/files.hpp"
#include "store/wording.hpp"

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t piece_size = 1 << 20;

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

Descriptor ImageFiles::make_draft(const std::string& drafts, std::uint64_t ticket,
                                  std::uint64_t room_needed) const {
  return files_.open_path([&] {
    const OpenFolder top = folder_.open(FolderUse::write);
    struct statvfs disk {};
    if (::fstatvfs(top.handle.get(), &disk) == 0 && disk.f_blocks > 0 &&
        disk.f_frsize * disk.f_bavail < room_needed) {
      throw Error(fmt::format("{} has only {} free", folder_.path().string(),
                              describe_size(disk.f_frsize * disk.f_bavail)));
    }
    return open_file(make_subfolder(top, drafts).get(), path_of(drafts) / std::to_string(ticket),
                     O_WRONLY | O_CREAT | O_EXCL);
  });
}

Descriptor ImageFiles::find(const ShardKey& key, std::uint64_t size) const {
  return files_.open_path([&] {
    const OpenFolder top = folder_.open(FolderUse::read);
    const std::string name = subfolder_of(key.version);
    const fs::path path = path_of(name) / std::to_string(key.number);
    const Descriptor subfolder = open_subfolder(top, name);
    Descriptor file = open_file(subfolder.get(), path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
    if (!is_private(file, subfolder, top.user, path))
      throw Error("other users can write to " + path.string());
    if (size_of(file.get()) < size) throw Error(path.string() + " is truncated");
    sync_if_possible(file.get(), path);  // The folder may just have been copied here.
    sync_folder(subfolder.get(), path_of(name));
    return file;
  });
}

std::uint64_t ImageFiles::seal(const std::string& drafts, std::uint64_t ticket, const ShardKey& key,
                               const Contents& contents) const {
  RunningChecksum sum;
  files_.run([&] {
    const OpenFolder top = folder_.open(FolderUse::write);
    const fs::path draft = path_of(drafts) / std::to_string(ticket);
    const std::string action = "write " + draft.string();
    const Descriptor source = open_subfolder(top, drafts);
    const Descriptor file = open_file(source.get(), draft, O_RDWR | O_NOFOLLOW);
    checked(::ftruncate(file.get(), static_cast<off_t>(contents.size)), action);

    Bytes piece;
    for (std::uint64_t offset = 0, synced = 0; offset < contents.size; offset += piece.size()) {
      piece.resize(std::min(piece_size, contents.size - offset));
      if (contents.source) {
        if (offset - synced >= contents.unsynced_max) {
          checked(::fdatasync(file.get()), action);
          synced = offset;
        }
        contents.source(offset, piece);
        write_at(file.get(), offset, piece, action);
      } else if (!read_at(file.get(), offset, piece, action)) {
        throw Error(draft.string() + " is truncated");
      }
      sum.add(piece);
      contents.on_progress(piece.size());
    }
    checked(::fsync(file.get()), action);

    const std::string name = subfolder_of(key.version);
    const Descriptor target = make_subfolder(top, name);
    checked(::renameat(source.get(), draft.filename().c_str(), target.get(),
                       std::to_string(key.number).c_str()),
            action);
    sync_folder(target.get(), path_of(name));
  });
  return sum.finish();
}

void ImageFiles::remove(const std::string& subfolder, std::uint64_t number) const {
  try {
    files_.run([&] {
      const Descriptor parent = open_subfolder(folder_.open(FolderUse::remove), subfolder);
      ::unlinkat(parent.get(), std::to_string(number).c_str(), 0);
    });
  } catch (const Error&) {
    // It is gone already, or is not this node's to remove.
  }
}

void ImageFiles::remove(const ShardKey& key) const {
  remove(subfolder_of(key.version), key.number);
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

// A folder that exists may have been made by another node and not yet synced.
Descriptor ImageFiles::make_subfolder(const OpenFolder& top, const std::string& name) const {
  const auto make = [](int parent, const fs::path& path) {
    if (::mkdirat(parent, path.filename().c_str(), 0700) < 0 && errno != EEXIST)
      throw_system_error("make the folder " + path.string());
    sync_folder(parent, path.parent_path());
  };
  make(top.handle.get(), path_of(name).parent_path());
  make(find_folder(top.handle.get(), image_folder_name).get(), path_of(name));
  return open_subfolder(top, name);
}

}  // namespace tocsin::store
