#include "protocol/checkpoints/shard_plan.hpp"

#include <algorithm>

#include "protocol/checkpoints/crowding.hpp"
#include "protocol/checkpoints/memory_coordinator.hpp"

namespace tocsin::checkpoints {
namespace {

using Kind = PlannedShard::Kind;

constexpr std::uint64_t trifle = 16 << 20;

// What a node needs at the peak of a checkpoint: that of this one, or of those that will follow.
struct Needs {
  const NodeRoom& room;
  std::uint64_t column = 0;
  std::uint64_t longest = 0;  // Of all nodes' columns.
  std::uint64_t kept = 0;     // The part of `column` that the old version shares.

  [[nodiscard]] std::uint64_t parity(std::size_t lost_nodes = 0) const {
    const std::size_t count = room.node_count - std::min(lost_nodes, room.node_count - 1);
    return room_for_one_copy({0, 0, longest}, count, room.machines) / 2;
  }
  [[nodiscard]] std::uint64_t if_lent() const {
    return std::max(room_for_one_copy({column, 0, longest}, room.node_count, room.machines),
                    room.old_column + room.old_parity + parity());
  }
  [[nodiscard]] std::uint64_t if_beside() const {
    const std::uint64_t two =
        room_for_two_copies({column, 0, longest}, room.node_count, room.machines);
    return std::max(two - kept, room.old_column + room.old_parity + two / 2 - kept);
  }
  // Shards are planned with a little slack, and the pool adds its own.
  [[nodiscard]] std::uint64_t if_written_behind() const {
    return room.old_column - room.written_behind + room.old_parity + parity() + column +
           column / 128 - kept;
  }
  // The survivors of a loss compute new parity beside the old, and each has a larger share.
  [[nodiscard]] std::uint64_t to_mend() const {
    return column + column / 128 + parity() + std::max(parity(1), parity(2));
  }
};

// The largest size for which `fits` holds, as it does for all smaller ones, or else 0.
std::uint64_t largest_that(const auto& fits) {
  std::uint64_t size = 0;
  for (std::uint64_t bit = std::uint64_t{1} << 48; bit > 0; bit /= 2)
    size += fits(size + bit) ? bit : 0;
  return size;
}

// A short column is copied and not coded, so it can need more room than a longer one.
std::uint64_t find_column_max(std::uint64_t own_bytes, const NodeRoom& room, std::uint64_t limit) {
  const auto fits = [&](std::uint64_t longest) {
    const Needs needs{room, std::min(own_bytes, longest), longest};
    return std::max(room.can_lend ? needs.if_lent() : needs.if_beside(), needs.to_mend()) <= limit;
  };
  return largest_that([&](std::uint64_t longest) {
    return fits(longest) && fits(std::min(longest, copied_bytes_max));
  });
}

// Marks shards of at least `excess` bytes. Those that are in the folder already cost nothing, and a
// still segment is written there only once.
void overflow(const std::vector<PlannedShard>& shards, std::uint64_t excess, ShardPlan& plan) {
  const auto move = [&](std::size_t index) {
    plan.places[index] = Place::folder;
    plan.in_folder += shards[index].size;
  };
  const auto size_of = [&](std::size_t index) { return shards[index].size; };
  std::vector<std::size_t> stills;
  std::vector<std::size_t> changing;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    const Kind kind = shards[index].kind;
    kind == Kind::kept_in_folder ? move(index)
                                 : (kind == Kind::changing ? changing : stills).push_back(index);
  }
  for (std::vector<std::size_t>& left : {std::ref(stills), std::ref(changing)}) {
    std::ranges::stable_sort(left, {}, size_of);
    while (plan.in_folder < excess && !left.empty()) {
      // The smallest that is enough, or else the largest.
      const auto chosen = std::min(
          std::ranges::lower_bound(left, excess - plan.in_folder, {}, size_of), left.end() - 1);
      move(*chosen);
      left.erase(chosen);
    }
  }
}

Needs needs_of(const NextVersion& next, const NodeRoom& room, const ShardPlan& plan,
               std::uint64_t column_max) {
  Needs needs{room, room.has_folder ? 0 : next.carried_bytes};
  for (std::size_t index = 0; index < next.shards.size(); ++index) {
    const PlannedShard& shard = next.shards[index];
    if (plan.places[index] == Place::folder) continue;
    needs.column += shard.size;
    needs.kept += shard.kind == Kind::kept_on_node ? shard.size : 0;
  }
  needs.longest = std::max(needs.column, std::min(next.others_bytes_max, column_max));
  return needs;
}

// A file is written and read back, and a rollback reads it again.
bool is_folder_quicker(std::uint64_t bytes, const NodeRoom& room) {
  constexpr double seconds_gained_min = 5;
  const auto size = static_cast<double>(bytes);
  return room.loan_rate > 0 && room.folder_rate > 0 &&
         size / room.loan_rate > 3 * size / room.folder_rate + seconds_gained_min;
}

}  // namespace

