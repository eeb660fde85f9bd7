#pragma once

#include <strings.h>

#include <cstddef>
#include <string_view>

namespace tocsin::mpi {

// Copies as much of `text` as fits before a terminating null, and returns how much that was.
inline int copy_text(std::string_view text, char* target, std::size_t capacity) {
  const std::size_t length = text.copy(target, capacity - 1);
  target[length] = '\0';
  return static_cast<int>(length);
}

// Strips trailing blanks, which are not significant in an object's name.
inline std::string_view to_name(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

[[nodiscard]] inline bool equals_ignoring_case(std::string_view one, std::string_view other) {
  return one.size() == other.size() && ::strncasecmp(one.data(), other.data(), one.size()) == 0;
}

}  // namespace tocsin::mpi
