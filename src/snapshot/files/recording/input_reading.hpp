// Computes the checksums of a checkpoint's inputs, while the program runs again.
#pragma once

#include <span>

#include "base/descriptor.hpp"
#include "snapshot/files/recording/node_record.hpp"

namespace tocsin::snapshot::files {

// A larger input on a file server gets no checksum.
// Every node would read all of such a file from the server, though its ranks may need only a slice.
// And its handle and ctime hold on every host, so a checksum helps only if it is staged anew.
inline constexpr std::uint64_t served_size_max = 64 << 20;

// Empty unless there is a regular file. It opens none, and so disturbs no lease and no named pipe.
[[nodiscard]] std::optional<image::FileEdition> edition_at(const std::string& path);
// Invalid unless there is a regular file that can be read at once.
[[nodiscard]] Descriptor open_to_read(const std::string& path);

struct InputReading {
  NodeId node{};
  Input input;
  image::FileChecksum progress;  // From earlier checkpoints.
};

// Reads about `budget` bytes in all, the smallest files first. A file that is left without a
// checksum is known by its handle and ctime alone.
void read_inputs(std::span<InputReading> readings, std::uint64_t budget);

}  // namespace tocsin::snapshot::files
