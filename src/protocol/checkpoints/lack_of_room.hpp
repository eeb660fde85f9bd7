#pragma once

#include <cerrno>
#include <string_view>
#include <system_error>

namespace tocsin::checkpoints {

// Whether the text of a disk's failure says that it is full, or the user's quota is.
[[nodiscard]] inline bool is_lack_of_room(std::string_view failure) {
  return failure.ends_with(std::generic_category().message(ENOSPC)) ||
         failure.ends_with(std::generic_category().message(EDQUOT));
}

}  // namespace tocsin::checkpoints
