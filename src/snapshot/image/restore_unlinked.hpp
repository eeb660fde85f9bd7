// Makes a file without a name again: one that the program had removed, or a memfd.
#pragma once

#include <string_view>

#include "base/descriptor.hpp"
#include "snapshot/image/description.hpp"

namespace tocsin::image {

// With the contents that `image_file` has for it. Throws Error, saying that it cannot `action`.
[[nodiscard]] Descriptor make_unlinked_file(const Description& image, const OpenFile& file,
                                            int image_file, std::string_view action);

}  // namespace tocsin::image