ShardPlan plan_shards(const NextVersion& next, const NodeRoom& room) {
  ShardPlan plan{.places = std::vector(next.shards.size(), Place::beside_old)};
  const Needs whole = needs_of(next, room, plan, UINT64_MAX);
  const std::uint64_t total = whole.column;
  // The program may need that disk too, so with another place to go it is left half.
  const std::uint64_t limit = room.memory + (room.has_folder ? room.disk / 2 : room.disk);
  std::uint64_t column_max = UINT64_MAX;
  if (room.has_folder) {
    const bool avoids_loan = whole.if_beside() > room.memory && is_folder_quicker(total, room);
    plan.column_max = avoids_loan ? 0 : find_column_max(total, room, limit);
    column_max = std::min(plan.column_max, next.column_max);
    // Shards may grow a little. Those in the folder come back only if they will surely stay.
    const bool has_overflowed =
        std::ranges::count(next.shards, Kind::kept_in_folder, &PlannedShard::kind) > 0;
    const std::uint64_t column = column_max - column_max / 64;
    if (total > (has_overflowed ? column - column / 16 : column))
      overflow(next.shards, total - std::min(total, column), plan);
  }

  const Needs needs = needs_of(next, room, plan, column_max);
  const std::uint64_t beside = needs.if_beside();
  // To hold the ranks gains little if much of the one copy would be on the node's disk too, or if
  // it keeps next to nothing off that disk.
  const bool spares_disk =
      needs.if_lent() <= room.memory + room.memory / 2 && needs.column - needs.kept > trifle;
  plan.lends = room.can_lend && beside > room.memory && needs.column > needs.kept &&
               (beside > limit || spares_disk);
  if (plan.lends) {
    const std::uint64_t two = 2 * (needs.column + needs.parity()) + needs.column / 8 - needs.kept;
    plan.to_write_behind = two - std::min(two, room.memory);
    plan.gives_up_old = room.written_behind > 0 && needs.if_written_behind() <= room.memory;
    plan.lends = !plan.gives_up_old;
  }
  if (plan.lends) std::ranges::replace(plan.places, Place::beside_old, Place::lent);
  plan.is_roomy = plan.in_folder == 0 && beside <= room.memory;
  plan.column = needs.column;
  plan.needed = plan.lends          ? needs.if_lent()
                : plan.gives_up_old ? needs.if_written_behind()
                                    : beside;
  const std::uint64_t most = room.has_folder ? limit : std::max(limit, room.last_resort);
  plan.fits = room.has_folder || needs.column == 0 || plan.needed <= most;
  // A byte more in the column needs up to six more of room.
  const std::uint64_t bytes_per_byte = plan.needed / std::max<std::uint64_t>(needs.column, 1) + 1;
  plan.growth_max =
      std::min((most - std::min(most, plan.needed)) / bytes_per_byte, column_max - needs.column);
  return plan;
}

}  // namespace tocsin::checkpoints
