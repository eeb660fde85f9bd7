// Lets a restored process go on knowing its files by their old device and inode numbers.
//
// Libraries remember those: HDF5 and Fortran's runtime to tell whether a file is open already, and
// SQLite to notice that its database has been moved. The dynamic linker knows a library by them.
// But an undo may replace a file by a copy, an unlinked file or a removed folder is made anew, and
// each host numbers its devices for itself. So the results of stat and its kin are translated
// (diversion.hpp), one to one: a file that has since been given one of the old numbers goes by
// another.
#pragma once

#include <sys/stat.h>

#include "snapshot/image/draft.hpp"

namespace tocsin::image {

// While a process is being saved, it sees the true numbers.
void suspend_old_inodes();
void note_inode(int descriptor, Inode real);
void resume_old_inodes();

// In a restored process, once its descriptors are in place.
void renew_old_inodes();
[[nodiscard]] bool has_old_inodes();

void show_old_inode(struct stat& status);
void show_old_inode(struct statx& status);

}  // namespace tocsin::image
