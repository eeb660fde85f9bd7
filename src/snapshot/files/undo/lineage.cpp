#include "snapshot/files/undo/lineage.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/overloaded.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {
namespace {

using Outcome = History::Outcome;
using Step = History::Step;

bool is_kept_link(std::string_view path, std::uint64_t inode) {
  return path.ends_with("/kept." + std::to_string(inode));
}

void drop_name(Lineage::File* file, const std::string& path) {
  if (file == nullptr) return;
  file->names.erase(path);
  file->former_names.insert(path);
}

using CallId = std::pair<std::size_t, std::uint64_t>;  // Its log, and its number there.

bool is_at_or_under_any(std::string path, const std::set<std::string>& folders) {
  for (; path.size() > 1 && path.starts_with('/'); path = parent_of(path)) {
    if (folders.contains(path)) return true;
  }
  return false;
}

// For a call that seems not to have happened, since the name that it takes away is not vacant. The
// call may have happened all the same, and somebody else have used that name since.
void check_still_there(const History& history, const Step& step) {
  const auto* renamed = std::get_if<Renamed>(&step.entry);
  if (renamed != nullptr && renamed->ends_exchange) return;
  const Sighting& seen = renamed != nullptr ? renamed->seen : std::get<Removed>(step.entry).seen;
  const std::string path = path_of(step.entry);
  const std::optional<Status> status = reachable_status_of(path);
  if (!status) return;
  // The audit judges a file that has contents, and an interrupted undo may have begun to make one.
  const bool is_left_to_audit = status->is_folder() || !history.interruptions.empty() ||
                                (status->is_regular() && status->stamp.size > 0);
  const bool is_another =
      status->id.inode != seen.inode && ((renamed != nullptr && is_at_new_name(*renamed)) ||
                                         (!is_left_to_audit && status->stamp != seen.stamp));
  if (is_another || sighting_of(*status).type() != seen.type())
    throw_changed_by_others(path, "It is not the file that the job was about to rename or remove");
}

// A call with no end may not have run. A loss of power may have taken back the last turn of each
// node, and so may an interrupted undo. For each such call, this tells whether it seems to have
// happened: the name that it takes away is vacant, or a later call has used that name.
std::map<CallId, bool> find_unsure_calls(const History& history, const IsIgnored& is_ignored) {
  std::map<CallId, bool> calls;
  // By log and share, since an interrupted share has a last turn of its own.
  std::map<std::pair<std::size_t, std::size_t>, std::uint64_t> last_turns;
  std::set<std::string> used_later;
  for (const Step& step : history.steps | std::views::reverse) {
    if (step.call == 0) continue;
    const std::uint64_t turn = turn_of(step.call);
    const bool is_last = last_turns.try_emplace({step.log, step.share}, turn).first->second == turn;
    if (step.outcome == Outcome::failed) continue;
    const std::string path = path_of(step.entry);
    const auto* renamed = std::get_if<Renamed>(&step.entry);
    const bool takes = renamed != nullptr || std::holds_alternative<Removed>(step.entry);
    const bool may_be_taken_back =
        !history.interruptions.empty() || history.is_of_earlier_job(step);
    if ((step.outcome == Outcome::unknown || (is_last && may_be_taken_back)) &&
        !calls.contains({step.log, step.call})) {
      calls[{step.log, step.call}] =
          !takes || is_at_or_under_any(path, used_later) ||
          (renamed != nullptr && renamed->ends_exchange
               ? is_at_new_name(*renamed) || used_later.contains(renamed->to)
               : !reachable_status_of(path));
      if (!calls[{step.log, step.call}] && !is_ignored(path)) check_still_there(history, step);
    }
    if (takes || std::holds_alternative<Created>(step.entry)) used_later.insert(path);
    if (renamed != nullptr) used_later.insert(renamed->to);
  }
  return calls;
}

}  // namespace

