// What an image holds of a file without a name, besides its bytes and its mode.
#pragma once

#include <sys/stat.h>

#include "snapshot/image/draft.hpp"

namespace tocsin::image {

// `path` is the one in /proc.
[[nodiscard]] bool is_path_of_tmpfile(std::string_view path);
// Whether a file without a name has ever had one.
[[nodiscard]] bool was_removed(int file, std::string_view path);
// A restore makes both kinds by O_TMPFILE. This tells the next save which kind `file` stands for.
void mark_as_removed(int file);

// Adds an OpenFile::UnlinkedState to the blob.
[[nodiscard]] Slice add_unlinked_state(Draft& draft, int file, const struct stat& status,
                                       bool is_removed);

}  // namespace tocsin::image
