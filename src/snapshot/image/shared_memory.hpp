// Shared memory that has no name: a mapping made with MAP_SHARED of a memfd, of an unlinked file or
// of no file. A POSIX semaphore after sem_unlink is such memory, and so is each of Python's
// multiprocessing locks.
//
// Only a rank and its relatives may have it. The image of each that does holds its bytes, which
// are the same in all, since all were parked. A restore makes one new file, and maps it in each.
#pragma once

#include <string_view>

#include "base/descriptor.hpp"
#include "snapshot/image/description.hpp"

namespace tocsin::image {

// Whether /proc gives that name to a memfd of the MPI library's own.
[[nodiscard]] inline bool is_library_memory(std::string_view name) {
  return name.starts_with("/memfd:tocsin-");
}

// Whether a descriptor is of the file that /proc/self/maps lists under `inode` and `name`. On Btrfs
// and overlayfs that list shows another device than fstat does.
[[nodiscard]] inline bool is_mapped_as(const OpenFile& file, std::string_view path, Inode inode,
                                       std::string_view name) {
  return file.kind == OpenFile::Kind::unlinked && file.unlinked.number == inode.number &&
         (file.unlinked.device == inode.device || path == name);
}

// The first of the image's descriptors for which that is true, or null.
[[nodiscard]] const OpenFile* find_descriptor_of(const Description& image, Inode inode,
                                                 std::string_view name);

// Whether it is of a memfd that cannot be given a new writable mapping.
[[nodiscard]] bool is_sealed_against_writes(int descriptor);

// Each of these gives a descriptor for mapping, or throws Error. The first is
// for memory of which no process had a descriptor, and the second for a restored descriptor.
[[nodiscard]] Descriptor make_shared_memory(std::uint64_t size);
[[nodiscard]] Descriptor open_shared_memory(int descriptor);

}  // namespace tocsin::image
