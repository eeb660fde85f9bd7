// When an NFS client lists a folder, it also caches each entry's handle and attributes. So after a
// listing by Tocsin, the program's first `stat` of a name would be answered from that cache, and
// miss what another host has done since. This counts Tocsin's listings of each folder, so that
// MissingNames can ask the server again. Any thread may call these.
#pragma once

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// Whether this kernel has an NFS client, so that the program's look-ups have to stop for the
// tracer.
[[nodiscard]] bool has_nfs_client();

// Call it after reading any entries of the open `folder`. It does nothing unless that is on NFS.
void note_listing(int folder);
[[nodiscard]] bool has_noted_listings();
[[nodiscard]] std::uint64_t count_listings_of(FileId folder);

}  // namespace tocsin::snapshot::files
