#include "store/disk/room_check.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <optional>

#include "base/error.hpp"
#include "store/files.hpp"

namespace tocsin::store {
namespace {

constexpr std::uint64_t step_min = 4096;

// All is in the name, so that one listing reads the claims of all nodes.
struct Claim {
  std::uint16_t seat = 0;
  std::uint64_t bytes = 0;  // That the node had yet to write.
  std::uint64_t room = 0;   // On the disk at that time.

  [[nodiscard]] std::string name() const {
    return fmt::format("claim-{}.{}.{}", seat, bytes, room);
  }
};

std::optional<Claim> parse_claim(std::string_view name) {
  Claim claim;
  std::string_view rest = name;
  const bool parsed = take_number(rest, "claim-", claim.seat) &&
                      take_number(rest, ".", claim.bytes) && take_number(rest, ".", claim.room);
  return parsed && claim.name() == name ? std::optional(claim) : std::nullopt;
}

// Root may use the reserved blocks too, except for those that ext4 keeps for its own metadata.
std::uint64_t free_bytes(const struct statvfs& disk) {
  constexpr std::uint64_t kept_blocks_max = 4096;
  const std::uint64_t kept = std::min({disk.f_blocks / 40, kept_blocks_max, disk.f_bfree});
  return disk.f_frsize * std::max(disk.f_bavail, ::geteuid() == 0 ? disk.f_bfree - kept : 0);
}

}  // namespace

std::uint64_t shown_room(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!file && path.has_relative_path()) return shown_room(path.parent_path());
  struct statvfs disk {};
  return ::fstatvfs(file.get(), &disk) != 0 || disk.f_blocks == 0 ? UINT64_MAX
                                                                  : disk.f_frsize * disk.f_bavail;
}

bool RoomCheck::is_claim(std::string_view name) { return parse_claim(name).has_value(); }

std::uint64_t RoomCheck::allowance(std::uint64_t written) {
  struct statvfs disk {};
  if (::fstatvfs(folder_, &disk) != 0 || disk.f_blocks == 0) return step_max;
  const std::uint64_t room = free_bytes(disk);
  const std::uint64_t margin =
      std::min({disk.f_frsize * disk.f_blocks / 50, 16 * size_, 2 * (node_count_ + 1) * step_max});
  const std::uint64_t left = size_ - written;
  // Parts differ in size, but all those that pass this test take a quarter of the room at most.
  if (room >= 4 * node_count_ * size_ + margin) return step_max;

  const std::uint64_t step = std::clamp(margin / (2 * node_count_), step_min, step_max);
  if (!std::exchange(has_claimed_, true)) {
    const std::string name = Claim{static_cast<std::uint16_t>(seat_), left, room}.name();
    const Descriptor file(checked(
        ::openat(folder_, name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), action_));
  }
  // Nodes begin at about the same time, so a late claim is rare, and a listing is long.
  const bool looks = written >= next_listing_;
  if (looks) next_listing_ = 2 * written + step;
  if (room >= left + margin && (!looks || all_claims_fit(margin))) return step;
  throw WouldNotFit(fmt::format("cannot {}: {}", action_, std::strerror(ENOSPC)));
}

// The most room that any node has seen was there before any of the claimed bytes.
bool RoomCheck::all_claims_fit(std::uint64_t margin) const {
  std::uint64_t bytes = 0;
  std::uint64_t room = 0;
  for (const std::string& name : names_in(folder_)) {
    const Claim claim = parse_claim(name).value_or(Claim{});
    bytes += claim.bytes;
    room = std::max(room, claim.room);
  }
  return bytes == 0 || room >= bytes + margin;
}

}  // namespace tocsin::store
