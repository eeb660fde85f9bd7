#include "protocol/checkpoints/memory_coordinator.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/checkpoints/adoption.hpp"
#include "protocol/checkpoints/crowding.hpp"
#include "protocol/checkpoints/hand_over.hpp"
#include "protocol/checkpoints/rack_cover.hpp"

namespace tocsin::checkpoints {
namespace {

bool is_in_place(const RootStep& step, const Layout& layout) {
  return layout.id && layout.id.view == step.view.number() && step.job.encoded == layout.id &&
         choose_owners(step.job, layout.version(), layout.owners) == layout.owners;
}

void commit(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  const Layout& layout = watermarks.encoding;
  if (layout.id == watermarks.committed.id || !is_in_place(step, layout)) return;
  // A node that does not know of this rollback may still drop the version because of an earlier
  // one.
  const bool predates_rollback = layout.version().stamp < watermarks.rollback.next;
  if (predates_rollback && !watermarks.is_rollback_settled()) return;
  if (watermarks.is_abandoned(layout.version()) || depends_on_leaver(step, layout)) return;
  // Only at a version's first commit does each shard still lie where its rank runs.
  if (layout.version() > watermarks.newest_safe()) {
    Crowding crowding{layout.id, find_indispensable(step, layout.version())};
    if (crowding.indispensable != watermarks.crowding.indispensable)
      watermarks.crowding = std::move(crowding);
  }
  watermarks.committed = layout;
}

void confirm(RootStep& step) {
  const DecisionId& known_to_all = step.job.committed;
  if (known_to_all <= step.watermarks.in_memory) return;
  if (std::exchange(step.watermarks.in_memory, known_to_all).version == known_to_all.version) {
    if (!step.leavers.empty()) return;
    step.log(known_to_all.version, "copied_afresh", "what was lost with a node has been rebuilt");
  } else {
    step.log(known_to_all.version, "in_memory", "every shard has its copies or its parity");
  }
}

// Whether as many nodes, and as many machines, could be lost as if all of `live` had room.
bool has_enough_holders(const Layout& layout, const std::vector<NodeId>& live) {
  std::vector<NodeId> holders;
  std::ranges::set_difference(live, layout.without_parity, std::back_inserter(holders));
  return holders.size() >= std::min(parity_count_max + 1, live.size()) &&
         layout.machines.count_among(holders) >=
             std::min(parity_count_max + 1, layout.machines.count_among(live));
}

// Returns false if too few nodes have room for the version's parity. `stayers` has their holdings.
bool lay_out(RootStep& step, const Progress& stayers, const Version& version) {
  Watermarks& watermarks = step.watermarks;
  const bool is_begun =
      watermarks.encoding.version() == version && !leaves_out_stayer(step, watermarks.encoding);
  const Layout& previous = is_begun ? watermarks.encoding : watermarks.committed;
  Layout layout{
      .id = watermarks.encoding.id,
      .node_count = static_cast<std::uint16_t>(step.view.node_count()),
      .without_parity = step.view.evicted(),
      .owners = choose_owners(stayers, version, previous.owners, heirs_of(watermarks, version)),
      .machines = needs_locations(watermarks, step.view) ? Machines(step.job.locations)
                                                         : watermarks.encoding.machines,
      .has_wide_groups = watermarks.is_short_of_memory,
      .has_newcomers = step.view.number() > step.view.evicted().size(),
      .racks = Racks(step.job.locations, nodes_that_stay(step))};
  std::uint64_t bytes_max = 0;
  const Holding* refusing = nullptr;
  for (const Holding& holding : stayers.held) {
    if (holding.version != version) continue;
    bytes_max = std::max(bytes_max, holding.bytes);
    if (holding.refusal.empty()) continue;
    refusing = &holding;
    layout.without_parity.push_back(holding.node);
  }
  for (const Leaver& leaver : step.leavers) layout.without_parity.push_back(leaver.node);
  std::ranges::sort(layout.without_parity);
  if (layout.id.version == version && layout.id.view == step.view.number()) {
    layout.is_coded = watermarks.encoding.is_coded;
    layout.has_wide_groups = watermarks.encoding.has_wide_groups;
    layout.has_narrow_groups = watermarks.encoding.has_narrow_groups;
    if (layout == watermarks.encoding) return true;
    layout.has_narrow_groups = false;
  }

  if (refusing != nullptr && !has_enough_holders(layout, nodes_that_stay(step))) {
    if (hold_leavers_back(step)) return true;
    if (watermarks.memory_failure.flush.version < version) {
      watermarks.memory_failure = {{version}, refusing->refusal};
      step.log(version, "failed", refusing->refusal);
    }
    return false;
  }
  layout.id = step.next_id(layout.id, version);
  layout.is_coded = bytes_max > copied_bytes_max;
  if (!layout.is_valid()) layout.is_coded = false;  // Too few nodes can hold parity.
  cover_racks(step, layout);
  if (refusing != nullptr) {
    step.log(version, "rerouted",
             fmt::format("other nodes take its share, since {}", refusing->refusal));
  }
  watermarks.encoding = std::move(layout);
  return true;
}

// Whether the committed version needs no other layout. One that was begun for a hand-over which has
// been called off is replaced too.
bool is_laid_out_as_wanted(const RootStep& step) {
  const Layout& committed = step.watermarks.committed;
  const Layout& encoding = step.watermarks.encoding;
  return is_fully_redundant(step) && !depends_on_leaver(step, committed) &&
         (encoding.version() != committed.version() || !leaves_out_stayer(step, encoding));
}

}  // namespace

bool needs_locations(const Watermarks& watermarks, const View& view) {
  return !watermarks.encoding.id || watermarks.encoding.id.view < view.number();
}

bool is_complete(const Progress& job, const Version& version) {
  return job.shards_held(version) == all_shards(version.shard_count);
}

Directory choose_owners(const Progress& job, const Version& version, const Directory& preferred,
                        const Directory& heirs) {
  std::vector<const Holding*> holders;
  for (const Holding& holding : job.held) {
    if (holding.version == version) holders.push_back(&holding);
  }
  ShardsByNode owners;
  ShardRanges owned;
  for (const ShardsByNode& wishes : {preferred.by_node(), heirs.by_node()}) {
    ShardRanges granted;
    for (const Holding* holder : holders) {
      const auto wish = wishes.find(holder->node);
      if (wish == wishes.end()) continue;
      const ShardRanges kept =
          subtract(subtract(wish->second, owned), subtract(wish->second, holder->shards));
      granted.insert(granted.end(), kept.begin(), kept.end());
      owners[holder->node] = unite(std::move(owners[holder->node]), kept);
    }
    owned = unite(std::move(owned), granted);
  }
  std::ranges::stable_partition(
      holders, [&](const Holding* holder) { return !owners.contains(holder->node); });
  for (const Holding* holder : holders) {
    const ShardRanges unowned = subtract(holder->shards, owned);
    if (unowned.empty()) continue;
    owned = unite(std::move(owned), unowned);
    owners[holder->node] = unite(std::move(owners[holder->node]), unowned);
  }
  return Directory(owners);
}

bool is_fully_redundant(const RootStep& step) {
  const Layout& committed = step.watermarks.committed;
  return committed.id && committed.id.view == step.view.number() &&
         choose_owners(step.job, committed.version(), committed.owners) == committed.owners &&
         !leaves_out_stayer(step, committed);
}

void coordinate_memory(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  if (step.job.rollback == watermarks.rollback.next)
    watermarks.rollback_settled = step.job.rollback;
  confirm(step);
  commit(step);

  std::set<Version, std::greater<>> versions;
  for (const Holding& holding : step.job.held) versions.insert(holding.version);
  const auto may_be_confirmed = [&](const Version& version) {
    return watermarks.state_of(version, StorageLevel::memory) == VersionState::open &&
           is_complete(step.job, version);
  };
  if (step.job.is_closed && std::ranges::none_of(versions, may_be_confirmed))
    watermarks.is_closed = true;
  const Progress stayers = held_by_stayers(step);
  for (const Version& version : versions) {
    if (version < watermarks.committed.version()) return;
    if (watermarks.is_abandoned(version) || !is_complete(stayers, version)) continue;
    if (version == watermarks.committed.version() && is_laid_out_as_wanted(step)) return;
    if (awaits_heirs(step, version) || lay_out(step, stayers, version)) return;
  }
}

}  // namespace tocsin::checkpoints