Lineage::Lineage(History& history, IsIgnored is_ignored)
    : is_ignored_(std::move(is_ignored)),
      is_networked_(history.is_networked),
      is_continued_(!history.interruptions.empty()),
      can_change_owners_(history.user == 0) {
  const std::map<CallId, bool> unsure_calls = find_unsure_calls(history, is_ignored_);
  for (Step& step : history.steps) {
    if (step.outcome == Outcome::failed) continue;
    std::string folder = parent_of(history.logs[step.log]);
    if (folder != folder_of_logs_) made_names_.clear();
    folder_of_logs_ = std::move(folder);
    is_of_earlier_job_ = history.is_of_earlier_job(step);
    step_ = &step;
    if (leave_out(step)) continue;
    step.leaves_ignored =
        std::holds_alternative<Renamed>(step.entry) && is_ignored_(path_of(step.entry));
    const auto unsure = unsure_calls.find({step.log, step.call});
    is_sure_ = unsure == unsure_calls.end();
    is_sure_ || unsure->second ? replay(step) : doubt(step);
  }
  // Each node makes a spare copy of its own, but all of a file's names must come back as one file.
  std::map<const File*, std::string> first_spares;
  for (const auto& [step, file] : removals_) {
    step->removes_written = file->is_written();
    step->removes_new = !file->is_old;
    std::optional<std::string>& spare = std::get<Removed>(step->entry).spare;
    if (spare) spare = first_spares.try_emplace(file, *spare).first->second;
  }
}

bool Lineage::File::is_written() const {
  return std::ranges::any_of(bursts, &Step::may_have_written);
}

// For a call that seems not to have happened. An interrupted undo may have reversed only a part.
void Lineage::doubt(const Step& step) {
  if (const auto* removed = std::get_if<Removed>(&step.entry)) {
    give(removed->path, {&meet(removed->path, removed->seen), false});
  } else if (const auto* renamed = std::get_if<Renamed>(&step.entry)) {
    for (const std::string& path : {renamed->path, renamed->to}) {
      if (const auto name = names_.find(path); name != names_.end()) name->second.is_sure = false;
      // In the midst of an exchange, the folder may be at either name or at neither.
      if (is_continued_) take_below(path);
    }
  }
}

// A job may resume with more paths ignored than the one that made the records.
bool Lineage::leave_out(Step& step) {
  const std::string path = path_of(step.entry);
  const auto* renamed = std::get_if<Renamed>(&step.entry);
  if (renamed == nullptr
          ? !is_ignored_(path)
          : renamed->crosses_edge || !(is_ignored_(path) || is_ignored_(renamed->to))) {
    return false;
  }
  if (renamed != nullptr && is_ignored_(path) != is_ignored_(renamed->to)) {
    is_sure_ = false;
    const bool is_new = !is_ignored_(path) && !meet(path, renamed->seen).is_old;
    const std::map<std::string, Name> moved = take(path);
    if (!is_new || std::ranges::any_of(moved | std::views::values, &Name::is_needed)) {
      throw Error(
          fmt::format("the job has renamed {} to {}, and only one of them can go back\n"
                      "  Name both with --protect-ignore.",
                      path, renamed->to));
    }
  }
  step.outcome = Outcome::failed;
  return true;
}

void Lineage::replay(Step& step) {
  const auto follow_or_drop = [&](std::string& path, const Sighting& seen) {
    File* file = follow(path, seen);
    if (file == nullptr) step.outcome = Outcome::failed;
    return file;
  };
  std::visit(Overloaded{
                 [&](BurstStart& burst) {
                   File* file = follow_or_drop(burst.path, burst.seen());
                   if (file == nullptr) return;
                   file->bursts.push_back(&step);
                   Name& name = names_.at(burst.path);
                   name.is_needed = name.is_needed || file->is_old;
                 },
                 [&](OldBytes& old) {
                   File* file = follow_or_drop(old.path, step.seen);
                   if (file != nullptr) file->first_saved = std::min(file->first_saved, old.offset);
                   step.may_have_new_owner =
                       file != nullptr && file->has_new_attributes && can_change_owners_;
                 },
                 [&](OldAttributes& old) {
                   File* file = follow_or_drop(old.path, old.seen);
                   if (file != nullptr) file->has_new_attributes = true;
                 },
                 [&](const Created& created) { on_created(created.path, step.made); },
                 [&](const Removed& removed) { on_removed(step, removed); },
                 [&](const Renamed& renamed) { on_renamed(renamed); },
                 [](const auto&) {},
             },
             step.entry);
}

