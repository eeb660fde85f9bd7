#include "sim/checkpoints/promise_checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "sim/cluster.hpp"

namespace tocsin::sim {

void PromiseChecker::require(bool condition, const std::string& promise) const {
  if (condition) return;
  throw Violation(
      fmt::format("at {} us: {}", world_.scheduler.now().time_since_epoch() / 1us, promise));
}

void PromiseChecker::check(Random& random) {
  for (const auto& store : world_.stores) {
    const Watermarks& known = store->watermarks();
    if (committed_.try_emplace(known.committed.id, known.committed).second) {
      sets_.try_emplace(known.committed.id, known.committed);
    }
    on_disk_ = std::max(on_disk_, known.on_disk.version);
    if (known.in_memory <= in_memory_) continue;
    require(known.in_memory.version >= in_memory_.version, "confirmations never go back");
    in_memory_ = known.in_memory;
    std::erase_if(given_notice_, [this](const auto& notice) {
      const auto& [node, label] = notice;
      return in_memory_.version.label > label && world_.store(node).wave_size() == 0 &&
             !std::ranges::binary_search(committed_.at(in_memory_).without_parity, node);
    });
  }
  if (!in_memory_) return;

  std::set<NodeId> also_lost;
  for (std::size_t left = losses_left(); left > 0; --left)
    also_lost.insert(node_at(random.below(world_.stores.size())));
  if (std::set<NodeId> rack = draw_losable_rack(random); !rack.empty() && random.chance(0.5))
    also_lost = std::move(rack);
  const bool is_kept =
      std::any_of(committed_.find(in_memory_), committed_.end(),
                  [&](const auto& entry) { return can_restore(entry.first.version, also_lost); });
  require(is_kept, "a confirmed version outlives the loss of any two nodes, or of a rack");
  for (const auto& store : world_.stores) {
    require(store->is_lost() || store->watermarks().committed.id >= in_memory_,
            "every survivor knows of a version that anyone was told is confirmed");
  }
}

std::set<NodeId> PromiseChecker::draw_losable_rack(Random& random) const {
  if (world_.rack_count == 0 || !in_memory_ || world_.lost.size() > in_memory_.view ||
      !given_notice_.empty())
    return {};
  const std::size_t chosen = random.below(world_.rack_count);
  std::set<NodeId> rack;
  for (const auto& store : world_.stores) {
    if (!store->is_lost() && index_of(store->id()) % world_.rack_count == chosen)
      rack.insert(store->id());
  }
  return 2 * rack.size() < world_.stores.size() - world_.lost.size() ? rack : std::set<NodeId>{};
}

std::size_t PromiseChecker::losses_left() const {
  const std::size_t staying = std::ranges::count_if(world_.stores, [this](const auto& store) {
    return !store->is_lost() && !given_notice_.contains(store->id());
  });
  // A departure uses up none of the losses that are promised.
  const std::size_t lost_since =
      std::ranges::count_if(world_.lost | std::views::drop(in_memory_.view),
                            [this](NodeId node) { return !world_.departed.contains(node); });
  return std::min(2 - std::min<std::size_t>(2, lost_since), std::max<std::size_t>(staying, 1) - 1);
}

void PromiseChecker::check_restorable(const Version& version) const {
  require(version >= in_memory_.version, "a restore never goes back past a confirmed version");
  require(!version || can_restore(version, {}), "the version to restore stays whole");
}

void PromiseChecker::check_nothing_is_left_over() const {
  for (const auto& store : world_.stores) {
    const auto is_confirmed = [&](const ShardKey& key) {
      return key.version == in_memory_.version;
    };
    require(store->is_lost() ||
                (std::ranges::all_of(store->shards(), is_confirmed) && store->parity().size() == 1),
            "old and abandoned versions are dropped");
    require(store->is_lost() ||
                !std::ranges::binary_search(committed_.at(in_memory_).without_parity, store->id()),
            "a node that has stayed holds parity again");
  }
}

bool PromiseChecker::can_restore(const Version& version, const std::set<NodeId>& also_lost) const {
  const auto remains = [&](NodeId node) {
    return !world_.store(node).is_lost() && !also_lost.contains(node);
  };
  ShardRanges missing = all_shards(version.shard_count);
  for (auto entry = committed_.rbegin(); entry != committed_.rend() && !missing.empty(); ++entry) {
    const Layout& layout = entry->second;
    if (layout.version() != version) continue;
    const ShardRanges lost = sets_.at(layout.id).lost_shards(
        [&](NodeId node) { return remains(node) && world_.store(node).hosts(layout, node); });
    missing = subtract(missing, subtract(missing, lost));
  }
  return std::ranges::all_of(numbers_in(missing), [&](std::uint32_t number) {
    return std::ranges::any_of(world_.stores, [&](const auto& store) {
      return remains(store->id()) && store->shards().contains({version, number});
    });
  });
}

}  // namespace tocsin::sim
