#include "snapshot/files/undo/reverse.hpp"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/limits.h>
#include <sys/ioctl.h>
#include <sys/xattr.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <ranges>

#include "snapshot/files/journal/left_folders.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr mode_t permission_bits = 07777;
constexpr std::array access_lists{"system.posix_acl_access", "system.posix_acl_default"};

std::array<timespec, 2> times_for(std::int64_t modified_ns) {
  const std::chrono::nanoseconds time(modified_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);  // It may be before 1970.
  return {timespec{.tv_nsec = UTIME_NOW}, timespec{seconds.count(), (time - seconds).count()}};
}

// Only a file's owner may set its time. For anybody else the time stays that of the undo.
void set_modified(int file, std::int64_t modified_ns) {
  ::futimens(file, times_for(modified_ns).data());
}

void set_modified(const Place& place, const Sighting& seen) {
  const std::optional<Status> status = place.status();
  if (!status || sighting_of(*status).type() != seen.type() ||
      status->stamp.modified_ns == seen.stamp.modified_ns) {
    return;
  }
  ::utimensat(AT_FDCWD, place.c_str(), times_for(seen.stamp.modified_ns).data(),
              AT_SYMLINK_NOFOLLOW);
}

// The owner is set where we may: a process that could change it can also change it back.
void set_attributes(int handle, const Attributes& wanted, const std::string& path) {
  const Attributes now = status_through(handle, path).attributes;
  if ((now.mode & S_IFMT) != (wanted.mode & S_IFMT))
    throw_changed_by_others(path, "It is another type of file than the job left");
  const bool has_other_owner = now.owner != wanted.owner || now.group != wanted.group;
  if (has_other_owner && ::fchownat(handle, "", wanted.owner, wanted.group, AT_EMPTY_PATH) != 0) {
    std::ignore = ::fchownat(handle, "", -1, wanted.group, AT_EMPTY_PATH);
  }
  if (now.mode != wanted.mode && !S_ISLNK(now.mode)) {
    checked(::chmod(path_through(handle).c_str(), wanted.mode & permission_bits),
            "restore the mode of " + path);
  }
}

// A write clears them. They stay cleared if that write may have been another user's.
void restore_set_id_bits(int file, const Attributes& old) {
  constexpr mode_t set_id = S_ISUID | S_ISGID;
  if ((old.mode & set_id) == 0 || (old.mode & (S_IWGRP | S_IWOTH)) != 0) return;
  Attributes now = status_of(file).value_or(Status()).attributes;
  now.mode |= old.mode & set_id;
  if (now == old) ::fchmod(file, old.mode & permission_bits);
}

bool is_sparse(int file) {
  struct stat status {};
  return ::fstat(file, &status) == 0 && status.st_blocks * S_BLKSIZE < status.st_size;
}

// Where the space ends that `fallocate` has reserved beyond the file's end, as far as no hole parts
// it from `start`. Zero if there is none.
std::uint64_t end_of_reserved_space(int file, std::uint64_t start) {
  constexpr std::uint64_t block_size = 4096;
  const std::uint64_t beyond = cached_status_of(file).value_or(Status()).stamp.size + block_size;
  alignas(fiemap) std::array<std::byte, sizeof(fiemap) + sizeof(fiemap_extent)> bytes{};
  auto* map = reinterpret_cast<fiemap*>(bytes.data());
  const fiemap_extent& found = map->fm_extents[0];
  for (std::uint64_t end = start;; end = found.fe_logical + found.fe_length) {
    map->fm_start = end;
    map->fm_length = FIEMAP_MAX_OFFSET - end;
    map->fm_extent_count = 1;
    if (::ioctl(file, FS_IOC_FIEMAP, map) != 0 || map->fm_mapped_extents == 0 ||
        found.fe_logical > end || found.fe_logical + found.fe_length <= end)
      return end > beyond ? end : 0;
  }
}