void Lineage::on_created(const std::string& path, const std::optional<Sighting>& made) {
  const Name before = take(path)[""];
  if (before.is_needed && before.is_sure) on_surprise(path);
  File* known = made && made->has_other_names ? find_by_inode(*made) : nullptr;
  File& file = known != nullptr ? *known : files_.emplace_back();
  if (known == nullptr) file.is_old = made && made->has_other_names;
  if (made) note(file, *made);
  give(path, {.file = &file, .is_sure = is_sure_ && made, .is_made = true});
}

void Lineage::on_removed(Step& step, const Removed& removed) {
  File& file = meet(removed.path, removed.seen);
  const bool was_made = take(removed.path)[""].is_made;
  if (!removed.kept && !removed.spare) return;
  step.spares_twin =
      removed.spare || (was_made && !is_kept_link(*removed.kept, removed.seen.inode));
  if (step.spares_twin) removals_.emplace_back(&step, &file);
  if (!removed.kept) return;
  const auto known = names_.find(*removed.kept);
  if (step.spares_twin && known != names_.end() && known->second.file == &file) return;
  give(*removed.kept,
       {.file = &file, .is_needed = !step.spares_twin, .is_touched = !step.spares_twin});
}

void Lineage::on_renamed(const Renamed& renamed) {
  const bool is_folder = S_ISDIR(renamed.seen.mode);
  File& file = meet(renamed.path, renamed.seen);
  std::map<std::string, Name> moved = take(renamed.path);
  // An NFS 3 client may have missed another's rename to that name, and so have kept nothing.
  const Name replaced = take(renamed.to)[""];
  const Step* last = replaced.is_needed && replaced.is_sure ? replaced.file->steps.back() : step_;
  if (is_networked_ && last->log != step_->log && std::holds_alternative<Renamed>(last->entry))
    on_surprise(renamed.to);
  moved[""].is_needed = file.is_old;
  for (auto& [rest, name] : moved) {
    name.is_sure = name.is_sure && is_sure_;
    if (!is_ignored_(renamed.to)) {
      give(renamed.to + rest, name);
    } else if (name.file != nullptr) {
      name.file->is_untracked = true;
      give(renamed.to + rest, {name.file, false});
    }
  }
  if (is_ignored_(renamed.path)) names_.erase(renamed.path);
  if (is_folder) made_names_[renamed.path] = renamed.to;
}

Lineage::File* Lineage::follow(std::string& path, const Sighting& seen) {
  std::size_t moves_left = made_names_.size();
  for (std::string folder = parent_of(path);
       folder.starts_with('/') && folder != "/" && moves_left > 0;) {
    if (const auto moved = made_names_.find(folder); moved != made_names_.end()) {
      folder = path.replace(0, folder.size(), moved->second);
      --moves_left;
    }
    folder = parent_of(folder);
  }
  const File* known = find_by_inode(seen);
  if (known != nullptr && known->folder_of_logs == folder_of_logs_ &&
      known->former_names.contains(path)) {
    if (known->names.empty()) return nullptr;
    path = *known->names.begin();
  }
  return &meet(path, seen);
}

