#include "store/commit.hpp"

#include <algorithm>

namespace tocsin::store {
namespace {

// Versions are skipped so that the disk is mostly idle, however slow it is.
constexpr int rest_per_drain_time = 20;
constexpr Duration rest_max = 60s;

}  // namespace

Event checkpoint_event(const Version& version, std::string state, std::string cause) {
  return {.kind = "checkpoint",
          .cause = std::move(cause),
          .details = {{"version", version.label},
                      {"state", std::move(state)},
                      {"ranks", std::int64_t{version.part_count}}}};
}

void Progress::add(const Progress& other) {
  for (const CopyCount& count : other.held) {
    const auto mine = std::ranges::find(held, count.version, &CopyCount::version);
    if (mine == held.end()) {
      held.push_back(count);
    } else {
      mine->copies += count.copies;
    }
  }
  committed = std::min(committed, other.committed);
  stage = drain == other.drain ? std::min(stage, other.stage) : DrainStage::begun;
  copies_written += other.copies_written;
}

void Commit::on_report(NodeId from, Report report) {
  merge(report.marks);
  reports_[from] = std::move(report);
}

Commit::Effects Commit::step(Instant now, Stamp time_of_day, Progress own) {
  Effects out;
  // The keepers of a job that takes no checkpoints never connect.
  if (marks_ == Marks{} && own.held.empty() && reports_.empty()) return out;

  own.committed = marks_.committed;
  const Progress progress = subtree(std::move(own));
  if (const auto parent = view_.parent(self_)) {
    Report report{.view = view_.number(), .marks = marks_, .progress = progress};
    if (report != last_report_) out.report.emplace(*parent, last_report_ = std::move(report));
  } else {
    const Marks before = marks_;
    decide_memory(progress, out);
    continue_drain(now, progress, out);
    begin_drain(now, time_of_day, progress, out);
    if (marks_ != before) out.step_again = now;  // A root without children hears from nobody.
  }

  if (std::pair told(view_.number(), marks_); told != last_told_) {
    last_told_ = std::move(told);
    out.tell_marks = view_.children(self_);
  }
  return out;
}

Progress Commit::subtree(Progress own) const {
  for (const NodeId child : view_.children(self_)) {
    const auto found = reports_.find(child);
    const bool current = found != reports_.end() && found->second.view == view_.number();
    own.add(current ? found->second.progress : Progress{});
  }
  return own;
}

bool Commit::fully_copied(const Version& version, const Progress& job) const {
  return std::ranges::count(job.held, CopyCount{version, version.part_count * view_.copies()}) > 0;
}

void Commit::decide_memory(const Progress& job, Effects& out) {
  if (job.committed > marks_.in_memory) {
    marks_.in_memory = job.committed;
    out.events.push_back(
        checkpoint_event(job.committed, "in_memory", "every part is on all of its nodes"));
  }
  for (const CopyCount& count : job.held) {
    if (count.version <= marks_.committed || !fully_copied(count.version, job)) continue;
    marks_.committed = count.version;
    fully_copied_view_ = view_.number();
  }
  if (fully_copied_view_ != view_.number() && fully_copied(marks_.committed, job)) {
    fully_copied_view_ = view_.number();
    out.events.push_back(checkpoint_event(marks_.committed, "copied_afresh",
                                          "the copies lost with a node have been made again"));
  }
}

void Commit::continue_drain(Instant now, const Progress& job, Effects& out) {
  if (!drain_began_) return;
  const auto [drain, view] = marks_.draining;
  if (view != view_.number()) return drain_began_.reset();

  if (job.drain == drain && job.stage == DrainStage::recorded) {
    marks_.on_disk = drain;
    out.events.push_back(
        checkpoint_event(drain.version, "on_disk", "every node has synced its copies"));
  } else if (job.drain == drain && job.stage == DrainStage::written) {
    if (job.copies_written == drain.version.part_count * view_.copies()) {
      marks_.written = drain;
    } else {
      merge({.undrained = {drain, "a copy in memory was found damaged"}});
    }
  }
  if (marks_.undrained.drain == drain) {
    out.events.push_back(checkpoint_event(drain.version, "failed", marks_.undrained.reason));
  } else if (marks_.on_disk != drain) {
    return;
  }
  rest_until_ = now + std::min(rest_max, (now - *drain_began_) * rest_per_drain_time);
  drain_began_.reset();
}

void Commit::begin_drain(Instant now, Stamp time_of_day, const Progress& job, Effects& out) {
  const Version version = marks_.committed;
  const bool tried = version <= std::max(marks_.on_disk, marks_.undrained.drain).version;
  if (drain_began_ || tried || marks_.folder.empty()) return;
  if (!fully_copied(version, job)) {
    // The copies that went with a node cannot be made again, and a rank is waiting for the disk.
    if (marks_.uncopied.drain.version == version && marks_.hurried >= version) {
      merge({.undrained = marks_.uncopied});
    }
    return;
  }
  if (now < rest_until_ && marks_.hurried < version) {
    out.step_again = rest_until_;
    return;
  }
  marks_.draining = {{version, std::max(time_of_day, marks_.draining.drain.begun + 1)},
                     view_.number()};
  drain_began_ = now;
}

}  // namespace tocsin::store
