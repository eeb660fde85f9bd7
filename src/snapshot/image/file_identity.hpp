// Tells whether a mapped file still holds the pages that an image leaves out. Inode numbers and
// times differ between hosts' copies of one library, so its contents decide where that is cheap.
#pragma once

#include <sys/stat.h>

#include <string_view>

#include "snapshot/image/format.hpp"

namespace tocsin::image {

// The fingerprint covers the headers of an ELF file that has a build ID, or else all of the file. A
// large file is read only once, so it has none if it has changed since. Nor has one that `file`
// cannot read, or a huge one until enough calls have each read a part of it.
// A patch keeps the build ID, so the code is read too, once.
[[nodiscard]] FileIdentity identify(int file, std::string_view path, const struct stat& status);

[[nodiscard]] bool is_same_file(const FileIdentity& saved, int file);

}  // namespace tocsin::image
