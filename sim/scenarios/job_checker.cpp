#include "sim/scenarios/job_checker.hpp"

#include <algorithm>

#include "sim/describe.hpp"

namespace tocsin::sim {

using protocol::Phase;
using protocol::Placement;

void JobChecker::on_enter(NodeId host, const protocol::Recovery& recovery) {
  const Phase phase = recovery.phase();
  if (phase == Phase::prepare) return check_plan(host, recovery.plan());
  if (phase == Phase::end) return check_end(host, recovery);
  if (phase > Phase::finalize) return;
  const Run& run = runs_.at(recovery.plan().generation);
  if (phase == Phase::finalize) return check_finalize(host, run);
  if (policy_.protect) check_barrier(host, run, static_cast<Phase>(static_cast<int>(phase) - 1));
}

void JobChecker::on_done(NodeId host, Generation generation, Phase phase) {
  runs_.at(generation).done.emplace(phase, host);
  if (phase >= Phase::finalize) processes_.erase(host);
}

void JobChecker::check_plan(NodeId host, const protocol::Plan& plan) {
  const auto [run, is_new] = runs_.try_emplace(plan.generation, Run{plan});
  protocol::Plan expected = run->second.plan;
  // A restart runs at once, which clears this list before any newcomer is told of the plan.
  if (!policy_.protect && index_of(host) >= policy_.shape.host_count) expected.lost = plan.lost;
  if (expected != plan) cluster_.fail(host, "another host has had another plan");
  if (!is_new) return;
  if (result_) cluster_.fail(host, "it begins a generation after the job's end");
  check_no_process_is_left(host);

  for (const NodeId other : cluster_.all_nodes()) {
    if (is_fenced(other)) continue;
    const bool is_founder = index_of(other) < policy_.shape.host_count;
    const bool had_vote =
        is_founder ||
        (run != runs_.begin() && std::ranges::count(std::prev(run)->second.plan.hosts, other) > 0);
    if (!had_vote) {
      if (std::ranges::count(plan.hosts, other) > 0) run->second.hosts.push_back(other);
      continue;
    }
    run->second.hosts.push_back(other);
    const auto frozen = frozen_.find(other);
    if (frozen == frozen_.end()) {
      if (plan.generation == 0 && !policy_.protect) continue;
      cluster_.fail(host, "its plan has not waited for " + describe(other) + " to freeze");
    }
    if (frozen->second.newest_version > plan.version) {
      cluster_.fail(host, "it goes back past a version committed on " + describe(other));
    }
  }
  frozen_.clear();

  const auto same_ranks = [](const Placement::Block& one, const Placement::Block& other) {
    return one.node == other.node && one.first_rank == other.first_rank && one.count == other.count;
  };
  const Placement initial(policy_.shape);
  if (policy_.protect &&
      !std::ranges::equal(plan.placement.blocks(), initial.blocks(), same_ranks)) {
    cluster_.fail(host, "its plan breaks up a logical node");
  }
}

// Not even an eviction excuses a host here, since its share of the work would stay undone.
void JobChecker::check_barrier(NodeId host, const Run& run, Phase before) const {
  for (const NodeId other : run.hosts) {
    if (run.done.contains({before, other})) continue;
    cluster_.fail(host, "it begins a phase before " + describe(other) + " has ended the last");
  }
}

void JobChecker::check_finalize(NodeId host, const Run& run) const {
  for (const Placement::Block& block : run.plan.placement.blocks()) {
    const bool is_ready =
        run.done.contains({Phase::run, block.host}) || run.done.contains({Phase::kill, block.host});
    if (is_ready || is_fenced(block.host)) continue;
    cluster_.fail(host, "MPI_Finalize returns while ranks work on " + describe(block.host));
  }
}

void JobChecker::check_end(NodeId host, const protocol::Recovery& recovery) {
  const std::pair result(recovery.plan().generation, recovery.agreed_flags());
  if (result_ && result_ != result) cluster_.fail(host, "another host has had another result");
  if (std::exchange(result_, result)) return;
  check_no_process_is_left(host);

  const protocol::StatusFlags flags = result.second;
  if (flags.crashed() || flags.cut_short()) {
    if (may_fail_ || !recovery.has_generations_left()) return;
    cluster_.fail(host, "it ends a job that could go on");
  }
  for (const Placement::Block& block : recovery.plan().placement.blocks()) {
    if (runs_.at(result.first).done.contains({Phase::finalize, block.host})) continue;
    cluster_.fail(host, "it reports success, but not so the ranks of " + describe(block.host));
  }
}

void JobChecker::check_no_process_is_left(NodeId host) const {
  for (const auto& [other, generation] : processes_) {
    if (!is_fenced(other)) cluster_.fail(host, "old processes still exist on " + describe(other));
  }
}

}  // namespace tocsin::sim