// A name keeps its file though the inode differs. The stamps tell whether that was an undo's doing.
Lineage::File& Lineage::meet(const std::string& path, const Sighting& seen) {
  const auto name = names_.find(path);
  File* known = find_by_inode(seen);
  const bool is_known_name = name != names_.end();
  File* file = is_known_name ? name->second.file : nullptr;
  const bool is_sure = is_known_name && name->second.is_sure;
  if (is_sure && file == nullptr && (!S_ISREG(seen.mode) || seen.stamp.size > 0)) on_surprise(path);

  if (file == nullptr || (!is_sure && known != nullptr && !known->names.empty())) {
    const bool is_alias = known != nullptr && !is_networked_ && !known->names.empty() &&
                          known->folder_of_logs == folder_of_logs_;
    const bool is_linked = seen.has_other_names || is_kept_link(path, seen.inode) ||
                           (known != nullptr && known->last.has_other_names);
    const bool is_same = known != nullptr && known->last.type() == seen.type() &&
                         (is_alias || is_linked || (is_known_name && !is_sure));
    file = is_same ? known : &files_.emplace_back();
    give(path, {file});
  }
  names_.at(path).is_touched = true;
  note(*file, seen);
  return *file;
}

// A call gets its time before it runs. So a file's creation may be recorded before another node's
// removal of the file whose inode it then takes, and the last record need not be the holder's.
Lineage::File* Lineage::find_by_inode(const Sighting& seen) const {
  const auto found = by_inode_.find(seen.inode);
  if (found == by_inode_.end()) return nullptr;
  const auto may_be_it = [&](const File* file) { return !file->last.has_other_birth_than(seen); };
  File* const last_seen = found->second.back();
  for (File* file : found->second | std::views::reverse) {
    if (may_be_it(file) && !file->names.empty() && file->last.inode == seen.inode &&
        file->folder_of_logs == last_seen->folder_of_logs) {
      return file;
    }
  }
  return may_be_it(last_seen) ? last_seen : nullptr;
}

void Lineage::note(File& file, const Sighting& seen) {
  if (std::exchange(file.folder_of_logs, folder_of_logs_) != folder_of_logs_) {
    file.former_names.clear();
  }
  file.last = seen;
  file.steps.push_back(step_);
  file.is_of_earlier_job = is_of_earlier_job_;
  std::vector<File*>& holders = by_inode_[seen.inode];
  std::erase_if(holders, [&](const File* other) { return other == &file || other->names.empty(); });
  holders.push_back(&file);
}

void Lineage::give(const std::string& path, Name name) {
  Name& entry = names_[path];
  if (entry.file != nullptr) entry.file->names.erase(path);
  entry = name;
  if (name.file == nullptr) return;
  name.file->names.insert(path);
  name.file->former_names.erase(path);
  // Whatever was moved away from here or from below is no longer meant by these paths.
  made_names_.erase(path);
  made_names_.erase(made_names_.lower_bound(path + '/'),
                    made_names_.lower_bound(path + static_cast<char>('/' + 1)));
}

std::map<std::string, Lineage::Name> Lineage::take(const std::string& folder) {
  std::map<std::string, Name> taken = take_below(folder);
  taken[""] = std::exchange(names_[folder], {.is_sure = is_sure_});
  drop_name(taken[""].file, folder);
  return taken;
}

std::map<std::string, Lineage::Name> Lineage::take_below(const std::string& folder) {
  std::map<std::string, Name> taken;
  for (auto below = names_.lower_bound(folder + '/');
       below != names_.end() && is_at_or_under(below->first, folder); below = names_.erase(below)) {
    taken[below->first.substr(folder.size())] = below->second;
    drop_name(below->second.file, below->first);
  }
  return taken;
}

void Lineage::on_surprise(const std::string& path) {
  if (!surprise_ && is_sure_) surprise_ = path;
}

const Lineage::File* Lineage::file_with(std::uint64_t inode) const {
  return find_by_inode({.inode = inode});
}

}  // namespace tocsin::snapshot::files
