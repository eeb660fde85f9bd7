// A job that copies an ignored file and then removes it cannot make that copy again, so an undo
// must not destroy the copy. If the job has changed it since, its contents no longer show what it
// was. The hashes of the job's writes still do: they include the pieces of the removed file.
#pragma once

#include "snapshot/files/undo/authorship.hpp"

namespace tocsin::snapshot::files {

// The first, the middle and the last piece of the file at `path`, as the writes of a copy would
// have them. Pieces of zeros are left out, since a copy may have holes there.
[[nodiscard]] std::vector<Written> sample_pieces(const std::string& path, std::uint64_t size);

// The files to which the job has written all the samples of one of the `removals`.
[[nodiscard]] std::vector<const Lineage::File*> find_changed_copies(
    std::span<const MovedByCopy* const> removals, const Authorship& authorship);

}  // namespace tocsin::snapshot::files
