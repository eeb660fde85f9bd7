#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <span>
#include <utility>

namespace tocsin {

// Owns a range of mapped memory, or nothing. On failure it owns nothing, and errno says why.
class Mapping {
 public:
  Mapping() = default;
  [[nodiscard]] static Mapping shared(int file, std::size_t size, int flags = 0) {
    return {file, size, PROT_READ | PROT_WRITE, MAP_SHARED | flags};
  }
  [[nodiscard]] static Mapping shared_with_children(std::size_t size) {
    return {-1, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS};
  }
  [[nodiscard]] static Mapping anonymous(std::size_t size) {
    return {-1, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS};
  }
  // Private, because older kernels refuse any shared mapping of a file sealed against writes.
  [[nodiscard]] static Mapping read_only(int file, std::size_t size) {
    return {file, size, PROT_READ, MAP_PRIVATE};
  }
  // For bytes that will all be touched: mapping them in one call is cheaper than a fault for each.
  [[nodiscard]] static Mapping populated(int file, std::size_t offset, std::size_t size,
                                         bool is_writable) {
    return {file, size, is_writable ? PROT_READ | PROT_WRITE : PROT_READ, MAP_SHARED | MAP_POPULATE,
            offset};
  }

  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping() {
    if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
  }

  // Maps a part of `file` in place of what was at these addresses.
  [[nodiscard]] bool share(int file, off_t offset) {
    return ::mmap(bytes_.data(), bytes_.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
                  file, offset) != MAP_FAILED;
  }

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
  explicit operator bool() const { return !bytes_.empty(); }

 private:
  Mapping(int file, std::size_t size, int protection, int flags, std::size_t offset = 0) {
    void* address = ::mmap(nullptr, size, protection, flags, file, static_cast<off_t>(offset));
    if (address != MAP_FAILED) bytes_ = {static_cast<std::byte*>(address), size};
  }

  std::span<std::byte> bytes_;
};

}  // namespace tocsin