Descriptor create(const Place& place) {
  return Descriptor(
      checked(::open(place.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR),
              "make " + place.name()));
}

// Lustre fixes how a file is striped when it is first opened, and shows that as an attribute.
Descriptor create_with_layout_of(int original, const Place& place) {
  constexpr const char* name = "lustre.lov";
  std::string layout(XATTR_SIZE_MAX, '\0');
  const ssize_t size = ::fgetxattr(original, name, layout.data(), layout.size());
  if (size <= 0) return create(place);
  checked(::mknod(place.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0), "make " + place.name());
  ::lsetxattr(place.c_str(), name, layout.data(), size, 0);
  return open_file(place.c_str(), O_WRONLY | O_NOFOLLOW);
}

void restore_traits(const Place& place, const Removed& record) {
  if (!S_ISREG(record.seen.mode)) set_modified(place, record.seen);
  set_attributes(place.handle().get(), record.attributes, record.path);
}

// If a call is refused then so was the job's, or it is on an attribute that the kernel maintains.
void check_attribute_call(int result, const std::string& path) {
  if (result != 0 && (errno == EIO || errno == ENOSPC || errno == EDQUOT))
    throw_system_error("restore an extended attribute of " + path);
}

void copy_extended_attributes(int from, int to) {
  // A new file inherits its folder's default access control list, which may let others in.
  ::fremovexattr(to, "system.posix_acl_access");
  std::string names(XATTR_LIST_MAX, '\0');
  names.resize(std::max<ssize_t>(::flistxattr(from, names.data(), names.size()), 0));
  std::string value(XATTR_SIZE_MAX, '\0');
  for (std::size_t at = 0; at < names.size(); at += std::strlen(&names[at]) + 1) {
    const ssize_t size = ::fgetxattr(from, &names[at], value.data(), value.size());
    if (size >= 0) ::fsetxattr(to, &names[at], value.data(), size, 0);
  }
}

}  // namespace

void copy_bytes(int from, int to, Extent range, const std::string& path) {
  constexpr std::uint64_t block_size = 1 << 20;
  std::uint64_t reached = 0;
  for (const auto [begin, end] : data_in(from, range).runs()) {
    auto offset = static_cast<loff_t>(begin);
    // Where the file system can, this shares the blocks, or copies them on the server.
    // That takes a round trip, which few bytes are not worth.
    loff_t place = offset;
    while (end - offset >= block_size / 16 &&
           ::copy_file_range(from, &offset, to, &place, end - offset, 0) > 0)
      continue;
    for (reached = offset; reached < end;) {
      const Bytes block = read_at(from, reached, std::min(block_size, end - reached), path);
      if (block.empty()) return;
      write_at(to, reached, block, path);
      reached += block.size();
    }
  }
  if (reached < range.end) checked(::ftruncate(to, range.end), "write " + shown(path));
}

void drop_inherited_lists(const Place& place) {
  if (!has_access_lists(place)) return;
  for (const char* list : access_lists) ::lremovexattr(place.c_str(), list);
}

bool has_access_lists(const Place& place) {
  return std::ranges::any_of(access_lists, [&](const char* list) {
    return ::lgetxattr(place.c_str(), list, nullptr, 0) >= 0;
  });
}

