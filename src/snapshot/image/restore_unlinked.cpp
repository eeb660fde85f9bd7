#include "snapshot/image/restore_unlinked.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <bit>
#include <filesystem>

#include "base/error.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/unlinked_state.hpp"

namespace tocsin::image {
namespace {

// A scratch file may be too large for memory, and copy_file_range needs its old file system. So it
// goes back to its folder, or if that has been removed or closed, to the nearest one above.
Descriptor create_near(std::filesystem::path path, int flags) {
  Descriptor created;
  while (!created && path.has_relative_path()) {
    path = path.parent_path();
    created.reset(::open(path.c_str(), O_TMPFILE | O_RDWR | flags, 0600));
    if (!created && errno != ENOENT && errno != ENOTDIR && errno != EACCES) break;
  }
  return created ? std::move(created) : Descriptor(::memfd_create("unlinked", 0));
}

Descriptor create_memfd(std::string_view name) {
  if (name.ends_with(deleted_suffix)) name.remove_suffix(deleted_suffix.size());
  return Descriptor(::memfd_create(std::string(name).c_str(), MFD_ALLOW_SEALING));
}

// An access control list sets the mode too, and the owner needs its rights until the restore ends.
void set_attributes(int file, const Description& image, const OpenFile::UnlinkedState& state) {
  if (::fchown(file, state.owner, state.group) != 0) std::ignore = ::fchown(file, -1, state.group);
  ::fremovexattr(file, "system.posix_acl_access");  // The file may have inherited one.
  ::fchmod(file, S_IRUSR | S_IWUSR);
  for (const auto [name, value] : image.array<OpenFile::ExtendedAttribute>(state.attributes)) {
    ::fsetxattr(file, image.text(name).c_str(), image.bytes(value).data(), value.size, 0);
    ::fchmod(file, S_IRUSR | S_IWUSR);
  }
}

}  // namespace

Descriptor make_unlinked_file(const Description& image, const OpenFile& file, int image_file,
                              std::string_view action) {
  const std::string path = image.text(file.path);
  std::string_view name = path;
  const bool is_memfd = take_prefix(name, "/memfd:");
  const auto state = image.array<OpenFile::UnlinkedState>(file.details)[0];
  Descriptor created =
      is_memfd ? create_memfd(name) : create_near(path, state.was_removed != 0 ? O_EXCL : 0);
  checked(created.get(), action);
  if (state.was_removed != 0) mark_as_removed(created.get());

  auto offset = static_cast<off_t>(image.contents_offset);
  for (const OpenFile* earlier = image.open_files.data(); earlier != &file; ++earlier)
    offset += static_cast<off_t>(earlier->contents_size);
  for (const Range data : image.array<Range>(file.extents())) {
    ::lseek(created.get(), static_cast<off_t>(data.start), SEEK_SET);
    for (std::uint64_t rest = data.size(); rest > 0;) {
      const ssize_t size = checked(::sendfile(created.get(), image_file, &offset, rest), action);
      if (size == 0) throw Error("the process image is malformed (cut short)");
      rest -= size;
    }
  }

  if (state.size != file.contents_size)
    checked(::ftruncate(created.get(), static_cast<off_t>(state.size)), action);
  ::futimens(created.get(), state.times.data());
  if (!is_memfd) {
    set_attributes(created.get(), image, state);
    return created;
  }
  // To seal the mode of an executable memfd would seal its contents too.
  ::fchmod(created.get(), (file.mode & ALLPERMS) | S_IRUSR | S_IWUSR);
  // A kernel refuses the whole call for one seal that it lacks. F_SEAL_SEAL is the lowest bit.
  for (auto rest = static_cast<unsigned>(state.seals); rest != 0; rest -= std::bit_floor(rest))
    ::fcntl(created.get(), F_ADD_SEALS, std::bit_floor(rest));
  return created;
}

}  // namespace tocsin::image
