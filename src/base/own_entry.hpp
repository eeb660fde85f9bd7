#pragma once

#include <string>

#include "base/descriptor.hpp"

namespace tocsin {

// Opens a mark, a note or a folder of them, in a place where another user may have put something
// under that name. It is openat(2) in `folder`, but follows no link, never waits as for a FIFO, and
// gives only what is this user's own:
//
//   With O_DIRECTORY   a folder of this user's, to which nobody else can write
//   Otherwise          a regular file of this user's, or of the owner of `folder`, since a file
//                      server may map our id. The caller must have checked that folder.
//
// A file that it makes is private. Empty on failure, with errno set: to EPERM if the entry is not
// such a one.
[[nodiscard]] Descriptor open_own_entry(int folder, const std::string& name, int flags);

}  // namespace tocsin
