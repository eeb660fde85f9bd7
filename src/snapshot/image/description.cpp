#include "snapshot/image/description.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.hpp"

namespace tocsin::image {
namespace {

constexpr int descriptor_limit = 1 << 20;  // The kernel's default for fs.nr_open.

void require(bool condition, std::string_view part) {
  if (!condition) throw Error(fmt::format("the process image is malformed ({})", part));
}

// Walks through the file, and never beyond its end.
class Cursor {
 public:
  Cursor(int file, std::uint64_t offset) : file_(file) {
    struct stat status {};
    checked(::fstat(file, &status), "examine the process image");
    end_ = status.st_size;
    skip(offset);
  }

  [[nodiscard]] std::uint64_t offset() const { return offset_; }

  void skip(std::uint64_t size) {
    require(size <= end_ - offset_, "cut short");
    offset_ += size;
  }

  template <typename T>
  std::vector<T> read(std::uint64_t count) {
    const std::uint64_t start = offset_;
    require(count <= end_ / sizeof(T), "cut short");
    const std::uint64_t size = count * sizeof(T);
    skip(size);
    std::vector<T> items(count);
    const ssize_t result = ::pread(file_, items.data(), size, static_cast<off_t>(start));
    require(checked(result, "read the process image") == static_cast<ssize_t>(size), "cut short");
    return items;
  }

