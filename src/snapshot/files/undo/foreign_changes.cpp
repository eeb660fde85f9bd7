#include "snapshot/files/undo/foreign_changes.hpp"

#include <algorithm>
#include <ranges>
#include <span>

#include "snapshot/files/journal/file_checksum.hpp"
#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {
namespace {

using File = Lineage::File;
using Outcome = History::Outcome;
using Step = History::Step;

// How much later than the last sign of its writer a change may be timed. A file server times a
// write when it leaves the client's cache, which Linux allows half a minute.
constexpr Duration burst_slack = 2 * MarkWriter::lease;
constexpr Duration undo_slack = 5s;
constexpr Duration networked_slack = 60s;
constexpr Duration mapping_slack = 60s;

const BurstStart& burst_of(const Step& step) { return std::get<BurstStart>(step.entry); }

bool is_within(std::int64_t time_ns, std::int64_t sign_ns, Duration slack) {
  return time_ns <= sign_ns ||
         static_cast<std::uint64_t>(time_ns) - sign_ns <=
             static_cast<std::uint64_t>(std::chrono::nanoseconds(slack).count());
}

class Audit {
 public:
  Audit(const Journal& journal, const History& history, const Lineage& lineage)
      : journal_(journal),
        history_(history),
        lineage_(lineage),
        is_continued_(!history.interruptions.empty()) {
    for (const std::string& folder : journal.versions(0)) {
      newest_version_ = std::max(newest_version_, version_of(folder));
      if (!Journal::files_in(folder, "undone.").empty())
        newest_undone_ = std::max(newest_undone_, version_of(folder));
    }
  }

