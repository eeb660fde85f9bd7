#include "protocol/checkpoints/adoption.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "protocol/checkpoints/hand_over.hpp"

namespace tocsin::checkpoints {
namespace {

// The number of shards on each node that stays, and has room for more.
using Loads = std::map<NodeId, std::uint64_t>;

Loads loads_of(const RootStep& step, const Version& version) {
  Loads loads;
  for (const NodeId node : step.view.live()) loads.emplace_hint(loads.end(), node, 0);
  for (const Holding& holding : step.job.held) {
    if (holding.version != version) continue;
    if (holding.refusal.empty()) {
      loads[holding.node] = count_of(holding.shards);
    } else {
      loads.erase(holding.node);
    }
  }
  for (const Leaver& leaver : step.leavers) loads.erase(leaver.node);
  return loads;
}

// Takes the bequeathed shards out of `missing`, and adds them to their heirs' loads.
void grant(std::span<const Bequest> bequests, ShardRanges& missing, Loads& loads,
           ShardsByNode& heirs) {
  for (const auto& [range, heir] : bequests) {
    const ShardRanges shards = subtract({range}, subtract({range}, missing));
    if (shards.empty() || !loads.contains(heir)) continue;
    heirs[heir] = unite(std::move(heirs[heir]), shards);
    loads[heir] += count_of(shards);
    missing = subtract(missing, shards);
  }
}

// A node that has room for only one column cannot make up for a wrong guess. So the images of lost
// ranks then wait for the rollback to place those ranks. With a folder there is room elsewhere, and
// a flush or a hand-over may have to come before the rollback.
ShardRanges awaiting_placement(const RootStep& step) {
  ShardRanges shards;
  if (!step.watermarks.is_short_of_memory || !step.watermarks.folder.empty() ||
      !step.leavers.empty())
    return shards;
  for (const auto& [range, node] : step.placed_images) {
    if (std::ranges::binary_search(step.view.evicted(), node))
      shards = unite(std::move(shards), {range});
  }
  return shards;
}

// A column goes where its ranks are likely to run next, so that their restore finds it there: to
// the heir that a leaver has named, to the node on which they have been placed, to its owner if
// that stays, else to the first spare, and else shard by shard to the least loaded.
ShardsByNode choose_heirs(const RootStep& step, const Layout& layout, ShardRanges missing,
                          Loads loads, bool is_of_this_job) {
  ShardsByNode heirs;
  grant(step.job.bequests, missing, loads, heirs);
  if (is_of_this_job) grant(step.placed_images, missing, loads, heirs);
  std::set<std::pair<std::uint64_t, NodeId>> by_load;
  for (const auto& [node, load] : loads) by_load.emplace(load, node);
  const auto give = [&](const ShardRanges& shards) {
    auto least = by_load.extract(by_load.begin());
    auto& [load, node] = least.value();
    heirs[node] = unite(std::move(heirs[node]), shards);
    load += count_of(shards);
    by_load.insert(std::move(least));
  };
  for (const auto& [owner, column] : layout.owners.by_node()) {
    const ShardRanges shards = subtract(column, subtract(column, missing));
    if (shards.empty()) continue;
    if (is_of_this_job && loads.contains(owner)) {
      heirs[owner] = unite(std::move(heirs[owner]), shards);
    } else if (by_load.begin()->first == 0) {
      give(shards);
    } else {
      for (const std::uint32_t number : numbers_in(shards)) give({{number, number}});
    }
  }
  return heirs;
}

}  // namespace

Directory heirs_of(const Watermarks& watermarks, const Version& version) {
  const Adoption& adoption = watermarks.adoption;
  const bool is_current = adoption.id.version == version && !adoption.source.layout.id &&
                          version == watermarks.committed.version() &&
                          watermarks.committed.id.view < adoption.id.view;
  return is_current ? adoption.heirs : Directory();
}

bool awaits_heirs(const RootStep& step, const Version& version) {
  if (step.job.failed_adoption >= step.watermarks.adoption.id) return false;
  ShardsByNode awaited = heirs_of(step.watermarks, version).by_node();
  for (const Holding& holding : step.job.held) {
    const auto heir = awaited.find(holding.node);
    if (holding.version != version || heir == awaited.end()) continue;
    if (!holding.refusal.empty() || subtract(heir->second, holding.shards).empty())
      awaited.erase(heir);
  }
  return std::ranges::any_of(awaited,
                             [&](const auto& heir) { return step.view.is_live(heir.first); });
}

bool adopt_missing_shards(RootStep& step, const Layout& layout, const LoadedLayout& source) {
  const Version& version = layout.version();
  ShardRanges missing =
      subtract(all_shards(version.shard_count), held_by_stayers(step).shards_held(version));
  if (!source.layout.id) missing = subtract(missing, awaiting_placement(step));
  if (missing.empty()) return true;
  const Loads loads = loads_of(step, version);
  if (loads.empty()) return false;

  Adoption& adoption = step.watermarks.adoption;
  const DecisionId newest = std::max(adoption.id, step.watermarks.loading.id);
  // Nothing that this root decides could outrank that, until it hears of the same evictions.
  if (newest.view > step.view.number()) return true;
  if (adoption.id == newest && adoption.id.version == version &&
      adoption.id.view == step.view.number() && adoption.source == source) {
    if (step.job.failed_adoption == adoption.id) return false;
    ShardRanges unassigned = missing;
    for (const auto& [heir, shards] : adoption.heirs.by_node()) {
      if (loads.contains(heir)) unassigned = subtract(unassigned, shards);
    }
    if (unassigned.empty()) return true;
  }
  adoption = {step.next_id(newest, version),
              Directory(choose_heirs(step, layout, missing, loads, !source.layout.id)), source};
  return true;
}

}  // namespace tocsin::checkpoints