 private:
  int file_;
  std::uint64_t offset_ = 0;
  std::uint64_t end_ = 0;
};

void check_slice(const Description& image, Slice slice) {
  require(std::uint64_t{slice.offset} + slice.size <= image.blob.size(), "a slice");
}

void check_clocks(const ClockReadings& clocks) {
  const auto is_sane = [](std::int64_t reading) { return reading >= 0 && reading < INT64_MAX / 2; };
  require(is_sane(clocks.time_of_day_ns) && std::ranges::all_of(clocks.values, is_sane), "a clock");
}

// Advances `lowest`, below which the range may not start, to its end.
void check_range(Range range, std::uint64_t& lowest, std::uint64_t highest) {
  require(lowest <= range.start && range.start < range.end && range.end <= highest &&
              (range.start | range.end) % page_size == 0,
          "a range of memory");
  lowest = range.end;
}

void check_memory(const Description& image) {
  std::uint64_t lowest = page_size;
  std::span<const Range> runs = image.runs;
  bool has_entry = false;
  for (const Region& region : image.regions) {
    check_range(region.range, lowest, address_space_end);
    require(region.kind <= Region::Kind::vdso && region.run_count <= runs.size() &&
                (region.protection & ~(PROT_READ | PROT_WRITE | PROT_EXEC)) == 0,
            "a region");
    require((region.flags & (Region::unwritten | Region::covers_file)) == 0 ||
                region.kind == Region::Kind::file,
            "a region");
    require(!region.is_packed() || region.can_be_packed(), "a region");
    // Pages are never written through to a file that has a name.
    const bool fills_file =
        region.covered_size() > 0 ||
        ((region.flags & (Region::shared | Region::unwritten)) != 0 && region.run_count > 0);
    require(region.kind != Region::Kind::file ||
                (region.file < image.mapped_files.size() &&
                 (!fills_file || image.mapped_files[region.file].is_nameless())),
            "a region's file");
    require(region.descriptor == -1 || (region.kind == Region::Kind::file &&
                                        image.find_open_file(region.descriptor) != nullptr),
            "a region's descriptor");
    std::uint64_t lowest_run = region.range.start;
    for (const Range& run : runs.first(region.run_count)) check_range(run, lowest_run, lowest);
    runs = runs.subspan(region.run_count);
    has_entry |= region.range.contains(image.header.entry) && (region.protection & PROT_EXEC) != 0;
  }
  require(runs.empty(), "the runs");
  check_slice(image, image.header.numa_homes);
  lowest = page_size;
  for (const NumaHome& home : image.array<NumaHome>(image.header.numa_homes))
    check_range(home.range, lowest, address_space_end);
  require(has_entry, "the entry point");
  for (const MappedFile& file : image.mapped_files) check_slice(image, file.path);
}

// Whether their bytes are in the files shows only when they are read.
void check_blocks(const Description& image) {
  constexpr std::uint64_t offset_max = INT64_MAX / 2;
  auto block = image.blocks.begin();
  for_each_block(image.regions, image.runs, [&](const Region&, Range range) {
    require(block != image.blocks.end() && block->range == range &&
                block->packed_size <= range.size() && block->offset <= offset_max,
            "a block");
    ++block;
  });
  require(block == image.blocks.end(), "the blocks");
}

void check_open_files(const Description& image) {
  using Kind = OpenFile::Kind;
  int previous = -1;
  for (const OpenFile& file : image.open_files) {
    require(previous < file.number && file.number < descriptor_limit && file.kind <= Kind::listener,
            "a descriptor");
    previous = file.number;
    check_slice(image, file.path);
    check_slice(image, file.details);
    check_slice(image, file.packets);
    check_slice(image, file.locks);
  }
  for (const OpenFile& file : image.open_files) {
    const OpenFile* other = image.find_open_file(file.other);
    const bool is_pair = file.kind == Kind::socket_pair || file.kind == Kind::pipe;
    if (file.kind == Kind::duplicate || (file.kind == Kind::unlinked && file.other != -1)) {
      require(other != nullptr && other < &file, "a duplicate");
    } else if (is_pair && file.other != -1) {
      require(other != nullptr && other != &file && other->kind == file.kind, "a pair");
    }
    require(file.kind != Kind::timer || file.details.size == sizeof(itimerspec), "a timer");
    require((file.kind != Kind::socket_pair && file.kind != Kind::listener) ||
                file.details.size >= sizeof(OpenFile::SocketState),
            "a socket");
    require(file.kind == Kind::unlinked ? file.details.size >= sizeof(OpenFile::UnlinkedState)
                                        : file.contents_size == 0,
            "a file's contents");
    if (file.kind != Kind::unlinked) continue;
    const Slice attributes = image.array<OpenFile::UnlinkedState>(file.details)[0].attributes;
    check_slice(image, attributes);
    for (const auto [name, value] : image.array<OpenFile::ExtendedAttribute>(attributes)) {
      check_slice(image, name);
      check_slice(image, value);
    }
  }
}

}  // namespace

Description Description::read(int file, std::uint64_t offset) {
  Cursor cursor(file, offset);
  Description image{.header = cursor.read<Header>(1)[0]};
  require(image.header.magic == Header::current_magic, "not an image, or of another version");
  image.regions = cursor.read<Region>(image.header.region_count);
  image.runs = cursor.read<Range>(image.header.run_count);
  image.mapped_files = cursor.read<MappedFile>(image.header.mapped_file_count);
  image.open_files = cursor.read<OpenFile>(image.header.open_file_count);
  image.blob = cursor.read<std::byte>(image.header.blob_size);
  image.blocks = cursor.read<Block>(image.header.block_count);
  check_slice(image, image.header.working_folder);
  check_clocks(image.header.clocks);
  check_memory(image);
  check_blocks(image);
  check_open_files(image);

  image.contents_offset = cursor.offset();
  for (const OpenFile& open_file : image.open_files) cursor.skip(open_file.contents_size);
  image.covered_offset = cursor.offset();
  for (const Region& region : image.regions) cursor.skip(region.covered_size());
  cursor.skip(round_up_to_page(cursor.offset()) - cursor.offset());
  image.run_offsets.reserve(image.runs.size());
  std::uint64_t unpacked_size = 0;
  for_each_region(image.regions, image.runs, [&](const Region& region, std::span<const Range> own) {
    for (const Range& run : own) {
      image.run_offsets.push_back(region.is_packed() ? unpacked_size : cursor.offset());
      region.is_packed() ? void(unpacked_size += run.size()) : cursor.skip(run.size());
    }
  });
  for (const Block& block : image.blocks) cursor.skip(block.is_still ? 0 : block.packed_size);
  return image;
}

Description Description::read_mapped_files(int file, std::uint64_t offset) {
  Cursor cursor(file, offset);
  Description image{.header = cursor.read<Header>(1)[0]};
  const Header& header = image.header;
  cursor.skip(header.region_count * sizeof(Region) + header.run_count * sizeof(Range));
  image.mapped_files = cursor.read<MappedFile>(header.mapped_file_count);
  cursor.skip(header.open_file_count * sizeof(OpenFile));
  image.blob = cursor.read<std::byte>(header.blob_size);
  for (const MappedFile& mapped : image.mapped_files) check_slice(image, mapped.path);
  return image;
}

const OpenFile* Description::find_open_file(std::int64_t number) const {
  const auto found = std::ranges::lower_bound(open_files, number, {}, &OpenFile::number);
  return found != open_files.end() && found->number == number ? &*found : nullptr;
}

}  // namespace tocsin::image
