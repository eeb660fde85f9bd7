#include "snapshot/files/undo/others_times.hpp"

#include <algorithm>
#include <ranges>

#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {
namespace {

using File = Lineage::File;
using Step = History::Step;

const InodeState& found_by(const Step* burst) { return std::get<BurstStart>(burst->entry).found; }

// The states in which the job has met one old file, and which of their times are its own.
class FileTimes {
 public:
  FileTimes(const History& history, const Authorship& authorship, const File& file)
      : history_(history),
        authorship_(authorship),
        file_(file),
        is_served_(history.is_networked || std::ranges::any_of(file.bursts, &Step::is_cached)) {
    std::vector<InodeState> states;
    if (!is_served_) states = authorship.states_left_by_writes(file);
    states.push_back(found_by(file.bursts.front()));
    for (const Step* burst : file.bursts) {
      if (burst->burst_left) states.push_back(*burst->burst_left);
    }
    for (const InodeState& state : states) {
      own_.insert(state.stamp.modified_ns);
      last_change_ns_ = std::max(last_change_ns_, state.changed_ns);
    }
  }

  [[nodiscard]] std::optional<std::int64_t> find_others(const Journal& journal) const {
    const std::uint64_t old_size = found_by(file_.bursts.front()).stamp.size;
    std::optional<std::int64_t> time_ns;
    Extents saved;
    for (const Step* step : file_.steps) {
      if (const auto* old = std::get_if<OldBytes>(&step->entry)) {
        saved.add({old->offset, saturated_sum(old->offset, step->old_size)});
        if (saved.contains({0, old_size})) return time_ns;  // No later edit is left in place.
      } else if (std::holds_alternative<BurstStart>(step->entry) && has_found_edit(step)) {
        time_ns = found_by(step).stamp.modified_ns;
      }
    }
    const std::optional<Status> now =
        file_.names.empty() ? std::nullopt
                            : reachable_status_of(journal.reach(*file_.names.begin()));
    return now && shows_edit(*now) ? now->stamp.modified_ns : time_ns;
  }

 private:
  // A burst's end is recorded once the file server has all of its writes.
  [[nodiscard]] static bool has_known_end(const Step* burst) {
    return !burst->may_have_written || burst->burst_left;
  }

  // A node may find a file in the midst of another's burst, with a time that no record has.
  [[nodiscard]] bool has_found_edit(const Step* burst) const {
    const InodeState& found = found_by(burst);
    const auto may_have_left_it = [&](const Step* other) {
      if (other == burst || !other->may_have_written ||
          found_by(other).changed_ns > found.changed_ns)
        return false;
      return !other->burst_left || (found.changed_ns <= other->burst_left->changed_ns &&
                                    history_.writer_of(*other) != history_.writer_of(*burst));
    };
    return !own_.contains(found.stamp.modified_ns) &&
           found.changed_ns >= found_by(file_.bursts.front()).changed_ns &&
           std::ranges::none_of(file_.bursts, may_have_left_it);
  }

  // After a loss of power, the inode may be as any earlier write of the job's has left it.
  [[nodiscard]] bool shows_edit(const Status& now) const {
    return !own_.contains(now.stamp.modified_ns) && now.id.inode == file_.last.inode &&
           now.changed_ns >= last_change_ns_ && !is_being_restored(history_, now) &&
           (is_served_ ? std::ranges::all_of(file_.bursts, has_known_end)
                       : authorship_.is_fully_recorded(file_, now));
  }

  const History& history_;
  const Authorship& authorship_;
  const File& file_;
  bool is_served_;
  std::set<std::int64_t> own_;
  std::int64_t last_change_ns_ = 0;
};

}  // namespace

void mark_others_times(const Journal& journal, const Authorship& authorship, History& history) {
  for (const File& file : authorship.files()) {
    if (!file.is_old || file.is_untracked || file.bursts.empty() ||
        found_by(file.bursts.front()).stamp.size == 0)
      continue;
    const auto time_ns = FileTimes(history, authorship, file).find_others(journal);
    for (const Step* burst : file.bursts)
      history.steps[burst - history.steps.data()].others_time_ns = time_ns;
  }
}

}  // namespace tocsin::snapshot::files
