#pragma once

#include <rdma/fi_domain.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/intrusive_list.hpp"
#include "transport/fabric/library.hpp"
#include "transport/fabric/rdma.hpp"
#include "transport/fabric/unmap_monitor.hpp"

namespace tocsin::transport {

// Keeps the registrations of the program's receive buffers, since pinning pages costs as much as
// copying them. A region is kept only while its pages are known to be the ones mapped at its
// address.
//
// A source is never kept: anybody on the fabric can read it, under a key that may be guessed.
// libfabric has a cache of its own, but a region in that one stays readable after `fi_close`.
class RegionCache {
 public:
  // Returns null if the provider refuses.
  using Register = std::function<FabricPointer<fid_mr>(ByteView bytes, std::uint64_t access)>;

  // `mr_mode` is the provider's.
  RegionCache(int mr_mode, Register register_memory)
      : mr_mode_(mr_mode), register_memory_(std::move(register_memory)) {}

  // These two are as in Rdma.
  [[nodiscard]] std::shared_ptr<MemoryRegion> region_for(ByteView bytes, Rdma::Role role);
  void release_unmapped();
  // Closes a region, even though others hold it. Returns false if the provider refuses.
  [[nodiscard]] bool close(MemoryRegion& region);
  // Empties the cache, and takes the handle of every region, held or not, for the caller to close.
  [[nodiscard]] std::vector<FabricPointer<fid_mr>> take_handles();

 private:
  struct Region : MemoryRegion, ListHook<Region> {
    AddressRange range;
    FabricPointer<fid_mr> handle;
  };

  [[nodiscard]] std::shared_ptr<Region> find(AddressRange range) const;
  // Returns false if the cache has no room for a region of this size, even after evictions.
  [[nodiscard]] bool make_room(std::size_t size);
  [[nodiscard]] bool may_keep(AddressRange range);
  // Closes the least recently used region that nobody holds. Returns false if there is none.
  bool evict_one();

  int mr_mode_;
  Register register_memory_;
  std::optional<std::unique_ptr<UnmapMonitor>> monitor_;    // Started when it is first needed.
  IntrusiveList<Region> open_;                              // The least recently used comes first.
  std::map<std::uintptr_t, std::shared_ptr<Region>> kept_;  // By first address.
};

}  // namespace tocsin::transport
