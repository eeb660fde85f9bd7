// The tables of an image that is being saved.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <span>
#include <string_view>

#include "snapshot/image/format.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {

// Maps memory of which only the pages in use are resident, even after mlockall(MCL_FUTURE). Returns
// null if there is no room.
[[nodiscard]] void* map_sparse(std::size_t size);

// It has a mapping of its own, of which only the pages in use cost memory. A table cannot grow in
// there. If one overflows, the save begins again with a draft that has more room for it.
class Draft {
 public:
  template <typename T>
  class Table : public std::span<T> {
   public:
    // Empty if they do not fit.
    std::span<T> extend(std::size_t count) {
      wanted_count_ += count;
      if (has_overflowed()) return {};
      static_cast<std::span<T>&>(*this) = room_.first(wanted_count_);
      return this->last(count);
    }
    void add(const T& item) { std::ranges::uninitialized_fill(extend(1), item); }
    void shrink_to(std::size_t count) {
      if (!has_overflowed()) static_cast<std::span<T>&>(*this) = room_.first(wanted_count_ = count);
    }
    [[nodiscard]] bool has_overflowed() const { return wanted_count_ > room_.size(); }

   private:
    friend class Draft;

    std::span<T> room_;
    std::size_t wanted_count_ = 0;
  };

  struct Unmap {
    void operator()(Draft* draft) const { raw::munmap(draft, draft->area.size()); }
  };
  // Null if there is no room.
  [[nodiscard]] static std::unique_ptr<Draft, Unmap> create();

  [[nodiscard]] bool has_overflowed();
  // Has all later drafts hold what this one could not. False if an image could not hold it either.
  [[nodiscard]] bool enlarge_successors();

  // Adds to the blob. Slices that are added one after another can be joined by since().
  Slice add_bytes(std::span<const std::byte> bytes);
  Slice add_text(std::string_view text) { return add_bytes(std::as_bytes(std::span(text))); }
  template <typename T>
  Slice add_object(const T& object) {
    return add_bytes(std::as_bytes(std::span(&object, 1)));
  }
  // Room for the caller to fill.
  Slice add_room(std::size_t size);
  [[nodiscard]] Slice since(std::size_t offset) const;
  [[nodiscard]] std::byte* at(Slice slice) const { return blob.data() + slice.offset; }
  [[nodiscard]] std::string_view text(Slice slice) const {
    return {reinterpret_cast<const char*>(at(slice)), slice.size};
  }

  Range area;  // Its mapping.
  Header header;
  Table<Region> regions;
  Table<Range> runs;
  Table<MappedFile> mapped_files;
  Table<OpenFile> open_files;
  Table<Inode> open_inodes;  // Of each open file. They are not written.
  Table<std::byte> blob;
  std::span<const Inode> shared_inodes;  // See Exclusions.
  std::uint64_t unshared_size = 0;       // Of the pages in `runs` that no other process has mapped.

 private:
  // Calls `visit(table, capacity)` for each table, with the capacity that the next draft gives it.
  void for_each_table(const auto& visit);
};

}  // namespace tocsin::image
