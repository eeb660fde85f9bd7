// A process image's tables, and the plan for restoring its memory that is made from them.
#include <sys/mman.h>

#include "base/descriptor.hpp"
#include "base/mapping.hpp"
#include "input.hpp"
#include "snapshot/image/restore_locks.hpp"
#include "snapshot/image/restore_memory.hpp"
#include "snapshot/image/vdso.hpp"

using namespace tocsin;
using namespace tocsin::image;

namespace {

template <typename T>
void append(Bytes& bytes, const std::vector<T>& items) {
  const ByteView view = std::as_bytes(std::span(items));
  bytes.insert(bytes.end(), view.begin(), view.end());
}

Slice draw_slice(fuzz::Input& input) {
  return {input.draw<std::uint32_t>(), input.draw<std::uint32_t>() * 16};
}

// Mostly in order, and on page boundaries.
Range draw_range(fuzz::Input& input, std::uint64_t after) {
  const std::uint64_t start = after + input.draw<std::uint64_t>() * page_size;
  return {start, start + (input.draw<std::uint64_t>() + 1) * page_size};
}

// Nearly well-formed, and then damaged in one byte, since raw bytes seldom get past the header.
Bytes draw_image(fuzz::Input& input) {
  std::vector<Region> regions{{.range = {page_size, 2 * page_size}, .protection = PROT_EXEC}};
  std::vector<Range> runs;
  for (std::size_t count = input.below(5); count > 0; --count) {
    const Region& region = regions.emplace_back(
        Region{draw_range(input, regions.back().range.end), input.draw<Region::Kind>(),
               input.draw<std::uint32_t>(), input.draw<std::uint32_t>(),
               static_cast<std::uint32_t>(input.below(3)), input.draw<std::uint64_t>()});
    for (std::uint32_t run = 0; run < region.run_count; ++run) {
      runs.push_back(draw_range(input, run == 0 ? region.range.start : runs.back().end));
    }
  }
  std::vector<MappedFile> mapped_files(input.below(3));
  for (MappedFile& file : mapped_files) file.path = draw_slice(input);
  std::vector<OpenFile> open_files(input.below(6));
  for (int number = 0; OpenFile & file : open_files) {
    file = {.number = number++,
            .kind = input.draw<OpenFile::Kind>(),
            .other = input.draw<std::int64_t>(),
            .contents_size = input.below(2) * input.draw<std::uint64_t>(),
            .path = draw_slice(input),
            .details = draw_slice(input)};
  }
  const Header header{.entry = page_size,
                      .region_count = static_cast<std::uint32_t>(regions.size()),
                      .run_count = static_cast<std::uint32_t>(runs.size()),
                      .mapped_file_count = static_cast<std::uint32_t>(mapped_files.size()),
                      .open_file_count = static_cast<std::uint32_t>(open_files.size()),
                      .blob_size = 256};
  Bytes bytes;
  append(bytes, std::vector{header});
  append(bytes, regions);
  append(bytes, runs);
  append(bytes, mapped_files);
  append(bytes, open_files);
  bytes[input.draw<std::uint16_t>() % bytes.size()] ^= std::byte(input.below(256));
  return bytes;
}

// The script asserts that the steps fit in the room that was asked for.
void plan_restore(const Description& image, int file) {
  const Mapping area = Mapping::anonymous(Script::fixed_size + size_of_memory_steps(image) +
                                          size_of_lock_steps(image));
  Script script(Range::of(area.bytes().data(), area.bytes().size()));
  const std::vector<int> mapped_files(image.mapped_files.size());
  add_memory_steps(script, image, {file, mapped_files, Vdso().place_in(image, file).has_value()});
  add_lock_steps(script, image);
  for (const MappedFile& mapped : image.mapped_files) std::ignore = image.text(mapped.path);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fuzz::Input input(data, size);
  const bool is_raw = input.below(8) == 7;
  const ByteView raw = is_raw ? input.take_rest() : ByteView();
  const Bytes bytes = is_raw ? Bytes(raw.begin(), raw.end()) : draw_image(input);
  const Descriptor file(::memfd_create("image", 0));
  TOCSIN_ASSERT(::write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes));
  TOCSIN_ASSERT(is_raw || ::ftruncate(file.get(), 1 << 20) == 0);
  try {
    plan_restore(Description::read(file.get(), 0), file.get());
  } catch (const Error&) {
    // Malformed.
  }
  return 0;
}
