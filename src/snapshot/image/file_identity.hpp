// Tells whether a mapped file still holds the pages that an image leaves out. Inode numbers and
// times differ between hosts' copies of one library, so its contents decide where that is cheap.
#pragma once

#include <sys/stat.h>

#include "snapshot/image/format.hpp"

namespace tocsin::image {

// The fingerprint covers the headers of an ELF file that has a build ID, or all of a small file.
// Any other file has none, nor does one that `file` cannot read.
[[nodiscard]] FileIdentity identify(int file, const struct stat& status);

[[nodiscard]] bool is_same_file(const FileIdentity& saved, const FileIdentity& found);

}  // namespace tocsin::image
