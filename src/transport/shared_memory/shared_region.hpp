#pragma once

#include <cstddef>
#include <span>

#include "base/descriptor.hpp"
#include "base/intrusive_list.hpp"
#include "base/mapping.hpp"
#include "board/messages.hpp"

namespace tocsin::transport {

// A mapping of memory that processes of one node share. A process keeps a list of these, because a
// checkpoint must save each of them once, and a restore must share it again.
class SharedRegion : public ListHook<SharedRegion> {
 public:
  // The library's lock guards the list.
  [[nodiscard]] static IntrusiveList<SharedRegion>& all();

  // Maps the start of `file`. On failure the region is empty, and errno says why.
  SharedRegion(int file, std::size_t size);
  SharedRegion(const SharedRegion&) = delete;

  [[nodiscard]] std::span<std::byte> bytes() const { return mapping_.bytes(); }
  [[nodiscard]] const board::RegionId& id() const { return id_; }

  // Keeps the file open, for other processes to find it through /proc.
  void keep_open(Descriptor file) { file_ = std::move(file); }
  [[nodiscard]] int descriptor() const { return file_.get(); }

  // A restore has mapped the region from that place in the node's new file. It does not allocate.
  void on_restored(int file, std::uint64_t offset);

 private:
  Mapping mapping_;
  board::RegionId id_;
  Descriptor file_;
};

}  // namespace tocsin::transport
