// Reads files and folders of /proc without allocating.
#pragma once

#include <fmt/format.h>

#include <array>
#include <climits>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "snapshot/image/raw.hpp"

namespace tocsin::image {

// A short formatted string, such as a path in /proc.
class ShortText {
 public:
  template <typename... Arguments>
  explicit ShortText(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    fmt::format_to_n(text_.data(), text_.size() - 1, format, std::forward<Arguments>(arguments)...);
  }
  [[nodiscard]] const char* c_str() const { return text_.data(); }

 private:
  std::array<char, 96> text_{};
};

class LineReader {
 public:
  explicit LineReader(const char* path);

  // The next line, which is followed in memory by a null byte and is valid until the next call.
  [[nodiscard]] std::optional<std::string_view> next();
  // Tells an error from the end of the file.
  [[nodiscard]] bool failed() const { return failed_; }

 private:
  raw::File file_;
  bool failed_ = false;
  std::span<char> unread_;
  std::array<char, 2 * PATH_MAX> buffer_;
};

// Lists the entries of a folder such as /proc/self/fd whose names are numbers, in rising order.
class NumberReader {
 public:
  explicit NumberReader(const char* path);

  [[nodiscard]] std::optional<int> next();
  [[nodiscard]] bool failed() const { return failed_; }
  [[nodiscard]] int descriptor() const { return folder_.get(); }

 private:
  raw::File folder_;
  bool failed_ = false;
  std::span<const char> unread_;
  alignas(8) std::array<char, 4096> buffer_;
};

// False if `text` does not start with it.
bool take_prefix(std::string_view& text, std::string_view prefix);

// Each of these skips blanks, and removes what it returns from the front of `text`.
std::string_view take_word(std::string_view& text);
std::uint64_t take_number(std::string_view& text, int base = 10);  // Also removes one separator.

// The number after `key` on the first line of the file that starts with it.
[[nodiscard]] std::optional<std::uint64_t> read_field(const char* path, std::string_view key,
                                                      int base = 10);

// Empty on failure. The text is followed by a null byte.
[[nodiscard]] std::string_view read_link(const char* path, std::span<char> buffer);

// What the kernel appends to the path of a file that has been unlinked.
inline constexpr std::string_view deleted_suffix = " (deleted)";

}  // namespace tocsin::image
