// A Fortran string has no terminator: its length is passed separately, and blanks pad it.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

namespace tocsin::fortran {

[[nodiscard]] std::string without_padding(const char* text, std::size_t length);
// Also without leading blanks.
[[nodiscard]] std::string trimmed(const char* text, std::size_t length);

// A buffer of at least `room` characters for C to write. The destructor copies back what fits.
class OutputString {
 public:
  OutputString(char* text, std::size_t length, int room);
  ~OutputString();
  char* data() { return buffer_.data(); }

 private:
  std::span<char> target_;
  std::string buffer_;
};

// Converts an array of strings, terminated by a blank one, to C's argv.
class Arguments {
 public:
  // `stride` is the distance between them, in strings: a row of a matrix has gaps.
  Arguments(const char* strings, std::size_t length, std::size_t stride = 1);
  char** data() { return pointers_.data(); }

 private:
  std::vector<std::string> strings_;
  std::vector<char*> pointers_;
};

}  // namespace tocsin::fortran