  // The undo that was interrupted has made this check, and has left the files in between states.
  [[nodiscard]] std::optional<std::string> in_the_past() const {
    if (is_continued_) return std::nullopt;
    if (lineage_.surprise()) return lineage_.surprise();
    for (const File& file : lineage_.files()) {
      if (file.is_untracked || file.bursts.empty()) continue;
      if (const Step* step = find_unexplained(file)) return burst_of(*step).path;
      if (has_seen_foreign_write(file)) return burst_of(*file.bursts.back()).path;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool is_as_left(const std::string& path, const Lineage::Name& name,
                                std::map<FileId, Stamp>& stamps) const {
    std::optional<Status> status;
    try {
      status = Place(journal_.reach(path)).status();
    } catch (const LookupError& error) {
      if (error.number() == EACCES) return true;  // The job has closed a folder on the way.
      throw;
    }
    // The undo then leaves this name alone, and takes the spare copy if it has to.
    if (!name.is_touched && !(status && name.file->is_written())) return true;
    if (status && status->is_regular()) stamps[status->id] = status->stamp;
    if (name.is_sure && !is_continued_) {
      if (!status) return !name.is_needed;
      return name.file != nullptr && is_same(*name.file, *status) && is_own(*name.file, *status) &&
             !has_hidden_edit(*name.file, *status, path) &&
             !has_other_bytes(*name.file, *status, path);
    }
    // The name may lead to what it did before the last call, or to a file that an undo has made.
    if (!status || !status->is_regular() || status->stamp.size == 0) return true;
    const auto fits = [&](const File* file) {
      return file != nullptr &&
             (file->last.mode == 0 || (file->last.type() == S_IFREG && is_own(*file, *status) &&
                                       (is_continued_ || !has_hidden_edit(*file, *status, path))));
    };
    return fits(name.file) || fits(lineage_.file_with(status->id.inode)) ||
           is_being_restored(*status) ||
           (is_continued_ && std::ranges::any_of(lineage_.files(), [&](const File& file) {
              return !file.bursts.empty() && file.last.stamp == status->stamp;
            }));
  }

 private:
  static std::uint64_t version_of(const std::string& folder) {
    return std::strtoull(folder.c_str() + folder.rfind('/') + 1, nullptr, 10);
  }

  // An undo to a later version may have made the file anew, and inode numbers need last neither
  // from one job to the next nor from one client of a file server to another.
  [[nodiscard]] bool is_same(const File& file, const Status& status) const {
    const Sighting now = sighting_of(status);
    if (now.type() != file.last.type()) return false;
    const bool has_known_owner = now.owner == file.last.owner || now.owner == history_.user ||
                                 (file.has_new_attributes && history_.user == 0);
    // An overlay's folders have no lasting numbers, and only a mode could be undone on the wrong
    // one.
    if (status.is_folder() && !file.has_new_attributes) return has_known_owner;
    return has_known_owner &&
           (now.inode == file.last.inode || file.is_untracked || history_.is_networked ||
            file.is_of_earlier_job || version_of(file.folder_of_logs) < newest_version_);
  }

  // A time as a copy of the job's files has it.
  [[nodiscard]] std::int64_t as_kept(std::int64_t time_ns) const {
    return history_.has_whole_seconds ? time_ns - time_ns % 1'000'000'000 : time_ns;
  }

  [[nodiscard]] bool has_kept(const Status& status, Stamp left) const {
    return status.stamp == left || status.stamp == Stamp{as_kept(left.modified_ns), left.size};
  }

  // For a burst that has a mark and no end, and so may have gone on a little.
  [[nodiscard]] bool is_copy_of_unended(const Status& status, const Step& step) const {
    const std::int64_t time_ns = status.stamp.modified_ns;
    return history_.is_copy && status.born_ns > time_ns &&
           time_ns >= as_kept(step.mark->so_far.after.modified_ns) &&
           is_within(time_ns, step.marked_ns, step.mark->is_mapped ? mapping_slack : burst_slack);
  }

  // Whether its contents are the job's work.
  [[nodiscard]] bool is_own(const File& file, const Status& status) const {
    if (!status.is_regular() || file.is_untracked || is_being_restored(status)) return true;
    const bool has_same_inode = status.id.inode == file.last.inode;
    if (file.bursts.empty()) return has_same_inode || has_kept(status, file.last.stamp);
    if (!is_continued_ && status.stamp.size > size_max(file)) return false;
    // The job saves bytes before it cuts them off.
    const std::uint64_t first_size = burst_of(*file.bursts.front()).before.size;
    if (file.is_old && status.stamp.size < std::min(first_size, file.first_saved)) return false;
    return std::ranges::any_of(file.bursts | std::views::reverse, [&](const Step* step) {
      const BurstEnd* end = end_of(*step);
      if (end == nullptr && !has_same_inode && !history_.is_networked && !is_continued_) {
        return step->mark &&
               (has_kept(status, step->mark->so_far.after) || is_copy_of_unended(status, *step));
      }
      if (end == nullptr) return may_have_left(*step, status.stamp);
      const std::int64_t time_ns = status.stamp.modified_ns;
      return has_kept(status, end->after) || (is_continued_ && end->times.contains(time_ns)) ||
             (has_same_inode && history_.is_of_earlier_job(*step) && time_ns <= end->times.last_ns);
    });
  }

  // An edit after which the size and the time were put back, once the job had written to the file.
  [[nodiscard]] bool has_hidden_edit(const File& file, const Status& status,
                                     const std::string& path) const {
    if (file.is_untracked || history_.is_networked) return false;
    std::optional<InodeState> latest;
    std::optional<std::uint64_t> checksum;  // After the last write.
    bool is_written = false;
    for (const Step* step : file.steps) {
      // An undo to a later version has moved the ctime too.
      if (version_of(parent_of(history_.logs[step->log])) < newest_undone_) continue;
      // These come within a burst, or before the call that makes the file has returned.
      if (std::holds_alternative<OldBytes>(step->entry) ||
          (std::holds_alternative<Created>(step->entry) && step == file.steps.front())) {
        continue;
      }
      const auto* burst = std::get_if<BurstStart>(&step->entry);
      if (burst != nullptr && is_written && burst->found.hides_change_since(*latest) &&
          !(checksum && burst->checksum == checksum)) {
        return true;
      }
      const BurstEnd* end = burst != nullptr ? end_of(*step) : nullptr;
      const std::optional<InodeState>& left = end != nullptr ? end->left : step->left;
      // The job may have used another name that is not rolled back.
      if (!left || left->links > 1) return false;
      if (!latest || left->changed_ns >= latest->changed_ns) latest = left;
      if (end == nullptr || !end->has_written) continue;
      is_written = true;
      checksum = end->checksum;
    }
    const InodeState now = inode_state_of(status);
    // A copy may have got the number of the inode that it was made from.
    const bool is_copy = is_written && history_.is_copy && status.born_ns > latest->changed_ns;
    return is_written && !is_copy && now.hides_change_since(*latest) &&
           !(checksum &&
             checksum_of_file(Place(journal_.reach(path)).handle().get(), now) == checksum);
  }

  // The same, where a link or a new mode accounts for the ctime. Only a checksum of what the job's
  // last write has left tells then. An earlier job may have lost power, and those bytes with it.
  [[nodiscard]] bool has_other_bytes(const File& file, const Status& status,
                                     const std::string& path) const {
    if (file.is_untracked || history_.is_networked) return false;
    std::vector<const BurstEnd*> writes;
    for (const Step* step : file.bursts) {
      const BurstEnd* end = end_of(*step);
      if (end == nullptr || !end->left || history_.is_of_earlier_job(*step)) return false;
      if (end->has_written) writes.push_back(end);
    }
    if (writes.empty()) return false;
    const auto time_of = [](const BurstEnd* end) { return end->left->changed_ns; };
    const BurstEnd* last = std::ranges::max(writes, {}, time_of);
    // Several nodes may have written in one tick of the clock.
    const auto is_rival = [&](const BurstEnd* end) {
      return time_of(end) == time_of(last) && end->checksum != last->checksum;
    };
    const InodeState now = inode_state_of(status);
    const auto explains_it = [&](const Step* step) { return step->left == now; };
    if (!last->checksum || now.inode != last->left->inode || now.stamp != last->left->stamp ||
        now.changed_ns <= time_of(last) || std::ranges::any_of(writes, is_rival) ||
        std::ranges::any_of(file.steps, explains_it)) {
      return false;
    }
    const auto checksum = checksum_of_file(Place(journal_.reach(path)).handle().get(), now);
    return checksum && checksum != last->checksum;
  }

  // Nodes on one host see each other's writes.
  [[nodiscard]] bool has_seen_foreign_write(const File& file) const {
    const auto so_far = [](const Step& step) {
      return step.outcome == Outcome::succeeded ? &step.end
             : step.mark                        ? &step.mark->so_far
                                                : nullptr;
    };
    const auto is_foreign = [&](const Step* mapped) {
      const auto may_be_it = [&](const Step* other) {
        return history_.writer_of(*other) != history_.writer_of(*mapped) &&
               (so_far(*other) == nullptr || so_far(*other)->has_written);
      };
      const BurstEnd* end = so_far(*mapped);
      return end != nullptr && end->has_seen_write && std::ranges::none_of(file.bursts, may_be_it);
    };
    // The job's writes have no record if they are to a file with no name, or by an ignored one.
    return !file.names.empty() && !file.last.has_other_names &&
           std::ranges::any_of(file.bursts, is_foreign);
  }

  [[nodiscard]] bool is_being_restored(const Status& status) const {
    return std::ranges::any_of(history_.interruptions, [&](const History::Interruption& undo) {
      return undo.restoring.contains(status.id.inode) &&
             is_within(status.stamp.modified_ns, undo.ended_ns,
                       history_.is_networked ? networked_slack : undo_slack);
    });
  }

  // A change that the job has since written over, or after.
  [[nodiscard]] const Step* find_unexplained(const File& file) const {
    const std::vector<const Step*>& bursts = file.bursts;
    const std::uint64_t limit = size_max(file);
    const std::string writer = history_.writer_of(*bursts.front());
    const bool has_one_writer = std::ranges::all_of(
        bursts, [&](const Step* step) { return history_.writer_of(*step) == writer; });
    for (std::size_t index = 0; index < bursts.size(); ++index) {
      const Step& step = *bursts[index];
      const Stamp found = burst_of(step).before;
      const std::uint64_t left = step.end.after.size;
      const bool is_resized = left > limit || (has_one_writer && left != step.end.own_size);
      // Writes to a file that has lost its last name are not recorded.
      if (found.size > limit || (is_resized && !file.names.empty())) return &step;
      // Nodes that read the same time had all seen the file before any of them changed it.
      if (step.time == bursts.front()->time || (found.size == 0 && !file.is_old)) continue;
      std::size_t count = index + 1;
      while (count < bursts.size() && bursts[count]->time == step.time) ++count;
      const auto explains_it = [&](const Step* other) { return explains(*other, step); };
      if (std::ranges::none_of(std::span(bursts).first(count) | std::views::reverse, explains_it)) {
        return &step;
      }
    }
    return nullptr;
  }

  // Whether `other` accounts for the stamp with which `step` found the file.
  [[nodiscard]] bool explains(const Step& other, const Step& step) const {
    if (&other == &step) return false;
    const Stamp found = burst_of(step).before;
    const BurstEnd* end = end_of(other);
    if (end == nullptr) return may_have_left(other, found);
    if (found == end->after) return true;
    if (other.log == step.log) return false;
    return end->times.contains(found.modified_ns) ||
           (!end->is_exact && other.end_time >= step.time) ||
           (history_.is_of_earlier_job(other) && !history_.is_of_earlier_job(step) &&
            found.modified_ns <= end->times.last_ns);
  }

  // Whether the mark is certainly the last that the node wrote.
  [[nodiscard]] bool has_last_mark(const Step& step) const {
    return step.mark && !step.mark->is_networked &&
           (step.mark->is_last || !history_.is_of_earlier_job(step));
  }

  // For a burst that has a mark. One that is not the last may be older than the end of that write.
  [[nodiscard]] bool was_writing(const Step& step) const {
    return step.mark->may_change || (step.mark->omits_write && has_last_mark(step));
  }

  // Null if it is not known exactly how the burst has left the file.
  [[nodiscard]] const BurstEnd* end_of(const Step& step) const {
    if (step.outcome == Outcome::succeeded) return &step.end;
    return has_last_mark(step) && !was_writing(step) ? &step.mark->so_far : nullptr;
  }

  // For a burst with no known end. Its growth is counted in `size_max`.
  [[nodiscard]] bool may_have_left(const Step& step, Stamp stamp) const {
    const std::optional<Mark>& mark = step.mark;
    if (!mark || mark->so_far.times.contains(stamp.modified_ns)) return true;
    if (mark->is_mapped && history_.is_of_earlier_job(step)) {
      return is_within(stamp.modified_ns, step.marked_ns,
                       mapping_slack + (mark->is_networked ? networked_slack : 0s));
    }
    return was_writing(step) || is_within(stamp.modified_ns, step.marked_ns,
                                          mark->is_networked ? networked_slack : burst_slack);
  }

  [[nodiscard]] std::uint64_t size_max(const File& file) const {
    Growth growth{.end = burst_of(*file.bursts.front()).before.size};
    for (const Step* step : file.bursts) {
      if (step->outcome == Outcome::succeeded) {
        growth.add(step->end.growth);
      } else if (step->mark) {
        growth.add(has_last_mark(*step) ? step->mark->so_far.growth : step->mark->granted);
      } else {
        return UINT64_MAX;
      }
    }
    return saturated_sum(growth.end, growth.appended);
  }

  const Journal& journal_;
  const History& history_;
  const Lineage& lineage_;
  bool is_continued_;
  std::uint64_t newest_version_ = 0;
  std::uint64_t newest_undone_ = 0;  // The newest version that an undo has gone back to.
};

}  // namespace

std::optional<std::string> find_foreign_change(const Journal& journal, const History& history,
                                               const Lineage& lineage,
                                               std::map<FileId, Stamp>& stamps) {
  const Audit audit(journal, history, lineage);
  if (auto path = audit.in_the_past()) return path;
  for (const auto& [path, name] : lineage.names()) {
    if (audit.is_as_left(path, name, stamps)) continue;
    // The user knows a removed file by its old name.
    const bool is_kept = is_at_or_under(path, journal.folder()) && name.file != nullptr;
    return is_kept && !name.file->bursts.empty() ? burst_of(*name.file->bursts.front()).path : path;
  }
  return std::nullopt;
}

bool is_changed_by_job(const History& history, const std::string& path) {
  const std::optional<Status> status = status_of(path);
  return std::ranges::any_of(history.steps, [&](const Step& step) {
    const auto* burst = std::get_if<BurstStart>(&step.entry);
    if (burst != nullptr && status && burst->inode == status->id.inode) return true;
    const auto* renamed = std::get_if<Renamed>(&step.entry);
    // What a call changes has a record of its own, and an open with O_CREAT may change nothing.
    if (renamed == nullptr)
      return path_of(step.entry) == path && !std::holds_alternative<Locked>(step.entry) &&
             !std::holds_alternative<CallStart>(step.entry) &&
             !std::holds_alternative<OldOrder>(step.entry);
    return is_at_or_under(path, renamed->path) || is_at_or_under(path, renamed->to);
  });
}

}  // namespace tocsin::snapshot::files
