#pragma once

#include <sys/types.h>

#include <cstddef>
#include <memory>

#include "transport/shared_memory/shared_region.hpp"

namespace tocsin::transport {

// Memory that processes of one node share. It has no name, so a crash cannot leak it.
class SharedSegment {
 public:
  // Lets other processes open the segment through /proc, for as long as its creator lives
  // and has not been restored from an image.
  struct SegmentHandle {
    pid_t creator = 0;
    int descriptor = -1;
    // These guard against reuse of the pid and the descriptor number.
    dev_t device = 0;
    ino_t inode = 0;
  };

  // These return null on failure.
  [[nodiscard]] static std::unique_ptr<SharedSegment> make(std::size_t size);
  [[nodiscard]] static std::unique_ptr<SharedSegment> join(SegmentHandle handle, std::size_t size);
  // For a file that the agent has sent to every process. The result has no handle.
  [[nodiscard]] static std::unique_ptr<SharedSegment> map(int file, std::size_t size);

  SharedSegment(int file, std::size_t size) : region_(file, size) {}

  [[nodiscard]] std::byte* memory() const { return region_.bytes().data(); }
  [[nodiscard]] SegmentHandle segment_handle() const;
  // Frees the creator's descriptor, once every other process has joined.
  void close_handle() { region_.keep_open({}); }

 private:
  SharedRegion region_;
};

}  // namespace tocsin::transport
