#include "store/tiers/staged_image.hpp"

#include "base/copy_bytes.hpp"
#include "base/error.hpp"
#include "base/shard_memory.hpp"

namespace tocsin::store {
namespace {

constexpr std::size_t page_size = 4096;

}  // namespace

void StagedImage::resize(std::uint64_t size) {
  if (mapping_.bytes().size() < size + 2 * huge_page_size) {
    bytes_ = {};
    // The image may turn out a little larger than was predicted.
    mapping_ = Mapping::anonymous(size + size / 16 + 4 * huge_page_size);
    if (!mapping_) return discard();
    for (const int advice : {MADV_HUGEPAGE, MADV_DONTDUMP, MADV_DONTFORK})
      ::madvise(mapping_.bytes().data(), mapping_.bytes().size(), advice);
  }
  const auto address = reinterpret_cast<std::uintptr_t>(mapping_.bytes().data());
  bytes_ = mapping_.bytes().subspan(-address % huge_page_size, size);
  checksums_ = BlockChecksums(size);
}

void StagedImage::populate(std::uint64_t offset, std::size_t size) const {
  if (!is_whole_) return;
  for (std::size_t done = 0; done < size; done += page_size) bytes_[offset + done] = std::byte{0};
  advise_after(offset, size, MADV_FREE);
}

void StagedImage::copy(const Loan& loan, std::uint64_t offset, std::size_t size) {
  if (!is_whole_) return;
  const std::span block = bytes_.subspan(offset, size);
  if (!loan.read(offset, block)) return discard();
  checksums_.record(offset, block);
  advise_after(offset, size, MADV_FREE);
}

// It verifies the caller's copy, since the kernel may take a page at any moment.
void StagedImage::take(std::uint64_t offset, std::span<std::byte> piece) {
  if (!is_whole_) throw Error("it could not be copied from the rank's memory");
  copy_bytes(bytes_.subspan(offset, piece.size()), piece.data());
  if (!checksums_.matches(offset, piece)) throw Error("the ranks needed the memory of its copy");
  advise_after(offset, piece.size(), MADV_DONTNEED);
}

void StagedImage::advise_after(std::uint64_t offset, std::size_t size, int advice) const {
  const std::uint64_t end = offset + size;
  if (end % huge_page_size == 0 || end == bytes_.size())
    ::madvise(bytes_.data() + offset / huge_page_size * huge_page_size, huge_page_size, advice);
}

}  // namespace tocsin::store
