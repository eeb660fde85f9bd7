#pragma once

#include <map>

#include "protocol/checkpoints/inventory.hpp"
#include "store/disk/disk.hpp"

namespace tocsin::store {

// Finds out which parts of the newest confirmed flush this node could read. It looks in the folder,
// since that may be shared, or be the disk of a host that had another seat before it restarted.
class StoredPartsWatch {
 public:
  StoredPartsWatch(const ServerContext& context, Disk& disk) : context_(context), disk_(disk) {}

  // `loaded` is the layout that this node has read for the current LoadOrder, if any.
  void advance(const Layout& loaded);
  [[nodiscard]] checkpoints::StoredParts parts() const;

 private:
  const ServerContext& context_;
  Disk& disk_;
  Flush newest_;
  ShardRanges seats_;
  std::map<Flush, Layout> layouts_;  // Of `newest_`, and of the flushes that may become the newest.
  Disk::TaskId task_ = 0;
};

}  // namespace tocsin::store
