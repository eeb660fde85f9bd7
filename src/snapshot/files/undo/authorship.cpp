#include "snapshot/files/undo/authorship.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"
#include "snapshot/files/journal/pieces.hpp"
#include "snapshot/files/undo/write_index.hpp"

namespace tocsin::snapshot::files {
namespace {

using File = Lineage::File;
using Outcome = History::Outcome;
using Step = History::Step;

const BurstStart& burst_of(const Step* step) { return std::get<BurstStart>(step->entry); }

bool has_one_writer(const History& history, const File& file) {
  return std::ranges::all_of(file.bursts, [&](const Step* step) {
    return history.writer_of(*step) == history.writer_of(*file.bursts.front());
  });
}

// Then the file's times are exact, and all of its writers have one clock.
bool is_local(const File& file) { return std::ranges::none_of(file.bursts, &Step::is_cached); }

// What an undo does to one file.
class Restoration {
 public:
  Restoration(const History& history, const File& file, bool loses_all) : history_(history) {
    if (loses_all || !file.is_old) {
      size_ = 0;
      at_risk_.add({0, UINT64_MAX});
      return;
    }
    if (!file.bursts.empty()) size_ = burst_of(file.bursts.front()).before.size;
    for (const Step* step : file.steps) {  // Oldest first, so the first record of a byte counts.
      const auto* old = std::get_if<OldBytes>(&step->entry);
      if (old == nullptr) continue;
      const std::uint64_t end = std::min(saturated_sum(old->offset, step->old_size), size_);
      for (const Extent part : at_risk_.add({old->offset, end})) {
        parts_[part.end] = {part, step};
        if (!step->was_hole) rewritten_.add(part);
      }
    }
    for (const Step* step : file.bursts) at_risk_.add({burst_of(step).before.size, UINT64_MAX});
  }

  [[nodiscard]] const Extents& at_risk() const { return at_risk_; }
  // Where old bytes come back. Only there can anything be lost with a zero.
  [[nodiscard]] const Extents& rewritten() const { return rewritten_; }

  // Whether anything is lost with the byte `value` at `offset`. Offsets should ascend.
  [[nodiscard]] bool loses(std::uint64_t offset, std::byte value) {
    if (offset >= size_) return value != std::byte{};
    if (offset < loaded_part_.begin || offset >= loaded_part_.end) {
      const auto part = parts_.upper_bound(offset);
      if (part == parts_.end() || part->second.first.begin > offset)
        return at_risk_.contains({offset, offset + 1});
      const Step* step = part->second.second;
      if (std::exchange(loaded_step_, step) != step) loaded_ = read_old_bytes(history_, *step);
      loaded_part_ = part->second.first;
    }
    return value != loaded_.bytes[offset - loaded_.offset];
  }

