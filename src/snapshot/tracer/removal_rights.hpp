// The journal keeps a file by a hard link before the call that removes it. That link moves the
// file's ctime for good, even if the call then fails. So the kernel is first asked, by calls that
// change nothing, whether it will refuse. These functions then throw LookupError with its errno.
#pragma once

#include <string>

#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {

void check_may_unlink(const Tracee& caller, const std::string& path);
// `mv` tries a rename before it copies. Nothing that follows names may take that for a move.
void check_on_one_mount(const Tracee& caller, const std::string& from, const std::string& to);
void check_may_rename_over(const Tracee& caller, const std::string& from, const std::string& to);

}  // namespace tocsin::snapshot::files
