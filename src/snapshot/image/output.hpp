#pragma once

#include <sys/uio.h>

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <string_view>

#include "base/shard_checksum.hpp"
#include "base/shard_memory.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/lender.hpp"

namespace tocsin::image {

// Writes an image, or a still segment, from front to back and in few system calls. After an error,
// and from the target's limit on, it only counts the bytes. It is too large for a stack.
class Output {
 public:
  // `memory_size` is how much the process is to save. Whatever `lender` takes is left as a hole.
  // `checksums` is room for one for each block.
  Output(const Target& target, std::uint64_t memory_size, Lender* lender, std::uint64_t* checksums);

  // The bytes must stay as they are until the next `flush`.
  void add(ByteView bytes);
  void add_copy(ByteView bytes);
  // Adds those pages of `region` as they are.
  void add_pages(const Region& region, Range run);
  // Adds them as `packed`, which is what Packer makes of them. Only blocks may follow a block.
  void add_block(const Region& region, Range block, ByteView packed);
  // Adds those parts of an unlinked file. `extents` is an array of Range.
  void add_file(const OpenFile& source, std::string_view extents);
  // Leaves room for `fill`.
  void skip(std::uint64_t size);
  void fill(std::uint64_t offset, ByteView bytes);
  void pad_to_page();
  // Ends the file on a whole unit, with the UnitTable of the blocks, if they have filled any unit.
  void add_unit_table();
  void flush();
  // Call it last. Returns 0, or an error number.
  [[nodiscard]] int finish();

  [[nodiscard]] std::uint64_t end() const { return end_; }

 private:
  [[nodiscard]] bool can_write(std::uint64_t more) const {
    return error_ == 0 && end_ + more <= target_.end_max;
  }
  void add_zeros(std::uint64_t size);
  void hash(ByteView packed);
  void add_from(int reader, std::string_view extents);
  void write(std::span<iovec> pieces, std::uint64_t offset);
  void sync();
  // Returns how many bytes a call has written.
  std::size_t note(ssize_t result);

  Target target_;
  Lender* lender_;
  std::optional<MappedOutput> mapped_;
  std::uint64_t end_ = target_.offset;
  std::uint64_t dirty_max_ = UINT64_MAX;  // It syncs each time that it has written this much.
  std::uint64_t dirty_ = 0;
  int error_ = 0;
  // What has been added and not yet written. It begins at `pieces_offset_`.
  boost::container::static_vector<iovec, 512> pieces_;
  std::uint64_t pieces_offset_ = 0;
  bool has_blocks_ = false;
  UnitTable table_;
  std::uint64_t* checksums_;
  UnitHasher units_;
  std::size_t copied_size_ = 0;
  std::array<std::byte, 512 << 10> copies_;
};

}  // namespace tocsin::image
