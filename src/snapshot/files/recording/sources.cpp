#include "snapshot/files/recording/sources.hpp"

#include <fcntl.h>

#include <algorithm>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

change::Source source_in_memory(const Tracee& tracee, std::vector<iovec> buffers) {
  return {[tracee, buffers = std::move(buffers)](std::uint64_t from, std::span<std::byte> out) {
    std::size_t done = 0;
    for (const iovec& buffer : buffers) {
      const std::uint64_t skipped = std::min<std::uint64_t>(from, buffer.iov_len);
      from -= skipped;
      const std::size_t size = std::min(buffer.iov_len - skipped, out.size() - done);
      const auto address = reinterpret_cast<std::uint64_t>(buffer.iov_base) + skipped;
      if (size > 0 && !tracee.read(address, out.subspan(done, size))) break;
      done += size;
    }
    return done;
  }};
}

change::Source source_in_file(const Tracee& tracee, int descriptor, std::uint64_t offset_address) {
  const std::string file = tracee.descriptor(descriptor);
  const std::optional<Status> status = cached_status_of(file);
  // A file in /proc has no size, and other bytes at each read.
  if (!status || !status->is_regular() || status->stamp.size == 0) return {};
  const std::optional<std::uint64_t> offset = offset_address == 0
                                                  ? tracee.position_of(descriptor).offset
                                                  : tracee.read<std::uint64_t>(offset_address);
  if (!offset) return {};
  const auto read = [file, start = *offset](std::uint64_t from, std::span<std::byte> out) {
    const Descriptor opened(open_undelegated(file, O_RDONLY | O_NONBLOCK));
    const ssize_t size = ::pread(opened.get(), out.data(), out.size(), start + from);
    return static_cast<std::size_t>(std::max<ssize_t>(size, 0));
  };
  return {read, status->stamp.size - std::min(*offset, status->stamp.size)};
}

}  // namespace tocsin::snapshot::files
