#include "sim/scenarios/job_host.hpp"

#include <algorithm>

#include "base/overloaded.hpp"

namespace tocsin::sim {
namespace {

using protocol::Phase;
using protocol::StatusFlag;

// A stop outlasts its generation.
protocol::AnnouncementKey key_of(StatusFlag flag, Generation generation) {
  return {static_cast<std::uint8_t>(flag), flag == StatusFlag::stopped ? 0U : generation};
}

}  // namespace

JobHost::JobHost(Cluster& cluster, JobChecker& checker, NodeId self,
                 const protocol::Recovery::Policy& policy, Timing timing)
    : cluster_(cluster),
      checker_(checker),
      self_(self),
      protect_(policy.protect),
      timing_(timing),
      recovery_(*this, self, policy) {
  for (std::uint32_t view = 0; const protocol::ViewChange& change : cluster.views()) {
    recovery_.on_view({++view, change.evictions, change.admissions});
    for (const auto& eviction : change.evictions) evicted_.push_back(eviction.node);
  }
  submit([this] { recovery_.start(); });
}

void JobHost::submit(std::function<void()> action) {
  cluster_.machine(self_).submit([this, action = std::move(action)](protocol::Node& node, Instant) {
    node_ = &node;
    action();
    recovery_.advance();
    if (recovery_.is_orphaned()) cluster_.machine(self_).kill_agent();
  });
}

void JobHost::after(Duration limit, std::function<void()> action) {
  const auto unless_cut_short = [this, action = std::move(action), entered = phases_entered_] {
    if (entered == phases_entered_) action();
  };
  cluster_.scheduler().after(cluster_.random().up_to(limit),
                             [=, this] { submit(unless_cut_short); });
}

void JobHost::on_event(const protocol::Event& event) {
  const auto handle = Overloaded{
      [this](const protocol::Announced& update) {
        submit([this, key = update.announcement.key] { announced_.insert(key); });
      },
      [this](const protocol::ViewChanged& change) {
        submit([this, change] {
          recovery_.on_view(change);
          for (const auto& eviction : change.evictions) evicted_.push_back(eviction.node);
        });
      },
      [this](const protocol::Received& received) {
        if (const auto briefing = wire::decode<protocol::Recovery::Briefing>(received.payload))
          submit([this, briefing] { recovery_.on_briefing(*briefing); });
      },
      [this](const protocol::Decided& decided) {
        if (decided.key.group != agents_group) return;
        submit([this, decided] { recovery_.on_decided(decided.decision); });
      },
      [](const auto&) {},
  };
  std::visit(handle, event);
}

void JobHost::crash_rank() {
  submit([this] {
    if (has_processes_ && recovery_.phase() < Phase::kill) report_fault();
  });
}

void JobHost::stop() {
  checker_.on_stop();
  submit([this] { announce(StatusFlag::stopped); });
}

void JobHost::report_fault() { announce(protect_ ? StatusFlag::interrupted : StatusFlag::died); }

void JobHost::announce(StatusFlag flag) {
  announced_.insert(key_of(flag, generation()));
  node_->announce({.key = key_of(flag, generation())});
}

protocol::Recovery::HostState JobHost::state() {
  const protocol::Placement& placement = recovery_.plan().placement;
  if (std::ranges::any_of(evicted_, [&](NodeId host) { return placement.has_ranks(host); })) {
    announced_.insert(key_of(protect_ ? StatusFlag::interrupted : StatusFlag::died, generation()));
  }
  // A rank that still works runs into the death, and its fatal error handler aborts.
  if (is_working_ && announced_.contains(key_of(StatusFlag::died, generation()))) {
    announce(StatusFlag::aborted);
  }
  protocol::StatusFlags flags;
  using enum StatusFlag;
  for (const StatusFlag flag : {aborted, stopped, interrupted, died}) {
    flags.set(flag, announced_.contains(key_of(flag, generation())));
  }
  flags.set(succeeded, has_succeeded_);
  return {.flags = flags, .is_finalizing = !is_working_, .is_gone = !has_processes_};
}

void JobHost::agree(ProcessId voter, const AgreementKey& key, const std::vector<ProcessId>& voters,
                    const Vote& vote) {
  cluster_.checker().on_voted(voter, key, voters, vote);
  node_->agree(voter, key, voters, vote);
}

void JobHost::brief(NodeId newcomer, const protocol::Recovery::Briefing& briefing) {
  node_->send(newcomer, wire::encode(briefing));
}

void JobHost::enter(Phase phase) {
  checker_.on_enter(self_, recovery_);
  ++phases_entered_;
  if (phase == Phase::prepare) prepare();
  if (phase == Phase::end || (phase >= Phase::run && phase <= Phase::kill && !has_processes_))
    return;
  if (phase == Phase::run && protect_) {
    // Hosts learn of a commit at different times.
    after(timing_.run_max, [this] { frozen_.newest_version = recovery_.plan().version + 1; });
  }
  after(phase == Phase::run ? timing_.run_max : timing_.phase_max, [=, this] { finish(phase); });
}

void JobHost::prepare() {
  has_succeeded_ = false;
  has_processes_ = is_working_ = recovery_.plan().placement.has_ranks(self_);
  if (!has_processes_) return;
  checker_.on_started(self_, generation());
  if (!is_unfit_) return;

  const bool is_alone = recovery_.plan().hosts.size() == 1;
  if (frozen_.exclusion && !is_alone) cluster_.fail(self_, "it is excluded, and is given ranks");
  frozen_.exclusion = protocol::Exclusion{.host = self_, .sequence = 1};
  if (is_alone) checker_.on_stop();
  announce(is_alone ? StatusFlag::stopped : StatusFlag::interrupted);
}

void JobHost::finish(Phase phase) {
  if (phase == Phase::freeze) {
    checker_.on_frozen(self_, frozen_);
    return recovery_.on_frozen(generation(), frozen_);
  }
  checker_.on_done(self_, generation(), phase);
  if (phase < Phase::run) return recovery_.on_phase_done(generation(), phase);
  is_working_ = false;
  has_processes_ = phase == Phase::run;
  has_succeeded_ = phase == Phase::finalize;
}

}  // namespace tocsin::sim
