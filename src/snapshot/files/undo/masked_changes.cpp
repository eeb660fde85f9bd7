#include "snapshot/files/undo/masked_changes.hpp"

#include <algorithm>

namespace tocsin::snapshot::files {
namespace {

using Step = History::Step;

// Null unless the step is a rename, or sets attributes.
const Sighting* found_by(const Step& step) {
  if (const auto* renamed = std::get_if<Renamed>(&step.entry)) return &renamed->seen;
  const auto* attributes = std::get_if<OldAttributes>(&step.entry);
  return attributes != nullptr ? &attributes->seen : nullptr;
}

// A write, a link, a removal or a call in an ignored folder moves the ctime too, and has no record
// of the new one.
bool may_change_otherwise(const Step& step, std::uint64_t inode) {
  if (const auto* renamed = std::get_if<Renamed>(&step.entry)) return renamed->crosses_edge;
  if (const auto* burst = std::get_if<BurstStart>(&step.entry))
    return burst->inode == inode && step.may_have_written;
  if (const auto* removed = std::get_if<Removed>(&step.entry)) return removed->seen.inode == inode;
  if (!std::holds_alternative<Created>(step.entry)) return false;
  return step.made ? step.made->inode == inode : step.outcome == History::Outcome::unknown;
}

}  // namespace

bool has_change_before_call(const History& history, const image::FileEdition& noted,
                            const std::function<bool(std::int64_t)>& may_be_of_undo) {
  std::vector<const Step*> calls;
  for (const Step& step : history.steps) {
    if (may_change_otherwise(step, noted.inode)) return false;
    const Sighting* found = found_by(step);
    if (found == nullptr || found->inode != noted.inode) continue;
    if (found->has_other_names || found->stamp != Stamp{noted.modified_ns, noted.size})
      return false;
    calls.push_back(&step);
  }
  std::ranges::stable_sort(calls, {}, [](const Step* call) { return found_by(*call)->changed_ns; });
  std::int64_t known_ns = noted.changed_ns;
  for (const Step* call : calls) {
    const std::int64_t found_ns = found_by(*call)->changed_ns;
    if (found_ns > known_ns && !may_be_of_undo(found_ns)) return true;
    if (!call->left || call->left->inode != noted.inode) return false;
    known_ns = std::max(known_ns, call->left->changed_ns);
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
  if (!left || left->links != 1) return false;  // A call on another name moves the ctime too.
  const Status now = status_of(path).value_or(Status());
  return now.id.inode == inode && now.links == 1 && now.stamp == left->stamp &&
         now.changed_ns > left->changed_ns;
}

}  // namespace tocsin::snapshot::files
