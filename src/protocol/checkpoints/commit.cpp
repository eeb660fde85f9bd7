#include "protocol/checkpoints/commit.hpp"

#include "protocol/checkpoints/adoption.hpp"
#include "protocol/checkpoints/hand_over.hpp"
#include "protocol/checkpoints/memory_coordinator.hpp"

namespace tocsin::checkpoints {

void CommitProtocol::on_report(NodeId from, Report report) {
  merge(std::exchange(report.watermarks, {}));
  reports_[from] = std::move(report);
}

void CommitProtocol::ask_to_leave(const LeaveRequest& request) {
  leave_request_ = request;
  watermarks_.is_in_use = true;
}

CommitProtocol::Effects CommitProtocol::step(Instant now, Stamp time_of_day, Progress own) {
  Effects out;
  // The servers of a job that takes no checkpoints never connect.
  if (watermarks_ == Watermarks{} && own.held.empty() && reports_.empty()) return out;
  // Nodes that have no rank learn from this that their reports are needed.
  watermarks_.is_in_use = true;

  own.committed = watermarks_.committed.id;
  own.rollback = watermarks_.rollback.next;
  own.written = watermarks_.written;
  own.wave_size = leave_request_.wave_size;
  if (own.wave_size > 0) {
    own.leavers = {{self_, leave_request_.ticket}};
    own.bequests = leave_request_.bequests;
  }
  Progress progress = subtree(std::move(own));
  if (const auto parent = view_.parent(self_)) {
    Report report{view_.number(), watermarks_, std::move(progress)};
    if (report != last_report_) out.report.emplace(*parent, last_report_ = std::move(report));
  } else if (progress.node_count == view_.live().size()) {
    const Watermarks before = watermarks_;
    RootStep root{now, time_of_day, view_, progress, watermarks_};
    decide(root);
    // Every node reports its work each second, and each change to the watermarks goes to all nodes.
    if (now >= next_work_change_ && std::exchange(last_work_, progress.work) != progress.work) {
      ++watermarks_.work_changes;
      next_work_change_ = now + 500ms;
    }
    // A root without children gets no report to trigger the next step.
    if (watermarks_ != before) root.wake_at(now);
    out.events = std::move(root.events);
    out.step_again = root.step_again;
    out.work_of_job = progress.work;
  }

  if (view_.number() != last_sent_.first || watermarks_ != last_sent_.second) {
    last_sent_ = {view_.number(), watermarks_};
    out.send_watermarks_to = view_.children(self_);
  }
  return out;
}

Progress CommitProtocol::subtree(Progress own) const {
  for (const NodeId child : view_.children(self_)) {
    const auto found = reports_.find(child);
    if (found != reports_.end() && found->second.view == view_.number()) {
      own.add(found->second.progress);
    }
  }
  return own;
}

void CommitProtocol::decide(RootStep& step) {
  step.leavers = choose_leavers(step);
  step.placed_images = placed_images_;
  coordinate_memory(step);
  const auto grant = [](const Claim& requested, Claim& granted) {
    if (granted.epoch < requested.epoch) granted = requested;
  };
  grant(watermarks_.claim_requested, watermarks_.claim_granted);
  grant(watermarks_.world_requested, watermarks_.world_granted);
  if (!watermarks_.is_searching() && watermarks_.reload_begun < watermarks_.reload_requested) {
    watermarks_.reload_begun = watermarks_.reload_requested;
    watermarks_.search = {watermarks_.search.id + 1};
  }
  record_history(step);
  if (watermarks_.is_searching()) {
    searches_.step(step);
  } else if (!watermarks_.history.voids(watermarks_.committed.version())) {
    const DecisionId& layout = watermarks_.committed.id;
    if (!adopt_missing_shards(step, watermarks_.committed) && !hold_leavers_back(step)) {
      const DecisionId now{step.view.number(), layout.stamp, layout.version};
      watermarks_.without_heirs = std::max(watermarks_.without_heirs, now);
    }
  }
  flushes_.step(step);
  release_leavers(step);
}

}  // namespace tocsin::checkpoints
