#include "protocol/checkpoints/hand_over.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "protocol/checkpoints/memory_coordinator.hpp"

namespace tocsin::checkpoints {
namespace {

// A version that is being read from the disks may need any node's.
bool is_safe_version_committed(const Watermarks& watermarks) {
  const Version& safe = watermarks.newest_safe();
  return !watermarks.is_searching() && !watermarks.history.voids(safe) &&
         safe == watermarks.committed.version();
}

bool is_memory_free_of_leavers(const RootStep& step) {
  const Watermarks& watermarks = step.watermarks;
  const Layout& committed = watermarks.committed;
  return is_safe_version_committed(watermarks) &&
         (!committed.id || (watermarks.in_memory == committed.id && is_fully_redundant(step) &&
                            !depends_on_leaver(step, committed)));
}

bool has_leavers_flush_failed(const RootStep& step) {
  const StartedFlush& last = step.watermarks.flushing;
  return step.watermarks.flush_failure.flush == last.flush &&
         std::ranges::includes(last.leavers, step.leavers);
}

// Returns false if `last` names all of `leavers` already.
bool answer(HandOverAnswer& last, const Leavers& leavers, std::string reason = {}) {
  if (std::ranges::includes(last.leavers, leavers)) return false;
  last = {last.number + 1, leavers, std::move(reason)};
  return true;
}

}  // namespace

// Until a wave is complete, an heir might be the next node to ask.
Leavers choose_leavers(const RootStep& step) {
  const Watermarks& watermarks = step.watermarks;
  const bool may_begin =
      step.job.leavers.size() >= step.job.wave_size && is_safe_version_committed(watermarks);
  Leavers leavers;
  std::ranges::copy_if(step.job.leavers, std::back_inserter(leavers), [&](const Leaver& leaver) {
    return watermarks.handed_over.names(leaver) ||
           (may_begin && !watermarks.held_back.names(leaver));
  });
  return leavers.size() < step.view.live().size() ? leavers : Leavers();
}

std::vector<NodeId> nodes_that_stay(const RootStep& step) {
  std::vector<NodeId> nodes = step.view.live();
  std::erase_if(nodes, [&](NodeId node) { return has_node(step.leavers, node); });
  return nodes;
}

Progress held_by_stayers(const RootStep& step) {
  Progress stayers;
  std::ranges::copy_if(
      step.job.held, std::back_inserter(stayers.held),
      [&](const Holding& holding) { return !has_node(step.leavers, holding.node); });
  return stayers;
}

bool depends_on_leaver(const RootStep& step, const Layout& layout) {
  return std::ranges::any_of(step.leavers, [&](const Leaver& leaver) {
    return index_of(leaver.node) < layout.node_count &&
           (!std::ranges::binary_search(layout.without_parity, leaver.node) ||
            !layout.owners.shards_of(leaver.node).empty());
  });
}

bool leaves_out_stayer(const RootStep& step, const Layout& layout) {
  return std::ranges::any_of(layout.without_parity, [&](NodeId node) {
    const auto is_its_refusal = [&](const Holding& holding) {
      return holding.node == node && holding.version == layout.version() &&
             !holding.refusal.empty();
    };
    return step.view.is_live(node) && !has_node(step.leavers, node) &&
           std::ranges::none_of(step.job.held, is_its_refusal);
  });
}

bool disk_depends_on_leaver(const RootStep& step) {
  const Watermarks& watermarks = step.watermarks;
  const Writers& writers = watermarks.writers;
  if (!watermarks.written && !watermarks.newest_on_disk().version) return false;
  if (std::ranges::includes(writers.leavers, step.leavers)) return false;
  return !writers.share_folder_with(nodes_that_stay(step).front());
}

bool hold_leavers_back(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  const Version& version = watermarks.committed.version();
  if (std::ranges::includes(watermarks.handed_over.leavers, step.leavers)) return false;
  const std::vector<Holding> held = held_by_stayers(step).held;
  const auto refusing = std::ranges::find_if(
      held, [&](const Holding& each) { return each.version >= version && !each.refusal.empty(); });
  const std::string reason =
      refusing != held.end() ? refusing->refusal : "one of its shards cannot be rebuilt";
  if (answer(watermarks.held_back, step.leavers, reason)) {
    // The heirs may now drop their copies.
    Adoption& adoption = watermarks.adoption;
    adoption = {step.next_id(std::max(adoption.id, watermarks.loading.id), version)};
  }
  return true;
}

void release_leavers(RootStep& step) {
  Watermarks& watermarks = step.watermarks;
  if (step.leavers.empty() || !is_memory_free_of_leavers(step)) return;
  if (answer(watermarks.handed_over, step.leavers) && watermarks.committed.id) {
    step.log(watermarks.committed.version(), "handed_over",
             fmt::format("it has its copies or its parity on the {} nodes that stay",
                         nodes_that_stay(step).size()));
  }
  if (!disk_depends_on_leaver(step) || has_leavers_flush_failed(step))
    answer(watermarks.released, step.leavers);
}

}  // namespace tocsin::checkpoints
