#include "snapshot/files/undo/others_times.hpp"

#include <fcntl.h>

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"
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
        old_(found_by(file.bursts.front()).stamp),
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
    Extents saved;
    for (const Step* step : file.steps) {
      const auto* old = std::get_if<OldBytes>(&step->entry);
      if (old == nullptr || completes_save_ != nullptr) continue;
      saved.add({old->offset, saturated_sum(old->offset, step->old_size)});
      if (saved.contains({0, old_.size})) completes_save_ = step;
    }
  }

  // `now` is the file's status, if it has a name.
  [[nodiscard]] std::optional<std::int64_t> find_others(const std::optional<Status>& now) const {
    std::optional<std::int64_t> time_ns;
    for (const Step* step : file_.steps) {
      if (step == completes_save_) return time_ns;  // No later edit is left in place.
      if (std::holds_alternative<BurstStart>(step->entry) && has_found_edit(step))
        time_ns = found_by(step).stamp.modified_ns;
    }
    return now && shows_edit(*now) ? now->stamp.modified_ns : time_ns;
  }

  // Whether an edit that the undo leaves in place may have left no time.
  [[nodiscard]] bool may_hide_edit(const Status& now) const {
    const auto is_of_other_node = [this](const Step* burst) {
      return history_.writer_of(*burst) != history_.writer_of(*file_.bursts.front());
    };
    return completes_save_ == nullptr && file_.is_written() &&
           (is_served_ || !authorship_.is_fully_recorded(file_, now) ||
            std::ranges::any_of(file_.bursts, is_of_other_node));
  }

  // Whether the undo will leave the file at `path` with other bytes than the job found. Empty if no
  // node has a checksum of those.
  [[nodiscard]] std::optional<bool> has_other_bytes(const std::string& path) const {
    // One node may have read the file while another wrote it, but not the first to finish.
    std::set<std::uint64_t> checksums;
    for (const Step* burst : file_.bursts) {
      if (burst->old_checksum && found_by(burst).stamp == old_)
        checksums.insert(*burst->old_checksum);
    }
    if (checksums.empty()) return std::nullopt;
    const Descriptor opened(
        open_undelegated(Place(path).c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
    if (!opened) return std::nullopt;
    Bytes bytes = read_at(opened.get(), 0, old_.size, path);
    bytes.resize(old_.size);
    for (const Step* step : file_.steps | std::views::reverse) {
      const auto* saved = std::get_if<OldBytes>(&step->entry);
      if (saved == nullptr || saved->offset >= old_.size) continue;
      const OldBytes old = read_old_bytes(history_, *step);
      std::ranges::copy(old.bytes | std::views::take(old_.size - old.offset), &bytes[old.offset]);
    }
    return !checksums.contains(checksum(bytes));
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
  Stamp old_;
  const Step* completes_save_ = nullptr;  // With this step, all old bytes have been saved.
  bool is_served_;
  std::set<std::int64_t> own_;
  std::int64_t last_change_ns_ = 0;
};

}  // namespace

std::vector<KeptFolder::Time> mark_others_times(const Journal& journal,
                                                const Authorship& authorship, History& history) {
  std::vector<KeptFolder::Time> in_doubt;
  for (const File& file : authorship.files()) {
    if (!file.is_old || file.is_untracked || file.bursts.empty()) continue;
    const Stamp old = found_by(file.bursts.front()).stamp;
    if (old.size == 0) continue;
    const std::string path = file.names.empty() ? "" : journal.reach(*file.names.begin());
    const std::optional<Status> now = path.empty() ? std::nullopt : reachable_status_of(path);
    const FileTimes times(history, authorship, file);
    std::optional<std::int64_t> time_ns = times.find_others(now);
    if (!time_ns && now && now->is_regular() && times.may_hide_edit(*now)) {
      // The job, or an interrupted undo, may have set the time of modification back.
      const std::int64_t later_ns = std::max(now->stamp.modified_ns, now->changed_ns);
      const std::optional<bool> is_edited = times.has_other_bytes(path);
      if (is_edited == true) time_ns = later_ns;
      if (!is_edited) in_doubt.push_back({path_of(file.steps.front()->entry), old, later_ns});
    }
    for (const Step* burst : file.bursts)
      history.steps[burst - history.steps.data()].others_time_ns = time_ns;
  }
  return in_doubt;
}

}  // namespace tocsin::snapshot::files
