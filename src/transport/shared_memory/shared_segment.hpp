#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/descriptor.hpp"
#include "base/mapping.hpp"

namespace tocsin::transport {

// Memory that processes of one node share. It has no name, so no crash can leave it behind, and its
// locks are the kernel's, so none outlives its holder.
class SharedSegment {
 public:
  // How others reach it for as long as its maker lives.
  struct Invitation {
    pid_t maker = 0;
    int descriptor = -1;
    ino_t inode = 0;  // Tells it from whatever a later process with that pid has there.
  };

  enum class Lock : std::uint8_t { none, shared, exclusive };

  // Both return null on failure.
  [[nodiscard]] static std::unique_ptr<SharedSegment> make(std::size_t size);
  [[nodiscard]] static std::unique_ptr<SharedSegment> join(Invitation invitation, std::size_t size);

  SharedSegment(Descriptor file, Mapping memory);

  [[nodiscard]] std::byte* memory() const { return memory_.bytes().data(); }
  [[nodiscard]] Invitation invitation() const;

  // There is a lock for every number. Returns false if another process stands in the way.
  bool try_lock(Lock lock, int first, int count);

 private:
  Descriptor file_;
  Mapping memory_;
};

}  // namespace tocsin::transport
