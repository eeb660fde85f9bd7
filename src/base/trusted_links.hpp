#pragma once

#include <sys/types.h>

#include <string_view>

#include "base/descriptor.hpp"

namespace tocsin {

// Opens the folder at an absolute `path` of any length, with O_PATH. It follows only symbolic links
// of this user or of root, since in a shared folder anybody may have put one in a folder's place.
// Empty on failure, with errno set: to ELOOP for another user's link.
[[nodiscard]] Descriptor open_folder_by_trusted_links(std::string_view path);

// The same for a file, which is opened with `flags`. In another user's folder, it also refuses a
// file that has a second name.
[[nodiscard]] Descriptor open_file_by_trusted_links(std::string_view path, int flags,
                                                    mode_t mode = 0666);

}  // namespace tocsin