bool is_core_dump(const std::string& path) {
  const Place place(path);
  const std::optional<Status> status = place.status();
  if (!status || !status->is_regular() || status->attributes.owner != ::geteuid()) return false;
  const Descriptor file(open_undelegated(place.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  Elf64_Ehdr header{};
  return ::read(file.get(), &header, sizeof header) == sizeof header &&
         std::memcmp(&header.e_ident[0], ELFMAG, SELFMAG) == 0 && header.e_type == ET_CORE;
}

void move_core_dumps_out_of(const Place& folder) {
  const std::vector<std::string> names = list_folder(folder.c_str());
  const auto is_dump = [&](const std::string& name) {
    return is_core_dump(join(folder.name(), name));
  };
  const auto may_stay = [&](const std::string& name) {
    return is_dump(name) || left_folders().is_hidden(join(folder.name(), name));
  };
  if (!std::ranges::all_of(names, may_stay)) return;
  for (const std::string& name : names | std::views::filter(is_dump)) {
    const Place dump(join(folder.name(), name));
    std::string target = join(parent_of(folder.name()), name);
    for (int count = 1; Place(target).status(); ++count)
      target = join(parent_of(folder.name()), fmt::format("{}.{}", name, count));
    ::rename(dump.c_str(), Place(target).c_str());
  }
}

Descriptor open_to_undo(int handle, const std::string& path, int access) {
  const std::string way = path_through(handle);
  const auto open = [&] { return Descriptor(open_undelegated(way, access)); };
  const mode_t mode = status_through(handle, path).attributes.mode & permission_bits;
  Descriptor file = open();
  if (!file && errno == EACCES && ::chmod(way.c_str(), mode | S_IRUSR | S_IWUSR) == 0) {
    file = open();
    ::chmod(way.c_str(), mode);
  }
  if (!file && errno != ETXTBSY) throw_system_error("restore " + path);
  return file;
}

void reverse(const BurstStart& record, int file) {
  const std::uint64_t size = record.before.size;
  const std::uint64_t reserved = end_of_reserved_space(file, size);
  checked(::ftruncate(file, size), "restore the size of " + record.path);
  if (reserved > size) ::fallocate(file, FALLOC_FL_KEEP_SIZE, size, reserved - size);
  restore_set_id_bits(file, record.found.attributes);
  set_modified(file, record.before.modified_ns);
}

void reverse(const OldBytes& record, int file) {
  write_at(file, record.offset, record.bytes, record.path);
}

void reverse(const OldAttributes& record, int handle) {
  set_attributes(handle, record.attributes, record.path);
}

void reverse(const OldAttributes& record) {
  if (const Descriptor handle = Place(record.path).handle()) reverse(record, handle.get());
}

void reverse(const OldTime& record) { set_modified(Place(record.path), record.seen); }

void reverse(const OldExtendedAttribute& record, int handle) {
  const std::string way = path_through(handle);
  const char* name = record.name.c_str();
  const std::optional<std::string>& value = record.value;
  // The user's own attributes need leave to write. An entry that has been made anew may lack it.
  const mode_t mode = status_through(handle, record.path).attributes.mode & permission_bits;
  const bool is_closed = record.name.starts_with("user.") && (mode & S_IWUSR) == 0;
  if (is_closed) ::chmod(way.c_str(), mode | S_IWUSR);
  const int result = value ? ::setxattr(way.c_str(), name, value->data(), value->size(), 0)
                           : ::removexattr(way.c_str(), name);
  if (is_closed) ::chmod(way.c_str(), mode);
  check_attribute_call(result, record.path);
}

void reverse(const OldExtendedAttribute& record) {
  const Place place(record.path);
  const char* name = record.name.c_str();
  const std::optional<std::string>& value = record.value;
  if (record.name == flags_attribute && value) return set_flags(place.c_str(), *value);
  check_attribute_call(value ? ::lsetxattr(place.c_str(), name, value->data(), value->size(), 0)
                             : ::lremovexattr(place.c_str(), name),
                       record.path);
}

void reverse(const Created& record) {
  const Place place(record.path);
  if (place.status() && ::unlink(place.c_str()) != 0 && errno != ENOENT)
    throw_system_error("remove " + record.path);
}

void make_anew(const Place& place, const Removed& record) {
  const mode_t mode = record.attributes.mode;
  checked(S_ISDIR(mode)   ? ::mkdir(place.c_str(), S_IRWXU)
          : S_ISLNK(mode) ? ::symlink(record.target.c_str(), place.c_str())
          : S_ISREG(mode) ? ::close(create(place).release())
                          : ::mknod(place.c_str(), mode, 0),
          "restore " + record.path);
  drop_inherited_lists(place);
  restore_traits(place, record);
}

void reverse(const Removed& record) {
  const Place place(record.path);
  const std::optional<Status> present = place.status();
  if (!record.kept) return present ? restore_traits(place, record) : make_anew(place, record);
  if (present && record.spare && present->id.inode == record.seen.inode) return;
  const Place source(*record.kept);
  const std::optional<Status> kept = source.status();
  if (!kept) throw Error(fmt::format("cannot restore {}: its last link is gone", record.path));
  if (present && present->id == kept->id) return;
  if (present && sighting_of(*present).type() != record.seen.type())
    throw_changed_by_others(record.path,
                            "Another type of file has taken the name that the job removed");
  // The call never ran, and an undo that was interrupted has put a copy there.
  if (present) checked(::unlink(place.c_str()), "restore " + record.path);
  if (::link(source.c_str(), place.c_str()) == 0) return;
  if (errno != EXDEV) throw_system_error("restore " + record.path);
  throw KeptElsewhere(
      fmt::format("cannot restore {}, which had other names, from another file system\n"
                  "  Move the checkpoint folder back to the one that has the file.",
                  record.path));
}

void reverse(const Renamed& record) {
  const Place from(record.path);
  const Place to(record.to);
  const std::optional<Status> present = from.status();
  if (!to.status()) return;
  if (present) {  // Then the call never ran, unless somebody else has used the name since.
    if (sighting_of(*present).type() != record.seen.type() ||
        (present->id.inode != record.seen.inode && is_at_new_name(record))) {
      throw_changed_by_others(record.path, "Another file has taken the name that the job renamed");
    }
    return;
  }
  checked(::rename(to.c_str(), from.c_str()),
          fmt::format("rename {} back to {}", record.to, record.path));
}

bool is_at_new_name(const Renamed& record) {
  const std::optional<Status> status = reachable_status_of(record.to);
  return status && status->id.inode == record.seen.inode;
}

void make_pipe_like(const Status& status, const Place& place) {
  checked(::mkfifo(place.c_str(), S_IRUSR | S_IWUSR), "make " + place.name());
  ::lremovexattr(place.c_str(), "system.posix_acl_access");
  set_modified(place, sighting_of(status));
  set_attributes(place.handle().get(), status.attributes, place.name());
}

void make_folder_like(const Place& original, const Place& place) {
  constexpr int flags = O_RDONLY | O_DIRECTORY | O_NOFOLLOW;
  const Descriptor from = open_file(original.c_str(), flags);
  make_private_folder(place.c_str());
  const Descriptor to = open_file(place.c_str(), flags);
  drop_inherited_lists(place);
  copy_flags(from.get(), to.get());
  copy_extended_attributes(from.get(), to.get());
  set_attributes(to.get(), status_through(from.get(), original.name()).attributes, original.name());
}

Status make_copy(int handle, const Place& place, std::uint64_t size) {
  const std::string way = path_through(handle);
  const Descriptor original(open_undelegated(way, O_RDONLY));
  if (!original) throw_system_error("open " + shown(way));
  const Status status = status_through(original.get(), place.name());
  const Descriptor copy = create_with_layout_of(original.get(), place);
  copy_flags(original.get(), copy.get());
  size = std::min(size, status.stamp.size);
  copy_bytes(original.get(), copy.get(), {0, size}, place.name());
  // The copy has passed over space that `fallocate` had reserved, as over holes.
  if (!is_sparse(original.get()) && is_sparse(copy.get())) ::fallocate(copy.get(), 0, 0, size);
  copy_extended_attributes(original.get(), copy.get());
  set_attributes(copy.get(), status.attributes, place.name());
  sync_file(copy.get(), place.name());
  if (is_networked(way)) drop_cached_pages(copy.get());
  set_modified(copy.get(), status.stamp.modified_ns);
  return status_through(copy.get(), place.name());
}

}  // namespace tocsin::snapshot::files
