// One rank's own reads and writes of a file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/wire.hpp"
#include "board/agent_client.hpp"
#include "messaging/engine/request.hpp"
#include "messaging/io/view.hpp"

namespace tocsin::io {

// How an operation on a file ended.
struct Outcome {
  std::int64_t size = 0;     // The bytes that were read or written.
  int error = 0;             // An errno value.
  messaging::Status status;  // Of the communication, if the operation was collective.

  [[nodiscard]] bool ok() const { return error == 0 && status.ok(); }
};

// A file to write to. The lease is looked at before each system call, since a node that is paused
// amid thousands of them may have been evicted by the time it runs again.
struct Target {
  int file;
  const board::AgentClient& agent;
};

// `data` holds the bytes of the extents, one after another. Reading stops at the end of the file.
[[nodiscard]] Outcome read(int file, std::span<const Extent> extents, std::span<std::byte> data);
[[nodiscard]] Outcome write(Target target, std::span<const Extent> extents, ByteView data);
[[nodiscard]] Outcome read(int file, std::int64_t offset, std::span<std::byte> data);
[[nodiscard]] Outcome write(Target target, std::int64_t offset, ByteView data);

// Takes the place of the node's cache for short reads of a file that is open only for reading. No
// other process shares it, so it is sure to be empty after MPI_File_open and MPI_File_sync.
class ReadAhead {
 public:
  [[nodiscard]] Outcome read(int file, std::span<const Extent> extents, std::span<std::byte> data);

 private:
  std::int64_t offset_ = 0;  // Of `bytes_` in the file.
  Bytes bytes_;
};

// `Outcome::size` is the size of the file.
[[nodiscard]] Outcome size_of(int file);

// From the first byte of any of the extents to the last.
[[nodiscard]] Extent span_of(std::span<const Extent> extents);

}  // namespace tocsin::io
