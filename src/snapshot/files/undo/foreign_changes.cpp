#include "snapshot/files/undo/foreign_changes.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {
namespace {

using Outcome = History::Outcome;
using Step = History::Step;

const BurstStart& burst_of(const Step& step) { return std::get<BurstStart>(step.entry); }

bool is_below_any(std::string path, const std::set<std::string>& folders) {
  while (path.size() > 1 && path.starts_with('/')) {
    path = parent_of(path);
    if (folders.contains(path)) return true;
  }
  return false;
}

std::optional<Status> reachable_status_of(const std::string& path) {
  try {
    return Place(path).status();
  } catch (const LookupError& error) {
    if (error.number() != EACCES) throw;
    return std::nullopt;
  }
}

class Audit {
 public:
  Audit(const History& history, std::string_view this_job)
      : history_(history), this_job_(this_job) {
    for (const Step& step : history.steps) add(step);
  }

  // A change that shows only in the size, of a file that one node alone writes.
  [[nodiscard]] std::optional<std::string> during_bursts() const {
    for (const std::vector<const Step*>& bursts : bursts_ | std::views::values) {
      const std::string writer = history_.writer_of(*bursts.front());
      const auto is_its = [&](const Step* step) { return history_.writer_of(*step) == writer; };
      const auto resized = std::ranges::find_if(
          bursts, [](const Step* step) { return step->end.after.size != step->end.own_size; });
      if (resized != bursts.end() && std::ranges::all_of(bursts, is_its)) {
        return burst_of(**resized).path;
      }
    }
    return std::nullopt;
  }

  // A change that the job has since written over, or after.
  [[nodiscard]] std::optional<std::string> between_bursts() const {
    for (const std::vector<const Step*>& bursts : bursts_ | std::views::values) {
      std::set<std::string> paths;
      for (const Step* step : bursts) {
        const BurstStart& burst = burst_of(*step);
        // A file under a new name, or an empty one, may have the inode of one that was removed.
        if (paths.insert(burst.path).second || burst.before.size == 0) continue;
        const auto explains_it = [&](const Step* other) { return explains(*other, *step); };
        if (std::ranges::none_of(bursts, explains_it)) return burst.path;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<std::string> since_last_burst() const {
    for (const std::string& path : paths_) {
      if (unsure_.contains(path) || is_below_any(path, renamed_)) continue;
      const std::optional<Status> status = reachable_status_of(path);
      const bool may_be_gone = named_.contains(path) || path.find("/kept.") != std::string::npos;
      if (status ? status->is_regular() && !is_left_by_job(*status) : !may_be_gone) {
        return path;
      }
    }
    return std::nullopt;
  }

 private:
  void add(const Step& step) {
    const std::string path = path_of(step.entry);
    if (const auto* burst = std::get_if<BurstStart>(&step.entry)) {
      bursts_[burst->inode].push_back(&step);
      paths_.insert(path);
      if (step.outcome == Outcome::succeeded) left_by_job_.insert(step.end.after);
      return;
    }
    const auto* renamed = std::get_if<Renamed>(&step.entry);
    const bool names = renamed != nullptr || std::holds_alternative<Created>(step.entry) ||
                       std::holds_alternative<Removed>(step.entry);
    if (!names || step.outcome == Outcome::failed) return;
    for (const std::string& name : {path, renamed != nullptr ? renamed->to : path}) {
      paths_.insert(name);
      named_.insert(name);
      if (renamed != nullptr) renamed_.insert(name);
      if (step.outcome == Outcome::unknown) unsure_.insert(name);
    }
  }

  // Whether `other` accounts for the stamp with which `step` found the file.
  [[nodiscard]] static bool explains(const Step& other, const Step& step) {
    if (&other == &step || other.time > step.time) return false;
    const Stamp found = burst_of(step).before;
    if (other.outcome == Outcome::unknown || found == other.end.after) return true;
    if (other.log == step.log) return false;
    return other.end.times.contains(found.modified_ns) ||
           (!other.end.is_exact && other.end_time >= step.time);
  }

  [[nodiscard]] bool is_left_by_job(const Status& status) const {
    if (left_by_job_.contains(status.stamp)) return true;
    const auto found = bursts_.find(status.id.inode);
    return found != bursts_.end() && std::ranges::any_of(found->second, [&](const Step* step) {
             return step->outcome == Outcome::unknown ||
                    (status.stamp.modified_ns <= step->end.after.modified_ns &&
                     !history_.writer_of(*step).starts_with(this_job_));
           });
  }

  const History& history_;
  std::string_view this_job_;
  std::map<std::uint64_t, std::vector<const Step*>> bursts_;  // By inode, oldest first.
  std::set<Stamp> left_by_job_;
  std::set<std::string> paths_;    // All that an undo would change.
  std::set<std::string> named_;    // Those that the job has created, removed or renamed.
  std::set<std::string> renamed_;  // What was recorded below these is no longer there.
  std::set<std::string> unsure_;   // Those of calls that were not seen to return.
};

}  // namespace

std::optional<std::string> find_foreign_change(const History& history, std::string_view this_job) {
  const Audit audit(history, this_job);
  if (auto path = audit.during_bursts()) return path;
  if (auto path = audit.between_bursts()) return path;
  return audit.since_last_burst();
}

bool is_changed_by_job(const History& history, const std::string& path) {
  const std::optional<Status> status = status_of(path);
  return std::ranges::any_of(history.steps, [&](const Step& step) {
    const auto* burst = std::get_if<BurstStart>(&step.entry);
    if (burst != nullptr && status && burst->inode == status->id.inode) return true;
    const auto* renamed = std::get_if<Renamed>(&step.entry);
    if (renamed == nullptr)
      return path_of(step.entry) == path && !std::holds_alternative<Locked>(step.entry);
    return is_at_or_under(path, renamed->path) || is_at_or_under(path, renamed->to);
  });
}

}  // namespace tocsin::snapshot::files
