#include "snapshot/files/listed_folders.hpp"

#include <unistd.h>

#include <map>
#include <mutex>

namespace tocsin::snapshot::files {
namespace {

struct Listings {
  std::mutex mutex;
  std::map<FileId, std::uint64_t> counts;
};

Listings& listings() {
  static Listings listings;
  return listings;
}

}  // namespace

bool has_nfs_client() { return ::access("/proc/fs/nfsfs", F_OK) == 0; }

void note_listing(int folder) {
  const std::optional<Status> status = cached_status_of(folder);
  if (!status || caching_of(path_through(folder), status->id.device) != Caching::nfs) return;
  const std::scoped_lock lock(listings().mutex);
  ++listings().counts[status->id];
}

bool has_noted_listings() {
  const std::scoped_lock lock(listings().mutex);
  return !listings().counts.empty();
}

std::uint64_t count_listings_of(FileId folder) {
  const std::scoped_lock lock(listings().mutex);
  const auto found = listings().counts.find(folder);
  return found != listings().counts.end() ? found->second : 0;
}

}  // namespace tocsin::snapshot::files
