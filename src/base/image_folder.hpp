#pragma once

#include <string_view>

namespace tocsin {

// The subfolder of --checkpoint-dir into which ranks write their images
// (store/placement/image_files.hpp).
inline constexpr const char* image_folder_name = ".tocsin-images";

// Such a file is not the program's, so a rollback must leave it alone.
[[nodiscard]] inline bool is_in_image_folder(std::string_view path) {
  return path.find("/.tocsin-images/") != std::string_view::npos;
}

}  // namespace tocsin
