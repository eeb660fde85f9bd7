#include "snapshot/files/journal/file_checksum.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "base/checksum.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::uint64_t piece_size = 256 << 10;
constexpr std::uint64_t size_max = 64 << 20;
constexpr Duration debt_per_byte = 15ns;  // About 64 MiB a second.
constexpr Duration debt_max = 4s;

}  // namespace

std::optional<std::uint64_t> checksum_of_file(int handle, const InodeState& state) {
  const auto is_in_state = [&] {
    const std::optional<Status> status = cached_status_of(handle);
    return status && inode_state_of(*status) == state;
  };
  if (!is_in_state()) return std::nullopt;
  const Descriptor file(::open(path_through(handle).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file) return std::nullopt;
  std::ignore = ::fcntl(file.get(), F_SETFL, O_NOATIME);  // Only its owner may.
  RunningChecksum sum;
  Bytes piece(std::min(piece_size, state.stamp.size));
  for (std::uint64_t left = state.stamp.size; left > 0;) {
    const ssize_t size = ::read(file.get(), piece.data(), std::min(piece_size, left));
    if (size <= 0) return std::nullopt;
    sum.add(ByteView(piece).first(size));
    left -= size;
  }
  return is_in_state() ? std::optional(sum.finish()) : std::nullopt;
}

std::optional<std::uint64_t> ChecksumBudget::checksum_of(int handle, const InodeState& state) {
  const Instant now = Clock::now();
  if (state.stamp.size > size_max || in_debt_until_ > now + debt_max) return std::nullopt;
  in_debt_until_ =
      std::max(in_debt_until_, now) + debt_per_byte * static_cast<std::int64_t>(state.stamp.size);
  return checksum_of_file(handle, state);
}

}  // namespace tocsin::snapshot::files
