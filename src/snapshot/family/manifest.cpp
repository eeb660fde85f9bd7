#include "snapshot/family/manifest.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/checksum.hpp"
#include "base/error.hpp"
#include "base/wire.hpp"
#include "snapshot/image/old_pids.hpp"

namespace tocsin::snapshot::family {
namespace {

struct Label {
  static constexpr std::array<char, 8> current_magic = {'T', 'o', 'c', 's', 'F', 'a', 'm', '5'};
  static constexpr std::uint64_t size_max = 16 << 20;

  std::array<char, 8> magic = current_magic;
  std::uint64_t offset = 0;  // Of the manifest.
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;  // A restorer acts on the manifest before it has checked the shard.
};

bool is_well_formed(const Manifest& manifest) {
  const std::vector<Member>& members = manifest.members;
  const auto is_alive = [&](std::uint32_t index) {
    return index < members.size() && !members[index].wait_status;
  };
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    const std::optional<std::uint32_t> parent = members[index].parent;
    if (parent && (*parent >= index || !is_alive(*parent))) return false;
  }
  for (const LockedMapping& mapping : manifest.locked_mappings) {
    if (!std::ranges::all_of(mapping.views, is_alive, &LockedMapping::View::member) ||
        (mapping.open && !is_alive(mapping.open->member)))
      return false;
  }
  return members.size() <= image::relatives_max && is_alive(0) && is_alive(manifest.rank) &&
         std::ranges::all_of(manifest.shared, is_alive, &SharedDescriptor::member);
}

void write_at(int shard, ByteView bytes, std::uint64_t offset) {
  const ssize_t size = ::pwrite(shard, bytes.data(), bytes.size(), static_cast<off_t>(offset));
  if (checked(size, "write its image") != std::ssize(bytes))
    throw Error("has no room for its image");
}

bool read_at(int shard, std::span<std::byte> bytes, std::uint64_t offset) {
  return ::pread(shard, bytes.data(), bytes.size(), static_cast<off_t>(offset)) ==
         std::ssize(bytes);
}

}  // namespace

Manifest Manifest::read(int shard) {
  Label label;
  if (!read_at(shard, std::as_writable_bytes(std::span(&label, 1)), 0) ||
      label.magic != Label::current_magic || label.size > Label::size_max) {
    throw Error("the process image is malformed (not an image, or of another version)");
  }
  Bytes bytes(label.size);
  std::optional<Manifest> manifest =
      read_at(shard, bytes, label.offset) && checksum(bytes) == label.checksum
          ? wire::decode<Manifest>(bytes)
          : std::nullopt;
  if (!manifest || !is_well_formed(*manifest)) {
    throw Error("the process image is malformed (its list of processes)");
  }
  manifest->members[manifest->rank].offset = image::round_up_to_page(label.offset + label.size);
  return std::move(*manifest);
}

std::uint64_t Manifest::write(int shard, std::uint64_t offset) const {
  const Bytes bytes = wire::encode(*this);
  if (bytes.size() > Label::size_max)
    throw Error("shares too many open files with the processes beside it; have them close some");
  const Label label{.offset = offset, .size = bytes.size(), .checksum = checksum(bytes)};
  write_at(shard, std::as_bytes(std::span(&label, 1)), 0);
  write_at(shard, bytes, offset);
  return image::round_up_to_page(offset + bytes.size());
}

bool is_outside_parents_session(const std::vector<Member>& members, const Member& member) {
  return member.parent && !member.wait_status && member.session != member.pid &&
         member.session != members[0].session && member.session != members[*member.parent].session;
}

std::optional<std::uint32_t> find_adopter(const std::vector<Member>& members) {
  std::optional<std::uint32_t> adopter;
  for (const Member& member : std::span(members).subspan(1)) {
    if (!member.parent && !member.wait_status) return std::nullopt;  // It must go to the agent.
    if (!is_outside_parents_session(members, member)) continue;
    if (adopter && adopter != member.parent) return std::nullopt;
    adopter = member.parent;
    const auto leader = std::ranges::find(members, member.session, &Member::pid);
    if (leader == members.end() || leader->is_former_leader()) continue;
    std::optional<std::uint32_t> ancestor = leader->parent;
    while (ancestor && ancestor != adopter) ancestor = members[*ancestor].parent;
    if (!ancestor) return std::nullopt;
  }
  return adopter;
}

bool can_remake_session(const std::vector<Member>& members, int session) {
  const std::optional<std::uint32_t> adopter = find_adopter(members);
  return members[0].session != session && std::ranges::all_of(members, [&](const Member& member) {
           return member.session != session || member.wait_status || !member.parent ||
                  member.parent == adopter || members[*member.parent].session == session;
         });
}

}  // namespace tocsin::snapshot::family
