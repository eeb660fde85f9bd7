#pragma once

#include <vector>

#include "base/descriptor.hpp"
#include "snapshot/image/description.hpp"

namespace tocsin::image {

// Opens each of the image's mapped files. If one has been replaced, it takes the original that the
// agent has kept (base/redirection.hpp). Throws HostMismatch if a file is missing or has changed.
[[nodiscard]] std::vector<Descriptor> open_mapped_files(const Description& image);

}  // namespace tocsin::image
