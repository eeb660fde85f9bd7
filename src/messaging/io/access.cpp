#include "messaging/io/access.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "messaging/io/client_cache.hpp"

namespace tocsin::io {
namespace {

// A read goes through holes of up to a page, which cost less than a system call ("data sieving").
// A write never does: it would have to lock the holes, and a crash could leave old bytes in them.
constexpr std::int64_t sieved_hole_max = 4096;
constexpr std::int64_t sieve_size_max = 1 << 20;
constexpr std::int64_t read_ahead_size = 128 << 10;

template <typename Byte, typename Call>
Outcome transfer_all(int file, std::int64_t offset, std::span<Byte> data, Call call) {
  Outcome outcome;
  while (!data.empty()) {
    const ssize_t size = call(file, data.data(), data.size(), offset + outcome.size);
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) outcome.error = errno;
    if (size <= 0) break;
    outcome.size += size;
    data = data.subspan(static_cast<std::size_t>(size));
  }
  return outcome;
}

// How many of the first extents one read should cover.
std::size_t count_sieved(std::span<const Extent> extents) {
  std::size_t count = 1;
  for (; count < extents.size(); ++count) {
    const std::int64_t hole = extents[count].offset - extents[count - 1].end();
    if (hole < 0 || hole > sieved_hole_max) break;
    if (extents[count].end() - extents.front().offset > sieve_size_max) break;
  }
  return count;
}

}  // namespace

Outcome read(int file, std::int64_t offset, std::span<std::byte> data) {
  const ReadsFromServer past_cache(file);
  const Outcome first = transfer_all(file, offset, data, ::pread);
  if (!first.ok() || first.size == std::ssize(data)) return first;
  revalidate_size(file);
  const Outcome rest = transfer_all(file, offset + first.size, data.subspan(first.size), ::pread);
  return {first.size + rest.size, rest.error};
}

Outcome write(Target target, std::int64_t offset, ByteView data) {
  Outcome outcome = transfer_all(target.file, offset, data, [&](auto... arguments) {
    target.agent.await_lease();
    return ::pwrite(arguments...);
  });
  if (outcome.ok() && outcome.size < std::ssize(data)) outcome.error = EIO;
  return outcome;
}

Outcome read(int file, std::span<const Extent> extents, std::span<std::byte> data) {
  const ReadsFromServer past_cache(file);
  Outcome total;
  Bytes sieve;
  while (!extents.empty()) {
    const std::span<const Extent> group = extents.first(count_sieved(extents));
    extents = extents.subspan(group.size());
    const Extent span = span_of(group);
    const bool is_sieved = group.size() > 1;
    if (is_sieved) sieve.resize(span.size);
    const Outcome part =
        read(file, span.offset, is_sieved ? sieve : data.subspan(total.size, span.size));
    for (const Extent& extent : group) {
      const std::int64_t from = extent.offset - span.offset;
      const std::int64_t size = std::clamp<std::int64_t>(part.size - from, 0, extent.size);
      if (is_sieved) std::memcpy(data.data() + total.size, sieve.data() + from, size);
      total.size += size;
    }
    total.error = part.error;
    if (part.size < span.size) break;
  }
  return total;
}

Outcome write(Target target, std::span<const Extent> extents, ByteView data) {
  Outcome total;
  for (const Extent& extent : extents) {
    const Outcome part = write(target, extent.offset, data.subspan(total.size, extent.size));
    total = {total.size + part.size, part.error};
    if (!total.ok()) break;
  }
  return total;
}

Outcome ReadAhead::read(int file, std::span<const Extent> extents, std::span<std::byte> data) {
  const Extent span = span_of(extents);
  const auto has_span = [&] {
    return span.offset >= offset_ && span.end() <= offset_ + std::ssize(bytes_);
  };
  // Only a read that follows the last one is worth more bytes than it asks for.
  if (!has_span() && span.size <= read_ahead_size / 2) {
    const std::int64_t gap = span.offset - (offset_ + std::ssize(bytes_));
    const bool follows = span.offset >= offset_ && gap <= sieved_hole_max;
    offset_ = span.offset;
    bytes_.resize(follows ? read_ahead_size : std::max(span.size, sieved_hole_max));
    bytes_.resize(io::read(file, offset_, bytes_).size);
  }
  if (!has_span()) return io::read(file, extents, data);
  Outcome total;
  for (const Extent& extent : extents) {
    std::copy_n(bytes_.begin() + (extent.offset - offset_), extent.size, data.begin() + total.size);
    total.size += extent.size;
  }
  return total;
}

Outcome size_of(int file) {
  struct stat status {};
  if (::fstat(file, &status) < 0) return {.error = errno};
  return {.size = status.st_size};
}

Extent span_of(std::span<const Extent> extents) {
  if (extents.empty()) return {};
  const std::int64_t offset = std::ranges::min(extents, {}, &Extent::offset).offset;
  return {offset, std::ranges::max(extents, {}, &Extent::end).end() - offset};
}

}  // namespace tocsin::io
