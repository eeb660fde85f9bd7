#include "snapshot/files/undo/reverse.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <sys/xattr.h>

#include <cstdio>
#include <cstring>

#include "base/error.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr mode_t permission_bits = 07777;
constexpr std::size_t copy_block_size = 1 << 20;

// Only a file's owner may set its time. For anybody else the time stays that of the undo.
void set_modified(int file, std::int64_t modified_ns) {
  constexpr std::int64_t second = 1'000'000'000;
  const std::array times{timespec{.tv_nsec = UTIME_NOW},
                         timespec{modified_ns / second, modified_ns % second}};
  ::futimens(file, times.data());
}

// The owner is set where we may: a process that could change it can also change it back.
void set_attributes(const std::string& path, const Attributes& now, const Attributes& wanted) {
  if (now.owner != wanted.owner || now.group != wanted.group) {
    if (::lchown(path.c_str(), wanted.owner, wanted.group) != 0) {
      std::ignore = ::lchown(path.c_str(), -1, wanted.group);
    }
  }
  if (now.mode != wanted.mode && !S_ISLNK(now.mode)) {
    checked(::chmod(path.c_str(), wanted.mode & permission_bits), "restore the mode of " + path);
  }
}

void make_anew(const Removed& record) {
  const char* path = record.path.c_str();
  const mode_t mode = record.attributes.mode;
  checked(S_ISDIR(mode)   ? ::mkdir(path, S_IRWXU)
          : S_ISLNK(mode) ? ::symlink(record.target.c_str(), path)
          : S_ISREG(mode) ? ::close(open_file(record.path, O_WRONLY | O_CREAT | O_EXCL).release())
                          : ::mknod(path, mode, 0),
          "restore " + record.path);
}

void copy_bytes(int from, int to, std::uint64_t size, const std::string& path) {
  loff_t offset = 0;
  // Where the file system can, this shares the blocks, or copies them on the server.
  while (::copy_file_range(from, &offset, to, nullptr, size - offset, 0) > 0) continue;
  while (std::cmp_less(offset, size)) {
    const Bytes block = read_at(from, offset, copy_block_size, path);
    if (block.empty()) break;
    write_at(to, offset, block, path);
    offset += block.size();
  }
}

void copy_extended_attributes(int from, int to) {
  std::string names(XATTR_LIST_MAX, '\0');
  names.resize(std::max<ssize_t>(::flistxattr(from, names.data(), names.size()), 0));
  std::string value(XATTR_SIZE_MAX, '\0');
  for (std::size_t at = 0; at < names.size(); at += std::strlen(&names[at]) + 1) {
    const ssize_t size = ::fgetxattr(from, &names[at], value.data(), value.size());
    if (size >= 0) ::fsetxattr(to, &names[at], value.data(), size, 0);
  }
}

}  // namespace

Descriptor open_to_undo(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  if (!status) throw_system_error("examine " + path);
  const auto open = [&] { return Descriptor(::open(path.c_str(), O_WRONLY | O_CLOEXEC)); };
  Descriptor file = open();
  const mode_t mode = status->attributes.mode & permission_bits;
  if (!file && errno == EACCES && ::chmod(path.c_str(), mode | S_IWUSR) == 0) {
    file = open();
    ::chmod(path.c_str(), mode);
  }
  if (!file && errno != ETXTBSY) throw_system_error("restore " + path);
  return file;
}

void reverse(const BurstStart& record, int file) {
  checked(::ftruncate(file, record.before.size), "restore the size of " + record.path);
  set_modified(file, record.before.modified_ns);
}

void reverse(const OldBytes& record, int file) {
  write_at(file, record.offset, record.bytes, record.path);
}

void reverse(const OldAttributes& record) {
  if (const std::optional<Status> status = status_of(record.path)) {
    set_attributes(record.path, status->attributes, record.attributes);
  }
}

// If this fails then so did the call, or it was on an attribute that the kernel maintains.
void reverse(const OldExtendedAttribute& record) {
  const auto& [path, name, value] = record;
  if (value) {
    ::lsetxattr(path.c_str(), name.c_str(), value->data(), value->size(), 0);
  } else {
    ::lremovexattr(path.c_str(), name.c_str());
  }
}

void reverse(const Created& record) {
  if (!status_of(record.path) || std::remove(record.path.c_str()) == 0 || errno == ENOENT) return;
  if (errno != ENOTEMPTY && errno != EEXIST) throw_system_error("remove " + record.path);
  const std::vector<std::string> names = list_folder(record.path);
  throw Error(fmt::format("somebody else has made {}, in a folder that has to be removed",
                          join(record.path, names.empty() ? "" : names.front())));
}

void reverse(const Removed& record) {
  const std::string& path = record.path;
  const std::optional<Status> present = status_of(path);
  if (!record.kept) {
    if (!present) make_anew(record);
    return reverse(OldAttributes{path, record.attributes});
  }
  const std::optional<Status> kept = status_of(*record.kept);
  if (!kept) throw_system_error(fmt::format("restore {} from {}", path, shown(*record.kept)));
  if (present && present->id == kept->id) return;
  // Nodes that raced for one name may have left another file there.
  if (present) checked(::unlink(path.c_str()), "restore " + path);
  checked(::link(record.kept->c_str(), path.c_str()), "restore " + path);
}

void reverse(const Renamed& record) {
  if (status_of(record.path) || !status_of(record.to)) return;
  checked(::rename(record.to.c_str(), record.path.c_str()),
          fmt::format("rename {} back to {}", record.to, record.path));
}

std::string make_copy(const std::string& path, std::uint64_t size) {
  const Descriptor original = open_file(path, O_RDONLY);
  const std::optional<Status> status = status_of(original.get());
  if (!status) throw_system_error("examine " + path);
  std::string copy_path = join(parent_of(path), ".tocsin-copy");
  ::unlink(copy_path.c_str());  // An undo that was interrupted may have left one.
  const Descriptor copy = open_file(copy_path, O_WRONLY | O_CREAT | O_EXCL);
  copy_bytes(original.get(), copy.get(), std::min(size, status->stamp.size), path);
  copy_extended_attributes(original.get(), copy.get());
  reverse(OldAttributes{copy_path, status->attributes});
  sync_file(copy.get(), copy_path);
  set_modified(copy.get(), status->stamp.modified_ns);
  return copy_path;
}

}  // namespace tocsin::snapshot::files