 private:
  const History& history_;
  std::uint64_t size_ = UINT64_MAX;  // That the file is left with.
  Extents at_risk_;
  Extents rewritten_;
  // The OldBytes step that each range is restored from, by the range's end.
  std::map<std::uint64_t, std::pair<Extent, const Step*>> parts_;
  const Step* loaded_step_ = nullptr;
  Extent loaded_part_;
  OldBytes loaded_;
};

// For a file that somebody else has changed, and so may have given back an earlier value.
MatchedBlock by_newest_writes(MatchedBlock block, Extent range = {0, UINT64_MAX}) {
  block.superseded &= block.mask_for(range);
  block.contested |= block.proven & block.superseded;
  block.proven &= ~block.superseded;
  return block;
}

// Adds each run of unproven bytes in `block`, from its first byte that would be lost to its last.
void judge(const MatchedBlock& block, Restoration& restoration, Authorship::Verdict& verdict) {
  for (const auto [begin, end] : block.runs(false)) {
    if (restoration.rewritten().first_from(begin).begin >= end &&
        is_all_zeros(block.bytes.subspan(begin - block.offset, end - begin)))
      continue;
    Extent lost;
    for (std::uint64_t offset = begin; offset < end; ++offset) {
      if (!restoration.loses(offset, block.bytes[offset - block.offset])) continue;
      lost = {lost.end == 0 ? offset : lost.begin, offset + 1};
      verdict.is_foreign = verdict.is_foreign || !block.contested[offset - block.offset];
    }
    verdict.unproven.add(lost);
  }
}

// An OldBytes step that may hold something other than what the file had at the checkpoint.
struct LaterSave {
  const Step* step = nullptr;
  bool precedes_own_writes = false;  // Its log has no earlier write of those bytes.
};

std::vector<LaterSave> find_later_saves(const File& file) {
  std::vector<LaterSave> later;
  Extents changed;
  changed.add({file.is_old ? burst_of(file.bursts.front()).before.size : 0, UINT64_MAX});
  std::map<std::size_t, Extents> changed_by_log;
  for (const Step* step : file.bursts) {
    if (!changed_by_log.contains(step->log))
      changed_by_log[step->log].add({burst_of(step).before.size, UINT64_MAX});
  }
  for (const Step* step : file.steps) {
    const auto* old = std::get_if<OldBytes>(&step->entry);
    if (old == nullptr) continue;
    const Extent range{old->offset, saturated_sum(old->offset, step->old_size)};
    const bool is_first_of_log = size_of(changed_by_log[step->log].add(range)) == step->old_size;
    if (size_of(changed.add(range)) < step->old_size) later.push_back({step, is_first_of_log});
  }
  return later;
}

Extents common_to(const Extents& first, const Extents& second) {
  Extents common;
  for (const Extent run : first.runs()) {
    for (const Extent part : second.within(run)) common.add(part);
  }
  return common;
}

// Whether a file in the state `found` has been changed after the last write of all those bursts. A
// node may also find a file in the midst of another's write, with a stamp that neither has left,
// but then the other's burst leaves a later ctime.
bool is_later_than_all(std::ranges::range auto&& bursts, const InodeState& found) {
  return std::ranges::all_of(bursts, [&](const Step* step) {
    const std::optional<InodeState>& left = step->burst_left;
    return !step->may_have_written || (left && left->stamp != found.stamp &&
                                       std::tie(left->changed_ns, left->stamp.modified_ns) <
                                           std::tie(found.changed_ns, found.stamp.modified_ns));
  });
}

// The same for the state in which the burst that has made `save` found the file.
bool follows_foreign_change(const File& file, const Step& save) {
  const auto is_earlier = [&](const Step* step) {
    return step->log == save.log ? step->offset < save.offset : step->time <= save.time;
  };
  auto earlier = file.bursts | std::views::reverse | std::views::filter(is_earlier);
  const auto own = std::ranges::find(earlier, save.log, &Step::log);
  if (own == earlier.end()) return false;
  const InodeState& found = burst_of(*own).found;
  if (found.stamp == burst_of(file.bursts.front()).before) return false;
  return is_later_than_all(
      earlier | std::views::filter([&](const Step* step) { return step != *own; }), found);
}

// A block counts as whole if the record reaches the file's end. Only the first save of a large
// file's bytes can end elsewhere in a block, and then at a multiple of 512.
Extent whole_blocks_in(const Step& save) {
  const std::uint64_t begin = std::get<OldBytes>(save.entry).offset;
  const std::uint64_t end = begin + save.old_size;
  const std::uint64_t size = save.seen.stamp.size;
  const bool is_at_end = end >= size || size <= small_file_size_max || end % 512 != 0;
  return {(begin + piece_size_max - 1) / piece_size_max * piece_size_max,
          is_at_end ? end : end - end % piece_size_max};
}

}  // namespace

Authorship::Authorship(const History& history, const Lineage& lineage)
    : history_(history), lineage_(lineage) {
  for (std::size_t log = 0; log < history.logs.size(); ++log) {
    for (auto& [file, writes] : read_write_log(history.logs[log]))
      by_inode_.emplace(file.inode, Logged{log, file.born_ns, std::move(writes)});
  }
  for (const File& file : lineage.files()) {
    for (const Step* step : file.steps) by_step_[step] = &file;
  }
}

const File* Authorship::file_of(const Step& step) const {
  const auto found = by_step_.find(&step);
  return found != by_step_.end() ? found->second : nullptr;
}

// By inode, since the job may have reached the file by a path that the lineage takes for another's.
std::vector<const Authorship::Logged*> Authorship::logged_for(const File& file) const {
  std::set<FileKey> keys;
  for (const Step* step : file.bursts) keys.insert({burst_of(step).inode, burst_of(step).born_ns});
  std::set<const Logged*> found;
  for (const FileKey key : keys) {
    for (auto [each, end] = by_inode_.equal_range(key.inode); each != end; ++each) {
      const std::int64_t born_ns = each->second.born_ns;
      if (born_ns == key.born_ns || born_ns == 0 || key.born_ns == 0) found.insert(&each->second);
    }
  }
  return {found.begin(), found.end()};
}

std::vector<const Written*> Authorship::writes_to(const File& file) const {
  std::vector<const Written*> writes;
  for (const Logged* logged : logged_for(file)) {
    for (const Written& write : logged->writes.writes) writes.push_back(&write);
  }
  return writes;
}

bool Authorship::is_between_writes(const Step& step) const {
  if (step.is_cached || history_.is_networked) return false;
  const auto [first, last] = by_inode_.equal_range(step.seen.inode);
  return std::any_of(first, last, [&](const auto& each) {
    const Logged& logged = each.second;
    return logged.log == step.log && logged.born_ns == step.seen.born_ns && logged.writes.is_exact;
  });
}

bool is_being_restored(const History& history, const Status& status) {
  return std::ranges::any_of(history.interruptions, [&](const History::Interruption& undo) {
    return undo.restoring.contains(status.id.inode);
  });
}

bool Authorship::is_fully_recorded(const File& file, const Status& status) const {
  if (file.is_untracked || file.bursts.empty() || is_being_restored(history_, status)) return false;
  std::map<std::size_t, bool> is_final_by_log;
  for (const Logged* logged : logged_for(file)) {
    if (!logged->writes.is_exact) return false;
    is_final_by_log[logged->log] = logged->writes.is_final;
  }
  std::set<std::string> caching_writers;
  for (const Step* step : file.bursts) {
    if (!step->may_have_written) continue;
    const auto log = is_final_by_log.find(step->log);
    if (log == is_final_by_log.end()) return false;
    // Any part of what a lost node had cached may have reached the file server.
    if (step->outcome != Outcome::succeeded && (!log->second || step->is_cached)) return false;
    if (step->is_cached) caching_writers.insert(history_.writer_of(*step));
  }
  // A client may write back a whole page, with its stale copy of another node's bytes.
  return caching_writers.size() <= 1;
}

std::vector<InodeState> Authorship::states_left_by_writes(const File& file) const {
  std::vector<InodeState> states;
  for (const Logged* logged : logged_for(file))
    std::ranges::copy(logged->writes.left, std::back_inserter(states));
  return states;
}

std::vector<InodeState> Authorship::states_left_by_job(const File& file) const {
  std::vector<InodeState> states = states_left_by_writes(file);
  states.push_back(burst_of(file.bursts.front()).found);
  for (const Step* step : file.steps) {
    if (step->left && !history_.is_networked) states.push_back(*step->left);
  }
  return states;
}

// A thread may change a buffer while another writes it. The hashes are then wrong, but the inode
// shows that only the job has touched the file.
bool Authorship::may_be_foreign(const File& file, const Status& status) const {
  if (!is_fully_recorded(file, status)) return false;
  // Nodes that take turns do not look at the inode before each write.
  if (!has_one_writer(history_, file)) return true;
  std::set<std::pair<Stamp, std::int64_t>> own;
  const auto key_of = [](const InodeState& state) {
    return std::pair(state.stamp, state.changed_ns);
  };
  for (const InodeState& left : states_left_by_job(file)) own.insert(key_of(left));
  return !own.contains(key_of(inode_state_of(status))) ||
         std::ranges::any_of(file.bursts, [&](const Step* step) {
           return !own.contains(key_of(burst_of(step).found));
         });
}

bool Authorship::was_resized_by_others(const File& file,
                                       const std::optional<Status>& status) const {
  if (file.is_untracked || file.bursts.empty()) return false;
  // The job saves old bytes before it cuts them off.
  const std::uint64_t least =
      file.is_old ? std::min(burst_of(file.bursts.front()).before.size, file.first_saved) : 0;
  if (status) return status->stamp.size < least && !is_being_restored(history_, *status);

  const bool is_private =
      has_one_writer(history_, file) && std::ranges::none_of(file.bursts, [](const Step* step) {
        return step->is_cached || burst_of(step).has_other_names;
      });
  const Step* previous = nullptr;
  return std::ranges::any_of(file.bursts, [&](const Step* step) {
    const std::uint64_t found = burst_of(step).before.size;
    const Step* last = std::exchange(previous, step);
    // The job may have consumed those bytes since, as it would a message in a mailbox.
    const bool has_grown = is_private && last != nullptr && last->outcome == Outcome::succeeded &&
                           found > last->size_left;
    return found < least || has_grown;
  });
}

bool Authorship::follows_foreign_write(const Step& save, const File& file) const {
  return save.follows_others_write &&
         std::ranges::all_of(logged_for(file), [&](const Logged* logged) {
           return logged->writes.writes.empty() ||
                  Journal::writer_of(history_.logs[logged->log]) == history_.writer_of(save);
         });
}

void Authorship::find_overwritten(const File& file, const std::function<Descriptor()>& open,
                                  const std::function<void(int, const Extents&)>& keep) const {
  if (file.is_untracked || file.bursts.empty()) return;
  const std::vector<LaterSave> saves = find_later_saves(file);
  if (saves.empty()) return;
  // A lone writer of a local file saves bytes again only after somebody else's change.
  const bool is_alone = has_one_writer(history_, file);
  const bool is_shown_by_time = is_alone && !file.bursts.front()->is_cached;
  bool is_exact = true;
  bool is_folded = false;
  // The node that brings a file in, as from an ignored folder, begins by hashing all that it holds.
  const Step& first = *file.steps.front();
  const bool is_brought_in = !file.is_old && first.made && first.made->stamp.size > 0;
  std::int64_t arrival_ns = INT64_MIN;
  WriteIndex index;
  for (const Logged* logged : logged_for(file)) {
    if (is_brought_in && logged->log == first.log && !logged->writes.writes.empty())
      arrival_ns = logged->writes.writes.front().time_ns;
    is_exact = is_exact && logged->writes.is_exact;
    is_folded = is_folded || logged->writes.lacks_overwritten;
    index.add(logged->log, logged->writes.writes);
  }
  std::set<Stamp> own_stamps;
  for (const InodeState& left : states_left_by_job(file)) own_stamps.insert(left.stamp);
  Restoration restoration(history_, file, false);
  std::set<std::pair<std::uint64_t, std::uint64_t>> edits;  // Their offsets and checksums.
  for (const auto& [step, precedes_own_writes] : saves | std::views::reverse) {
    const bool was_changed = is_shown_by_time ? !own_stamps.contains(step->seen.stamp)
                                              : follows_foreign_change(file, *step);
    // What the saving node has overwritten is always judged. For the rest of the record the hashes
    // have to be complete, and no other node may have been writing it while it was saved.
    const bool may_be_torn =
        !is_alone && !was_changed && step->seen.stamp.size > small_file_size_max;
    const bool judges_all =
        !may_be_torn && (follows_foreign_write(*step, file) ||
                         (is_exact && (!is_folded || is_shown_by_time || was_changed)));
    Extent blocks = whole_blocks_in(*step);
    const Extents& overwritten = index.written_by(step->log);
    if (blocks.begin >= blocks.end || (!judges_all && overwritten.within(blocks).empty())) continue;
    const OldBytes old = read_old_bytes(history_, *step);
    // Each node that maps the file has saved the edit, whether or not the job overwrote it later.
    if (step->follows_others_write) {
      const Descriptor present = open();
      if (!edits.emplace(old.offset, checksum(old.bytes)).second ||
          (present && read_at(present.get(), old.offset, old.bytes.size(), old.path) == old.bytes))
        continue;
    }
    const Descriptor copy(
        checked(::memfd_create("overwritten", MFD_CLOEXEC), "examine " + old.path));
    write_at(copy.get(), old.offset, old.bytes, old.path);
    // The job may have read an edit, and written the same bytes back.
    const auto may_precede = [&, save = step,
                              is_first = precedes_own_writes](const IndexedWrite& each) {
      if (each.log == save->log && is_first && each.write->time_ns != arrival_ns) return false;
      return each.write->time_ns <= save->saved_ns ||
             (each.log != save->log && !is_alone && !was_changed);
    };
    // One node's writes land in order, unless they are under way at once.
    const Extent next = is_alone ? index.first_after(blocks, step->saved_ns) : Extent();
    const auto find_unproven = [&](const std::vector<const Written*>& writes) {
      Verdict verdict;
      PieceMatcher matcher(copy.get(), writes);
      matcher.match(blocks, [&](const MatchedBlock& block) {
        judge(was_changed ? by_newest_writes(block) : by_newest_writes(block, next), restoration,
              verdict);
      });
      if (!is_exact) matcher.find_moved(verdict.unproven);
      return verdict.unproven;
    };
    std::vector<const Written*> writes = index.around(blocks, step->saved_ns, may_precede);
    // The record may end only where the file did when this node first wrote it.
    if (may_be_torn && precedes_own_writes) blocks.end -= blocks.end % piece_size_max;
    Extents unproven = find_unproven(writes);
    const bool is_searched = unproven.empty() || index.widen(writes, blocks, may_precede);
    if (!unproven.empty() && is_searched) unproven = find_unproven(writes);
    // A later write may match by chance, as zeros do, and what it displaces then spoils older ones.
    const auto is_later = [save = step](const Written* each) {
      return each->time_ns > save->saved_ns;
    };
    if (!unproven.empty() && std::erase_if(writes, is_later) > 0)
      unproven = common_to(unproven, find_unproven(writes));
    if (!judges_all || !is_searched) unproven = common_to(unproven, overwritten);
    if (!unproven.empty()) keep(copy.get(), unproven);
  }
}

Authorship::Verdict Authorship::examine(const File& file, int opened, bool loses_all) const {
  Restoration restoration(history_, file, loses_all);
  Verdict verdict{.at_risk = restoration.at_risk()};
  PieceMatcher matcher(opened, writes_to(file));
  const Status status = cached_status_of(opened).value_or(Status());
  const bool is_recorded = is_fully_recorded(file, status);
  // On a file server the job's next write hides an edit's time. One node's writes land in order.
  const bool was_changed =
      is_local(file) ? is_recorded && std::ranges::count(states_left_by_job(file), status.stamp,
                                                         &InodeState::stamp) == 0
                     : (is_recorded && has_one_writer(history_, file)) ||
                           (!is_being_restored(history_, status) &&
                            is_later_than_all(file.bursts, inode_state_of(status)));
  const auto judge_block = [&](const MatchedBlock& block) {
    judge(was_changed ? by_newest_writes(block) : block, restoration, verdict);
  };
  for (const Extent range : verdict.at_risk.runs()) {
    if (range.begin <= INT64_MAX / 2) matcher.match(range, judge_block, restoration.rewritten());
  }
  verdict.at_risk.remove({status.stamp.size, UINT64_MAX});
  if (verdict.unproven.empty() || is_recorded) return verdict;
  verdict.is_foreign = false;
  matcher.find_moved(verdict.unproven);
  return verdict;
}

}  // namespace tocsin::snapshot::files
