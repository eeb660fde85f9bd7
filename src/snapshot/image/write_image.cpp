#include "snapshot/image/write_image.hpp"

#include <sys/resource.h>

#include <memory>

#include "base/copy_bytes.hpp"
#include "snapshot/image/block_writer.hpp"
#include "snapshot/image/covered_pages.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

constexpr std::uint64_t packed_region_size_min = 256 << 10;

// In a mapping that is no part of the image. The room for each output's checksums follows it.
struct Writers {
  struct Destroy {
    std::size_t size;
    void operator()(Writers* writers) const {
      writers->~Writers();
      raw::munmap(writers, size);
    }
  };

  Writers(const Draft& draft, const Targets& targets, const BlockHistory& table,
          Lender* image_lender, Lender* still_lender)
      : image(targets.image, total_size(draft.runs), image_lender, checksums()),
        still(targets.still, total_size(draft.runs), still_lender,
              checksums() + table.blocks.size()),
        blocks(table, image, targets.still.file >= 0 ? &still : nullptr) {}

  [[nodiscard]] std::uint64_t* checksums() { return reinterpret_cast<std::uint64_t*>(this + 1); }

  Output image;
  Output still;
  BlockWriter blocks;
};

// Returns the number of blocks.
std::uint64_t choose_packed_regions(Draft& draft) {
  // A restore may have to unpack them all into one file.
  rlimit limit{};
  system_call(SYS_prlimit64, 0, RLIMIT_FSIZE, 0, &limit);
  if (limit.rlim_max < total_size(draft.runs)) return 0;
  for_each_region(draft.regions, draft.runs, [](Region& region, std::span<const Range> runs) {
    if (region.can_be_packed() && (region.protection & PROT_READ) != 0 &&
        total_size(runs) >= packed_region_size_min)
      region.flags |= Region::packed;
  });
  std::uint64_t count = 0;
  for_each_block(draft.regions, draft.runs, [&](const Region&, Range) { ++count; });
  return count;
}

std::uint64_t choose_seed() {
  std::uint64_t seed = block_history().keys.seed;
  if (seed == 0) system_call(SYS_getrandom, &seed, sizeof seed, 0);
  return seed;
}

void write_tables(Draft& draft, Output& output) {
  Header& header = draft.header;
  header.region_count = draft.regions.size();
  header.run_count = draft.runs.size();
  header.mapped_file_count = draft.mapped_files.size();
  header.open_file_count = draft.open_files.size();
  header.blob_size = draft.blob.size();
  output.add(bytes_of(header));
  output.add(std::as_bytes(draft.regions));
  output.add(std::as_bytes(draft.runs));
  output.add(std::as_bytes(draft.mapped_files));
  output.add(std::as_bytes(draft.open_files));
  output.add(draft.blob);
}

void write_plain_runs(const Region& region, std::span<const Range> runs, Output& output) {
  if (runs.empty() || region.is_packed()) return;
  const bool is_hidden = (region.protection & PROT_READ) == 0;
  const bool is_guard = (region.flags & Region::guard) != 0;
  const auto protection = static_cast<int>(region.protection);
  if (is_hidden) raw::mprotect(region.range.pointer(), region.range.size(), protection | PROT_READ);
  if (is_guard) raw::madvise(region.range.pointer(), region.range.size(), guard_remove);
  for (const Range& run : runs) output.add_pages(region, run);
  if (is_hidden || is_guard) output.flush();
  if (is_guard) raw::madvise(region.range.pointer(), region.range.size(), guard_install);
  if (is_hidden) raw::mprotect(region.range.pointer(), region.range.size(), protection);
}

