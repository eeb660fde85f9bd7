#include "fortran/strings.hpp"

#include <algorithm>
#include <cstring>

namespace tocsin::fortran {

std::string without_padding(const char* text, std::size_t length) {
  while (length > 0 && text[length - 1] == ' ') --length;
  return {text, length};
}

std::string trimmed(const char* text, std::size_t length) {
  std::string kept = without_padding(text, length);
  return kept.erase(0, kept.find_first_not_of(' '));
}

// The buffer starts as a copy of the string, so a call that writes nothing leaves it unchanged.
OutputString::OutputString(char* text, std::size_t length, int room)
    : target_(text, length), buffer_(text, length) {
  buffer_.resize(std::max<std::size_t>(length, std::max(room, 0)) + 1);
}

OutputString::~OutputString() {
  const std::size_t used = strnlen(buffer_.data(), target_.size());
  std::fill(std::copy_n(buffer_.begin(), used, target_.begin()), target_.end(), ' ');
}

}  // namespace tocsin::fortran
