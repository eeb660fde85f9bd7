#pragma once

#include <vector>

#include "base/descriptor.hpp"
#include "snapshot/image/description.hpp"
#include "snapshot/image/restore_descriptors.hpp"

namespace tocsin::image {

// The file at `path`, or else the original that the agent has pinned, or else the copy in the
// checkpoint folder. Throws HostMismatch.
[[nodiscard]] Descriptor open_unchanged(const std::string& path, const FileEdition& code);
// Throws HostMismatch if only that copy is left of a rank's program, because the user has built it
// again. That was probably done in order to run the new one.
void check_not_rebuilt(const std::string& path, const FileEdition& code);

// One that has a name, with O_RDONLY or O_RDWR. Throws Error.
[[nodiscard]] Descriptor open_mapped_file(const Description& image, const MappedFile& file,
                                          int access);

// For each of the image's mapped files, whether the process may write to it.
[[nodiscard]] std::vector<bool> find_written_mappings(const Description& image);

// Opens each of the image's mapped files. If one has been replaced, it takes the original that the
// agent has kept (base/redirection.hpp). Throws HostMismatch if a file is missing or has changed.
// The table keeps the descriptors. A process can map more files than it can have open, so once
// numbers run short, a file that its path leads to is only checked, and gets -1.
// So does nameless memory that is mapped only once. See Relatives for `memories`.
[[nodiscard]] std::vector<int> open_mapped_files(const Description& image, DescriptorTable& table,
                                                 std::span<const std::pair<int, int>> memories);

}  // namespace tocsin::image