void write_plain_bytes(const Draft& draft, Output& output) {
  for (const OpenFile& file : draft.open_files) {
    if (file.contents_size > 0) output.add_file(file, draft.text(file.extents()));
  }
  for (const Region& region : draft.regions) {
    for (std::uint64_t done = 0; done < region.covered_size(); done += page_size)
      output.add_copy(read_covered_page(region, region.range.start + done));
  }
  output.pad_to_page();
  for_each_region(draft.regions, draft.runs,
                  [&](const Region& region, std::span<const Range> runs) {
                    write_plain_runs(region, runs, output);
                  });
}

std::uint64_t size_of_files_in_memory(const Draft& draft) {
  std::uint64_t size = 0;
  for (const OpenFile& file : draft.open_files) {
    if (file.contents_size > 0 && raw::fcntl(file.number, F_GET_SEALS) >= 0)
      size += file.contents_size;
  }
  return size;
}

MaybeObstacle write_files(Draft& draft, const Targets& targets, const BlockHistory& table,
                          Lender* image_lender, Lender* still_lender, ImageTally& tally) {
  const std::size_t size = sizeof(Writers) + 2 * table.blocks.size() * sizeof(std::uint64_t);
  void* const room =
      raw::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return cannot("map memory for saving itself");
  const std::unique_ptr<Writers, Writers::Destroy> writers(
      new (room) Writers(draft, targets, table, image_lender, still_lender), {size});
  auto& [image, still, blocks] = *writers;

  write_tables(draft, image);
  const std::uint64_t table_offset = image.end();
  image.skip(table.blocks.size_bytes());
  write_plain_bytes(draft, image);
  for_each_block(draft.regions, draft.runs, std::bind_front(&BlockWriter::write, &blocks));
  image.add_unit_table();
  still.add_unit_table();
  image.pad_to_page();
  image.fill(table_offset, std::as_bytes(table.blocks));

  for (Output* output : {&image, &still}) {
    errno = output->finish();
    if (errno != 0) return cannot("write its image");
  }
  tally = {.end = image.end(),
           .still = std::max(blocks.still_size(), still.end()),
           .resting = blocks.resting_size(),
           .rested = blocks.rested_size(),
           .memory = image.end() + blocks.savings(),
           .resident = total_size(draft.runs) + size_of_files_in_memory(draft),
           .unshared = draft.unshared_size};
  if (image.end() <= targets.image.end_max && still.end() <= targets.still.end_max)
    return std::nullopt;
  return Obstacle{
      .may_pass = true, .never_lasts = true, .text = "has outgrown the room for its image"};
}

MaybeObstacle write_and_lend(Draft& draft, const Targets& targets, const BlockHistory& table,
                             const Thread& saver, ImageTally& tally, bool& is_kept) {
  std::optional<Lender> image_lender;
  std::optional<Lender> still_lender;
  const auto make = [&](std::optional<Lender>& lender, const Target& target) {
    return target.keeper_socket >= 0 ? &lender.emplace(draft, saver) : nullptr;
  };
  if (auto obstacle = write_files(draft, targets, table, make(image_lender, targets.image),
                                  make(still_lender, targets.still), tally))
    return obstacle;
  if (image_lender) image_lender->offer(targets.image.keeper_socket);
  if (still_lender) still_lender->offer(targets.still.keeper_socket);
  is_kept = !targets.on_written || targets.on_written(tally);
  return std::nullopt;
}

}  // namespace

MaybeObstacle write_image(Draft& draft, const Targets& targets, const Thread& saver,
                          ImageTally& tally) {
  Header& header = draft.header;
  header.block_count = choose_packed_regions(draft);
  header.block_keys = {choose_seed(), targets.still_id};
  const BlockHistory table = BlockHistory::allocate(header.block_count, header.block_keys);
  if (table.blocks.size() < header.block_count) return cannot("map memory for saving itself");

  bool is_kept = false;
  const MaybeObstacle obstacle = write_and_lend(draft, targets, table, saver, tally, is_kept);
  (is_kept ? block_history() : table).release();
  if (is_kept) table.adopt();
  return obstacle;
}

}  // namespace tocsin::image
