// The memory of a traced process. Each function is false or empty if the process is gone, or has
// nothing mapped there.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <optional>

namespace tocsin::image {

inline bool write_remote(pid_t thread, std::uint64_t address, const void* bytes, std::size_t size) {
  const iovec local{const_cast<void*>(bytes), size};
  const iovec remote{reinterpret_cast<void*>(address), size};
  return ::process_vm_writev(thread, &local, 1, &remote, 1, 0) == static_cast<ssize_t>(size);
}

[[nodiscard]] inline bool read_remote(pid_t thread, std::uint64_t address, void* bytes,
                                      std::size_t size) {
  const iovec local{bytes, size};
  const iovec remote{reinterpret_cast<void*>(address), size};
  return ::process_vm_readv(thread, &local, 1, &remote, 1, 0) == static_cast<ssize_t>(size);
}

template <typename T>
[[nodiscard]] std::optional<T> read_remote(pid_t thread, std::uint64_t address) {
  T value;
  if (!read_remote(thread, address, &value, sizeof value)) return std::nullopt;
  return value;
}

}  // namespace tocsin::image
