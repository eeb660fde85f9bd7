#include "transport/fabric/region_cache.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <iterator>

namespace tocsin::transport {
namespace {

// A card's table of regions is shared by all the ranks of a host.
constexpr std::size_t kept_max = 1024;

}  // namespace

std::shared_ptr<MemoryRegion> RegionCache::region_for(ByteView bytes, Rdma::Role role) {
  const AddressRange range = AddressRange::of(bytes);
  release_unmapped();
  const bool is_source = role == Rdma::Role::source;
  std::shared_ptr<Region> region = is_source ? nullptr : find(range);
  if (!region) {
    const std::uint64_t access = is_source ? FI_REMOTE_READ : FI_READ;
    FabricPointer<fid_mr> handle = register_memory_(bytes, access);
    while (!handle && evict_one()) handle = register_memory_(bytes, access);
    if (!handle) return nullptr;

    region = std::make_shared<Region>();
    region->key = fi_mr_key(handle.get());
    region->origin = (mr_mode_ & FI_MR_VIRT_ADDR) != 0 ? 0 : range.start;
    region->descriptor = fi_mr_desc(handle.get());
    region->range = range;
    region->handle = std::move(handle);
    if (!is_source && may_keep(range) && make_room(range.size())) kept_[range.start] = region;
  }
  region->unlink();
  open_.push_back(*region);
  return region;
}

std::shared_ptr<RegionCache::Region> RegionCache::find(AddressRange range) const {
  const auto after = kept_.upper_bound(range.start);
  if (after == kept_.begin()) return nullptr;
  const std::shared_ptr<Region>& region = std::prev(after)->second;
  return region->range.contains(range) ? region : nullptr;
}

// The provider needs the rest of `ulimit -l` for its own buffers and connections. Root has no
// limit.
bool RegionCache::make_room(std::size_t size) {
  rlimit limit{.rlim_cur = RLIM_INFINITY};
  if ((mr_mode_ & FI_MR_ALLOCATED) != 0 && ::geteuid() != 0) ::getrlimit(RLIMIT_MEMLOCK, &limit);
  const std::size_t budget = limit.rlim_cur / 4;
  const auto has_room = [&] {
    std::size_t total = size;
    for (const auto& [key, region] : kept_) total += region->range.size();
    return kept_.size() < kept_max && total <= budget;
  };
  while (!has_room()) {
    if (size > budget || !evict_one()) return false;
  }
  return true;
}

bool RegionCache::may_keep(AddressRange range) {
  // Without this mode the provider pins nothing, and a region follows its addresses.
  if ((mr_mode_ & FI_MR_ALLOCATED) == 0) return true;
  if (!monitor_) monitor_ = UnmapMonitor::start();
  return *monitor_ && (*monitor_)->watch(range);
}

bool RegionCache::evict_one() {
  for (const Region& region : open_) {
    const auto kept = kept_.find(region.range.start);
    if (kept == kept_.end() || kept->second.use_count() > 1) continue;
    kept_.erase(kept);
    return true;
  }
  return false;
}

void RegionCache::release_unmapped() {
  if (!monitor_ || !*monitor_) return;
  for (const AddressRange unmapped : (*monitor_)->take_unmapped())
    std::erase_if(kept_, [&](const auto& kept) { return kept.second->range.overlaps(unmapped); });
}

bool RegionCache::close(MemoryRegion& region) {
  FabricPointer<fid_mr>& handle = static_cast<Region&>(region).handle;
  if (fi_close(&handle->fid) != 0) return false;
  std::ignore = handle.release();
  return true;
}

std::vector<FabricPointer<fid_mr>> RegionCache::take_handles() {
  std::vector<FabricPointer<fid_mr>> handles;
  for (Region& region : open_) handles.push_back(std::move(region.handle));
  kept_.clear();
  monitor_.reset();
  return handles;
}

}  // namespace tocsin::transport
