#include "snapshot/files/undo/masked_changes.hpp"

#include <algorithm>

namespace tocsin::snapshot::files {
namespace {

using Step = History::Step;

// The file that the step's call renames, links, removes or gives attributes, as the call found it.
const Sighting* found_by(const Step& step) {
  if (const auto* renamed = std::get_if<Renamed>(&step.entry)) return &renamed->seen;
  if (const auto* removed = std::get_if<Removed>(&step.entry)) return &removed->seen;
  if (step.link_source) return &*step.link_source;
  const auto* attributes = std::get_if<OldAttributes>(&step.entry);
  return attributes != nullptr ? &attributes->seen : nullptr;
}

bool is_call_on(const Step& step, std::uint64_t inode) {
  const Sighting* found = found_by(step);
  return found != nullptr && found->inode == inode;
}

// The ctime that the call left that file with. A removal has a record only of its folder's time,
// which the kernel sets a moment earlier.
std::optional<std::int64_t> left_by(const Step& step, std::uint64_t inode) {
  if (step.made && step.made->inode == inode) return step.made->changed_ns;
  if (step.left && step.left->inode == inode) return step.left->changed_ns;
  constexpr std::int64_t moment_ns = 1'000'000'000;
  if (std::holds_alternative<Removed>(step.entry) && step.folders_left_ns)
    return *step.folders_left_ns + moment_ns;
  return std::nullopt;
}

// A write or a call in an ignored folder moves the ctime too, and `left_by` does not know it.
bool may_change_otherwise(const Step& step, std::uint64_t inode) {
  if (const auto* renamed = std::get_if<Renamed>(&step.entry)) return renamed->crosses_edge;
  if (const auto* burst = std::get_if<BurstStart>(&step.entry))
    return burst->inode == inode && step.may_have_written;
  if (!std::holds_alternative<Created>(step.entry) || is_call_on(step, inode)) return false;
  return step.made ? step.made->inode == inode : step.outcome == History::Outcome::unknown;
}

// For a file that has had several names. The job's calls on different names are in no order, so the
// newest ctime counts.
bool has_change_after_links(std::span<const History> histories, const std::string& path,
                            std::uint64_t inode) {
  bool has_had_links = false;
  std::int64_t known_ns = 0;
  const Status now = status_of(path).value_or(Status());
  for (const History& history : histories) {
    for (const Step& step : history.steps) {
      if (may_change_otherwise(step, inode)) return false;
      if (!is_call_on(step, inode) || step.outcome == History::Outcome::failed) continue;
      const std::optional<std::int64_t> left_ns = left_by(step, inode);
      if (!left_ns || found_by(step)->stamp != now.stamp) return false;
      known_ns = std::max(known_ns, *left_ns);
      has_had_links |=
          std::holds_alternative<Created>(step.entry) || found_by(step)->has_other_names;
    }
  }
  return has_had_links && now.id.inode == inode && now.changed_ns > known_ns;
}

// Whether the job may have given the file that ctime. A burst's end has the ctime that it left.
bool may_have_left(const Step& step, std::uint64_t inode, std::int64_t changed_ns) {
  if (const auto* burst = std::get_if<BurstStart>(&step.entry)) {
    return burst->inode == inode && step.may_have_written && burst->found.changed_ns < changed_ns &&
           (!step.burst_left || changed_ns <= step.burst_left->changed_ns);
  }
  if (!is_call_on(step, inode)) return may_change_otherwise(step, inode);
  return may_change_otherwise(step, inode) ||
         (found_by(step)->changed_ns < changed_ns &&
          changed_ns <= left_by(step, inode).value_or(INT64_MAX));
}

// For a file that the job has written. A write leaves the ctime equal to the time, whenever it
// reaches the server, and an edit that sets the time back does not.
bool has_change_between_bursts(const History& history, const image::FileEdition& noted,
                               const std::function<bool(std::int64_t)>& may_be_of_undo) {
  const auto is_others = [&](const InodeState& found) {
    const auto is_its = [&](const Step& step) {
      return may_have_left(step, noted.inode, found.changed_ns);
    };
    return found.inode == noted.inode &&
           found.changed_ns > std::max(noted.changed_ns, found.stamp.modified_ns) &&
           std::ranges::none_of(history.steps, is_its) && !may_be_of_undo(found.changed_ns);
  };
  const BurstStart* last = nullptr;
  for (const Step& step : history.steps) {
    const auto* burst = std::get_if<BurstStart>(&step.entry);
    if (burst == nullptr || burst->inode != noted.inode || !step.may_have_written) continue;
    if (is_others(burst->found)) return true;
    last = burst;
  }
  return last != nullptr && is_others(inode_state_of(status_of(last->path).value_or(Status())));
}

}  // namespace

bool has_call_on(const History& history, std::uint64_t inode) {
  return std::ranges::any_of(history.steps,
                             [&](const Step& step) { return is_call_on(step, inode); });
}

bool has_change_before_call(const History& history, const image::FileEdition& noted,
                            const std::function<bool(std::int64_t)>& may_be_of_undo) {
  std::vector<const Step*> calls;
  for (const Step& step : history.steps) {
    if (may_change_otherwise(step, noted.inode))
      return has_change_between_bursts(history, noted, may_be_of_undo);
    if (!is_call_on(step, noted.inode)) continue;
    if (found_by(step)->stamp != Stamp{noted.modified_ns, noted.size}) return false;
    calls.push_back(&step);
  }
  std::ranges::stable_sort(calls, {}, [](const Step* call) { return found_by(*call)->changed_ns; });
  std::int64_t known_ns = noted.changed_ns;
  for (const Step* call : calls) {
    const std::int64_t found_ns = found_by(*call)->changed_ns;
    if (found_ns > known_ns && !may_be_of_undo(found_ns)) return true;
    const std::optional<std::int64_t> left_ns = left_by(*call, noted.inode);
    if (!left_ns) return false;
    known_ns = std::max(known_ns, *left_ns);
  }
  return false;
}

bool has_change_after_calls(std::span<const History> histories, std::string path,
                            std::uint64_t inode) {
  std::optional<InodeState> left;
  for (const History& history : histories) {
    for (const Step& step : history.steps) {
      if (path_of(step.entry) != path || step.outcome == History::Outcome::failed) continue;
      if (const auto* renamed = std::get_if<Renamed>(&step.entry)) path = renamed->to;
      left = step.left && step.left->inode == inode ? step.left : std::nullopt;
    }
  }
  if (has_change_after_links(histories, path, inode)) return true;
  if (!left || left->links != 1) return false;  // A call on another name moves the ctime too.
  const Status now = status_of(path).value_or(Status());
  return now.id.inode == inode && now.links == 1 && now.stamp == left->stamp &&
         now.changed_ns > left->changed_ns;
}

}  // namespace tocsin::snapshot::files
