// Whole-file operations, for files in memory and on disk alike. They throw Error.
#pragma once

#include <charconv>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/descriptor.hpp"
#include "base/wire.hpp"

namespace tocsin::store {

// A memfd, which lives for as long as any process has it open.
[[nodiscard]] Descriptor make_memory_file();

[[nodiscard]] std::uint64_t size_of(int file);
// `action` completes "cannot ...".
void append(int file, ByteView bytes, std::string_view action);
void write_at(int file, std::uint64_t offset, ByteView bytes, std::string_view action);
// Returns false if the file ends before `bytes` is full.
[[nodiscard]] bool read_at(int file, std::uint64_t offset, std::span<std::byte> bytes,
                           std::string_view action);

// A path that leads the calling thread to an open file or folder, wherever that has been moved.
[[nodiscard]] std::string path_through(int file);
[[nodiscard]] std::vector<std::string> names_in(int folder);

// Takes `prefix` and a number off the front of a file's name. False if it begins otherwise.
template <typename Number>
[[nodiscard]] bool take_number(std::string_view& text, std::string_view prefix, Number& number,
                               int base = 10) {
  if (!text.starts_with(prefix)) return false;
  const auto [end, error] = std::from_chars(text.begin() + prefix.size(), text.end(), number, base);
  text = {end, text.end()};
  return error == std::errc{};
}

}  // namespace tocsin::store
