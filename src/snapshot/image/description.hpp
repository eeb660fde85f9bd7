// The tables of an image, read back and checked.
#pragma once

#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "base/wire.hpp"
#include "snapshot/image/format.hpp"

namespace tocsin::image {

struct Description {
  // Throws Error unless the file holds a whole, well-formed image at `offset`.
  [[nodiscard]] static Description read(int file, std::uint64_t offset);
  // Fills in only `header`, `mapped_files` and `blob`, so the pages need not be there yet.
  [[nodiscard]] static Description read_mapped_files(int file, std::uint64_t offset);

  [[nodiscard]] ByteView bytes(Slice slice) const {
    return ByteView(blob).subspan(slice.offset, slice.size);
  }
  [[nodiscard]] std::string text(Slice slice) const {
    return {reinterpret_cast<const char*>(bytes(slice).data()), slice.size};
  }
  template <typename T>
  [[nodiscard]] std::vector<T> array(Slice slice) const {
    std::vector<T> items(slice.size / sizeof(T));
    if (!items.empty()) std::memcpy(items.data(), bytes(slice).data(), items.size() * sizeof(T));
    return items;
  }

  // Null if the process had no such descriptor.
  [[nodiscard]] const OpenFile* find_open_file(std::int64_t number) const;

  Header header;
  std::vector<Region> regions;
  std::vector<Range> runs;
  std::vector<MappedFile> mapped_files;
  std::vector<OpenFile> open_files;
  Bytes blob;
  std::vector<Block> blocks;
  std::uint64_t contents_offset = 0;  // Where in the file the first unlinked file's bytes are.
  std::uint64_t covered_offset = 0;   // The same for the first covered page.
  // Where in the file each plain run's bytes are. The runs of packed regions count from 0, as if
  // they were unpacked into a file of their own.
  std::vector<std::uint64_t> run_offsets;
};

}  // namespace tocsin::image
