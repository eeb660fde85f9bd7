#pragma once

#include <cstddef>
#include <memory>
#include <span>

namespace tocsin::messaging::one_sided {

// Uninitialised memory for one message. Long buffers are reused, because malloc would give each
// back to the kernel, and page faults would then cost more than the transfer.
class StagingBuffer {
 public:
  explicit StagingBuffer(std::size_t size);
  StagingBuffer(const StagingBuffer&) = delete;
  StagingBuffer& operator=(const StagingBuffer&) = delete;
  ~StagingBuffer();

  [[nodiscard]] std::span<std::byte> bytes() const { return {memory_.get(), size_}; }

 private:
  std::size_t size_;
  std::unique_ptr<std::byte[]> memory_;
};

}  // namespace tocsin::messaging::one_sided
