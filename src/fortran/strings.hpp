// A Fortran string has no terminator: its length comes beside it, and blanks fill what is unused.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

namespace tocsin::fortran {

[[nodiscard]] std::string without_padding(const char* text, std::size_t length);
// Also without leading blanks.
[[nodiscard]] std::string trimmed(const char* text, std::size_t length);

// Gives C the `room` that it may write to, and copies what fits back when it is destroyed.
class OutputString {
 public:
  OutputString(char* text, std::size_t length, int room);
  ~OutputString();
  char* data() { return buffer_.data(); }

 private:
  std::span<char> target_;
  std::string buffer_;
};

// An array of strings that ends with a blank one, as C's argv.
class Arguments {
 public:
  Arguments(const char* strings, std::size_t length);
  char** data() { return pointers_.data(); }

 private:
  std::vector<std::string> strings_;
  std::vector<char*> pointers_;
};

}  // namespace tocsin::fortran
