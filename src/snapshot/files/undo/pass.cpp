#include "snapshot/files/undo/pass.hpp"

#include <fcntl.h>

#include <algorithm>
#include <cstdio>
#include <ranges>

#include "base/overloaded.hpp"
#include "snapshot/files/recording/copies.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/undo/aside.hpp"
#include "snapshot/files/undo/departures.hpp"
#include "snapshot/files/undo/joint_folders.hpp"
#include "snapshot/files/undo/returns.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {

using Step = History::Step;

namespace {

// Whether undoing this removal takes its name from another file.
bool is_in_the_way(const Removed& removed) {
  const std::optional<Status> present = removed.kept ? Place(removed.path).status() : std::nullopt;
  return present && !(removed.spare && present->id.inode == removed.seen.inode);
}

// In an ignored folder, the job may have used a name again or removed its folder, with no record.
std::string vacancy_near(const std::string& path) {
  std::string place = path;
  while (!Place(parent_of(place)).status()) place = parent_of(place);
  return place == path && !Place(path).status() ? path : temporary_beside(place);
}

void make_with_parents(const std::string& folder) {
  if (Place(folder).status()) return;
  make_with_parents(parent_of(folder));
  make_private_folder(Place(folder).c_str());
}

}  // namespace

Pass::Pass(const Journal& journal, const History& history, Rescue& rescue, const Undo& request,
           Findings findings)
    : journal_(journal),
      history_(history),
      rescue_(rescue),
      version_(request.version),
      may_wake_(std::move(findings.may_wake)),
      kept_by_others_(std::move(findings.kept_by_others)),
      is_ignored_(std::move(findings.is_ignored)),
      progress_(journal, history, request),
      replacer_(journal, history, may_wake_, std::move(findings.stamps), rescue, progress_,
                renewals_) {}

void Pass::run() {
  for (const Step& step : history_.steps) {
    if (const auto* made = std::get_if<MadeIgnored>(&step.entry)) made_ignored_.insert(made->file);
    if (const auto* left = std::get_if<LeftIgnored>(&step.entry)) {
      if (left->found) {
        found_ignored_[{left->file, left->stamp}] = *left->found;
      } else {
        left_ignored_.emplace(left->file, left->stamp);
      }
    }
  }
  for (const History::Interruption& interruption : history_.interruptions) {
    const std::optional<Copying>& copy = interruption.copy;
    if (copy && may_be_left(copy->path) && ::unlink(Place(copy->path).c_str()) == 0)
      renewals_.restore_folder_of(copy->path, copy->folder);
  }
  undo_moves_by_two_nodes();
  for (const Step& step : history_.steps | std::views::reverse) {
    find_predecessors(step);
    if (step.outcome != History::Outcome::failed) undo(step);
    if (const auto* removed = std::get_if<RemovedIgnored>(&step.entry)) bring_back(step, *removed);
    const auto* moved = std::get_if<MovedByCopy>(&step.entry);
    const bool has_copy = moved != nullptr && !moved->copy.empty();
    if (has_copy) undo_move(*moved);
    progress_.on_undone(step);
    if (has_copy) progress_.commit();  // The older steps destroy the copy.
  }
  history_.share ? finish_share() : finish();
}

void Pass::finish_share() {
  renewals_.keep_times_of_others_files(journal_, version_);
  renewals_.publish(journal_, version_, Renewals::List::own);
  progress_.commit();
  remove_share();
  renewals_.note_outcomes(journal_, version_, Renewals::List::own);
  progress_.finish();
}

void Pass::finish() {
  const bool follows_shares = JointFolders::are_stored(journal_);
  if (follows_shares) {
    Renewals::gather_shares(journal_, version_);
    JointFolders::restore(journal_, version_, renewals_);
  }
  renewals_.keep_times_of_others_files(journal_, version_);
  if (!history_.interruptions.empty()) Renewals::forget_outcomes(journal_, version_);
  renewals_.publish(journal_, version_, Renewals::List::common);
  progress_.commit();
  remove_history();
  const Instant changed = Clock::now();
  renewals_.note_outcomes(journal_, version_, Renewals::List::common);
  const bool has_renewed = follows_shares || !renewals_.is_empty();
  if (has_renewed) keep_change_times(journal_, version_);
  if (follows_shares) JointFolders::remove_stored(journal_, bin_);
  progress_.finish();
  if (has_renewed) await_next_tick(journal_, changed);
}

void Pass::find_predecessors(const Step& step) {
  predecessors_.clear();
  for (const History::Interruption& undo : history_.interruptions) {
    if ((undo.share == 0 || undo.share == step.share) && steps_by_path_[&undo] < 2)
      predecessors_.push_back(&undo);
  }
}

template <typename Kind>
void Pass::undo_by_path(const Step& step, const Kind& record) {
  std::erase_if(predecessors_, [this](const auto* undo) { return ++steps_by_path_[undo] == 2; });
  progress_.commit();
  if constexpr (std::is_same_v<Kind, Removed> || std::is_same_v<Kind, Renamed>) {
    if (history_.may_be_cleaned(record.path)) make_with_parents(parent_of(record.path));
  }
  std::map<std::string, std::optional<Sighting>> folders;  // By a name in each.
  if constexpr (requires { record.folder; })
    folders[record.path] = folder_without(step, record.path, record.folder);
  if constexpr (requires { record.to_folder; })
    folders[record.to] = folder_without(step, record.to, record.to_folder);
  if constexpr (requires { reverse(record, 0); }) escape_late_reset(step, record.path);
  bool is_done = false;
  if constexpr (std::is_same_v<Kind, Renamed>) {
    is_done = harmless_.reverse(record, !predecessors_.empty());
  } else {
    is_done = harmless_.reverse(record);
  }
  if (!is_done) {
    progress_.by_path(record.path, [&] {
      if constexpr (requires { folder_steps_.prepare(record); }) folder_steps_.prepare(record);
      reverse(record);
    });
  }
  for (const auto& [path, folder] : folders) {
    renewals_.restore_folder_of(path, folder);
    if (folder && step.folders_left_ns)
      renewals_.on_call_in(parent_of(path), *step.folders_left_ns);
  }
  progress_.sync_later(parent_of(record.path));
  if constexpr (!std::is_same_v<Kind, Created>) progress_.sync_later(record.path);
}

bool Pass::may_wake(const History::Interruption* undo) const {
  return may_wake_.contains(Journal::writer_of(undo->log));
}

// A silent node whose undo was setting the attributes of `path` may yet finish that call, after the
// job has set others. The call is bound to the inode, so the job goes on in a new one.
void Pass::escape_late_reset(const Step& step, const std::string& path) {
  const auto may_land = [&](const History::Interruption* undo) {
    return undo->resetting == path && may_wake(undo);
  };
  if (std::ranges::none_of(predecessors_, may_land) || replacer_.is_copy(path)) return;
  if (Place(path).status().value_or(Status()).is_folder()) return replacer_.replace_folder(path);
  with_room(path, [&] { replacer_.replace(step, path, UINT64_MAX); });
}

// The folder of `path` as it should be once `step` is undone. A time later than the call left is
// kept: programs notice somebody else's new file by it. If it is from a call of the job's that was
// recorded earlier and ran later, then that call's step takes it back.
std::optional<Sighting> Pass::folder_without(const Step& step, const std::string& path,
                                             const std::optional<Sighting>& found) const {
  // An interrupted undo may have moved the time itself.
  if (!found || !step.folders_left_ns || !predecessors_.empty()) return found;
  const std::optional<Status> now = status_of(parent_of(path));
  return now && now->stamp.modified_ns > *step.folders_left_ns ? sighting_of(*now) : found;
}

void Pass::undo(const Step& step) {
  std::visit(Overloaded{
                 [&](const BurstStart& burst) { undo_burst(step, burst); },
                 [&](const OldBytes&) { undo_contents(step); },
                 [&](const OldOrder& order) { renewals_.on_listed(order); },
                 [&](const OldNames& names) { renewals_.on_hashed(names); },
                 [&](const Locked& locked) { replacer_.free_lock(step, locked); },
                 [&](const Created& created) { undo_creation(step, created); },
                 [&](const OldTime& old) { undo_time(step, old); },
                 [&](const Removed& removed) { undo_removal(step, removed); },
                 [&](const Renamed& renamed) { undo_rename(step, renamed); },
                 [&](const auto& record) {
                   if constexpr (requires { reverse(record); }) undo_by_path(step, record);
                   if constexpr (requires { record.seen; })
                     renewals_.on_touched(record.path, record.seen);
                 },
             },
             step.entry);
}

void Pass::undo_burst(const Step& step, const BurstStart& burst) {
  undo_contents(step);
  renewals_.on_touched(burst.path, burst.seen());
}

void Pass::undo_creation(const Step& step, const Created& created) {
  replacer_.check_as_audited(created.path);
  // A silent node may still hold a lock on its file, or be in the midst of emptying it.
  const bool is_free =
      history_.interruptions.empty() && !may_wake_.contains(history_.writer_of(step));
  rescue_.before_removal(step, created.path, journal_.is_networked() && step.made && is_free);
  undo_by_path(step, created);
  renewals_.on_removed(created.path);
}

// As in `folder_without`. The job may have set any time, so an earlier one is somebody else's too.
void Pass::undo_time(const Step& step, OldTime old) {
  const std::optional<Status> now =
      step.folders_left_ns && predecessors_.empty() ? status_of(old.path) : std::nullopt;
  if (now && now->stamp.modified_ns != *step.folders_left_ns) old.seen = sighting_of(*now);
  undo_by_path(step, old);
  renewals_.on_touched(old.path, old.seen);
}

void Pass::undo_removal(const Step& step, Removed removed) {
  if (removed.kept) removed.kept = journal_.reach(*removed.kept);
  if (removed.spare) removed.spare = journal_.reach(*removed.spare);
  const FileKey original{removed.seen.inode, removed.seen.born_ns};
  const FileKey current = successors_.contains(original) ? successors_.at(original) : original;
  if (step.spares_twin && !removed.kept) {
    removed.kept = distant_names_.find(step, removed, current).value_or(*removed.spare);
  }
  if (step.spares_twin && removed.kept != removed.spare) {
    // The job's own writes are undone through either name, so both have to lead to one file. The
    // audit has then seen to it that the twin is that file.
    const std::optional<Status> twin = reachable_status_of(*removed.kept);
    const bool has_other_number = twin && twin->id.inode != current.inode &&
                                  !is_being_restored(history_, *twin) && !history_.is_networked &&
                                  !history_.is_of_earlier_job(step);
    const bool is_same =
        twin && twin->is_regular() &&
        (step.removes_written || (twin->stamp == removed.seen.stamp && !has_other_number));
    if (is_same || (twin && replacer_.is_copy(twin->id))) {
      removed.spare.reset();
    } else {
      removed.kept = removed.spare;  // Without one, an empty file holds the name until it goes.
    }
  }
  // The file was never removed, and the link that was kept is to the original.
  if (removed.kept && replacer_.is_copy(removed.path)) return;
  replacer_.check_as_audited(removed.path);
  if (is_in_the_way(removed)) rescue_.before_removal(step, removed.path);
  try {
    undo_by_path(step, removed);
  } catch (const KeptElsewhere&) {
    // Writes are undone through any one name, which would leave a copy at another as it is.
    if (removed.seen.has_other_names) throw;
    copy_back(step, removed);
  }
  if (const auto made =
          S_ISREG(removed.seen.mode) && !removed.kept ? Place(removed.path).status() : std::nullopt)
    successors_[original] = {made->id.inode, made->born_ns};
  renewals_.on_restored(removed.path, removed.seen.inode);
  renewals_.on_touched(removed.path, removed.seen);
}

void Pass::copy_back(const Step& step, Removed removed) {
  const Descriptor kept = Place(*removed.kept).handle();
  removed.kept.reset();
  if (S_ISREG(removed.attributes.mode)) replacer_.copy_to(kept.get(), removed.path);
  undo_by_path(step, removed);  // It makes any other kind of file anew.
}

// False if the rename has left the watched paths, and there is nothing to rename back.
bool Pass::prepare_return(const Step& step, const Renamed& renamed) {
  const std::optional<Departure> departure = Departure::of(history_, step);
  if (!departure) return true;
  if (Place(renamed.path).status()) return departure->is_in_place();
  if (!departure->is_in_place()) {
    Removed removal = departure->as_removal();
    const FileKey file{removal.seen.inode, removal.seen.born_ns};
    if (S_ISREG(removal.seen.mode) && removal.seen.has_other_names) {
      removal.kept = distant_names_.find(step, removal,
                                         successors_.contains(file) ? successors_.at(file) : file);
    }
    undo_removal(step, removal);
    return false;
  }
  // The departure's records give each folder its old mode afterwards.
  const auto make_writable = [&](const std::string& folder) {
    const Place place(folder);
    const Descriptor handle = place.handle();
    const mode_t mode = status_through(handle.get(), folder).attributes.mode;
    if (!S_ISDIR(mode) || ::access(place.c_str(), W_OK) == 0) return;
    progress_.by_path(
        folder, [&] { ::chmod(path_through(handle.get()).c_str(), (mode & ALLPERMS) | S_IWUSR); });
  };
  for (const std::string& path : departure->find_additions()) {
    // A part that was ignored under its old name too has no records.
    if (is_ignored_(renamed.path + path.substr(renamed.to.size()))) continue;
    make_writable(parent_of(path));
    rescue_.before_removal(Step(), path);
    progress_.by_path(path, [&] { checked(std::remove(Place(path).c_str()), "remove " + path); });
  }
  if (S_ISDIR(renamed.seen.mode)) {
    make_writable(renamed.to);  // A rename changes its entry "..".
    reverse(OldTime{renamed.to, renamed.seen});
  }
  return true;
}

// The job has made that file at an ignored path, and will again. Its writes there have no hashes,
// so its bytes are kept unless its birth and its stamp show it to be as the job has left it.
void Pass::remove_own_arrival(const Step& step, const Renamed& renamed) {
  const Created created{renamed.to, renamed.to_folder};
  const std::optional<Status> status = Place(renamed.to).status();
  if (renamed.seen.born_ns == 0 || !status || status->stamp != renamed.seen.stamp ||
      !left_ignored_.contains({{renamed.seen.inode, renamed.seen.born_ns}, status->stamp}))
    return undo_creation(step, created);
  undo_by_path(step, created);
  renewals_.on_removed(created.path);
}

// The job's own new file is treated as in `remove_own_arrival`.
void Pass::undo_move(const MovedByCopy& moved) {
  const FileKey file{moved.file.inode, moved.file.born_ns};
  const bool is_own = made_ignored_.contains(file);
  const Place copy(moved.copy);
  const std::optional<Status> status = copy.status();
  if (!status || is_ignored_(moved.copy) ||
      (is_own && left_ignored_.contains({file, moved.file.stamp})))
    return;
  const Descriptor handle = copy.handle();
  const bool is_back = !is_own && fingerprint_of(moved.copy, *status) == moved.fingerprint &&
                       return_to_source(moved, handle.get(), progress_);
  if (!is_back && status->is_regular()) rescue_.keep_whole(handle.get(), moved.copy);
  if (is_back) cut_additions(moved.source, moved.file);
}

// The node that has made such a copy has not preserved it, so it is looked for before any step. If
// there is none, as after `gzip`, any result may be all that is left of a file that the job has
// read.
void Pass::undo_moves_by_two_nodes() {
  std::optional<Copies> copies;
  std::set<FileKey> read;
  for (const Step& step : history_.steps) {
    if (const auto* each = std::get_if<ReadIgnored>(&step.entry)) read.insert(each->file);
  }
  bool has_consumed = false;
  for (const Step& step : history_.steps | std::views::reverse) {
    const auto* removal = std::get_if<MovedByCopy>(&step.entry);
    if (removal == nullptr || !removal->copy.empty()) continue;
    if (!copies) {
      std::set<std::string> paths;
      for (const Step& each : history_.steps) add_changed_paths(each, paths);
      std::erase_if(paths, is_ignored_);
      std::ranges::for_each(paths, std::bind_front(&Copies::on_change, &copies.emplace()));
    }
    const Sighting& file = removal->file;
    if (const auto copy = removal->fingerprint != 0
                              ? copies->find(file.stamp.size, removal->fingerprint)
                              : std::nullopt) {
      MovedByCopy moved = *removal;
      moved.copy = copy->path;
      undo_move(moved);
    } else if (!left_ignored_.contains({{file.inode, file.born_ns}, file.stamp})) {
      has_consumed |= read.contains({file.inode, file.born_ns});
    }
  }
  if (has_consumed) rescue_.keep_results();
}

// The job will add those bytes to the ignored file again. `moved` is the file as it was moved in.
void Pass::cut_additions(const std::string& path, const Sighting& moved) {
  const FileKey key{moved.inode, moved.born_ns};
  Stamp first = moved.stamp;
  while (const auto earlier = found_ignored_.extract({key, first})) first = earlier.mapped();
  const Descriptor handle = first.size < moved.stamp.size ? Place(path).handle() : Descriptor();
  if (!handle || status_through(handle.get(), path).stamp != moved.stamp) return;
  const Descriptor file = open_to_undo(handle.get(), path, O_WRONLY);
  if (file)
    progress_.by_path(path,
                      [&] { reverse(BurstStart{.path = path, .before = first}, file.get()); });
  progress_.sync_later(path);
}

void Pass::bring_back(const Step& step, const RemovedIgnored& removed) {
  const Place kept(join(parent_of(history_.logs[step.log]), removed.kept));
  const Descriptor handle = kept.handle();
  if (!handle || status_of(removed.place)) return;
  try {
    make_with_parents(parent_of(removed.place));
    if (!bin_.link(kept, Place(removed.place))) replacer_.copy_to(handle.get(), removed.place);
    progress_.sync_later(parent_of(removed.place));
  } catch (const Error&) {
    journal_.check_fence();  // Otherwise the restore names the file, if it does need it.
  }
}

void Pass::undo_rename(const Step& step, Renamed renamed) {
  if (renamed.ends_exchange) exchange_ = {step.log, step.call};
  const bool is_unsure = renamed.ends_exchange && step.outcome == History::Outcome::unknown;
  if (is_unsure && !is_at_new_name(renamed)) return;
  const bool has_run =
      step.outcome == History::Outcome::succeeded && !history_.is_of_earlier_job(step);
  if (step.leaves_ignored && (has_run || is_at_new_name(renamed)) &&
      Place(renamed.path).status().value_or(Status()).id !=
          Place(renamed.to).status().value_or(Status()).id) {
    if (exchange_ != std::pair(step.log, step.call) &&
        made_ignored_.contains({renamed.seen.inode, renamed.seen.born_ns}) &&
        !S_ISDIR(renamed.seen.mode))
      return remove_own_arrival(step, renamed);
    if (S_ISREG(renamed.seen.mode) && !Place(parent_of(renamed.path)).status())
      progress_.by_path(renamed.path, [&] { make_with_parents(parent_of(renamed.path)); });
    const std::string vacancy = vacancy_near(renamed.path);
    // Nobody would find a file under a hidden name, so it goes to the kept folder.
    if (vacancy != renamed.path && S_ISREG(renamed.seen.mode))
      return undo_creation(step, Created{renamed.to, renamed.to_folder});
    renamed.path = vacancy;
  }
  if (!prepare_return(step, renamed)) return;
  undo_by_path(step, renamed);
  if (step.leaves_ignored) cut_additions(renamed.path, renamed.seen);
  renewals_.on_renamed(renamed.to, renamed.path);
  renewals_.on_touched(renamed.path, renamed.seen);
  progress_.sync_later(parent_of(renamed.to));
}

// Undoes the older steps of the same run too, so that the file is looked at and opened only once.
void Pass::undo_contents(const Step& newest) {
  if (undone_early_.erase(&newest) > 0) return;
  // The lineage may have corrected the step's path.
  const std::string path = journal_.reach(path_of(newest.entry));
  const std::optional<Status> status = Place(path).status();
  if (!status || !status->is_regular()) return;
  replacer_.check_as_audited(*status, path);
  // A file that was only renamed or removed may be one that we cannot write.
  const auto* burst = std::get_if<BurstStart>(&newest.entry);
  if (burst != nullptr && has_ended(newest) && burst->before == status->stamp) return;
  if (!newest.may_have_written && newest.seen.stamp == status->stamp &&
      status->attributes.owner != history_.user)
    return;

  const std::uint64_t size_needed = burst != nullptr ? burst->before.size : UINT64_MAX;
  // The job will make a new file, so nothing would ever fill this one again.
  if (kept_by_others_.contains(status->id))
    with_room(path, [&] { replacer_.replace(newest, path, size_needed); });
  replacer_.leave_to_readers(newest, path, size_needed);
  const bool undoer_may_wake =
      std::ranges::any_of(predecessors_, std::bind_front(&Pass::may_wake, this));
  for (const Step* step = &newest; step != nullptr; step = step->older_in_run) {
    if (step != &newest) undone_early_.insert(step);
    if (has_ended(*step)) continue;
    with_room(path,
              [&] { replacer_.replace_if_exposed(*step, path, size_needed, undoer_may_wake); });
  }
  with_room(path, [&] {
    Descriptor file = open_to_undo(replacer_.hold(newest, path).get(), path, O_WRONLY);
    if (!file) {  // It is a program that somebody is running.
      replacer_.replace(newest, path, size_needed);
      file = open_to_undo(replacer_.hold(newest, path).get(), path, O_WRONLY);
    }
    const auto restore = [&] { restore_run(newest, file.get(), path); };
    const bool is_alone = rescue_.before_change(newest, file.get(), path);
    is_alone || is_at_or_under(path, journal_.path()) ? restore() : aside(newest, path, restore);
  });
  progress_.sync_later(path);
}

bool Pass::has_ended(const Step& step) const {
  return step.outcome == History::Outcome::succeeded && predecessors_.empty();
}

void Pass::aside(const Step& step, const std::string& path, const std::function<void()>& change) {
  const std::string folder = parent_of(path);
  const std::optional<Status> found = step.is_in_joint_folder ? std::nullopt : status_of(folder);
  if (found) renewals_.before_passing_change(journal_, folder);
  const auto restore_folder = [&] {
    if (found) renewals_.after_passing_change(folder, sighting_of(*found));
  };
  try {
    Aside aside(journal_, progress_, rescue_.folder(), path);
    change();
    aside.put_back();
  } catch (const NoRoom&) {
    restore_folder();
    throw;
  }
  restore_folder();
  progress_.sync_later(folder);
}

void Pass::restore_run(const Step& newest, int file, const std::string& path) {
  const FileId id = cached_status_of(file).value_or(Status()).id;
  progress_.log_restoring(id);
  rescue_.before_change(newest, file, path);
  try {
    bool has_written = false;
    for (const Step* step = &newest; step != nullptr; step = step->older_in_run) {
      if (step != &newest) progress_.log_restoring(id);
      journal_.check_fence();
      if (const auto* burst = std::get_if<BurstStart>(&step->entry)) {
        // A file server says only at a sync that it has no room.
        if (std::exchange(has_written, false)) sync_file(file, path);
        BurstStart wanted = *burst;
        wanted.before.modified_ns = step->others_time_ns.value_or(burst->before.modified_ns);
        reverse(wanted, file);
      } else {
        const std::uint64_t offset = std::get<OldBytes>(step->entry).offset;
        if (!step->was_hole || !punch_hole(file, offset, step->old_size))
          reverse(read_old_bytes(history_, *step), file);
        has_written = journal_.is_networked();
      }
    }
    if (has_written) sync_file(file, path);
  } catch (const NoRoom&) {
    rescue_.after_change(newest, file);  // The part that was written is nobody else's.
    throw;
  }
  if (journal_.is_networked()) drop_cached_pages(file);
  rescue_.after_change(newest, file);
}

void Pass::remove_history() {
  for (const std::string& mark : Journal::files_in(journal_.path(), "logged.")) {
    if (std::strtoull(&mark[mark.find('.', mark.rfind('/')) + 1], nullptr, 10) >= version_)
      remove_from_journal(mark);
  }
  for (const std::string& folder : journal_.versions(version_)) {
    const std::vector<std::string> names = list_folder(folder);
    for (const std::string_view kind : {"size.", "log.", "writes", "kept."}) {
      for (const std::string& name : names) {
        if (name.starts_with(kind)) remove_from_journal(join(folder, name));
      }
    }
    if (journal_.is_synchronous()) sync_path(folder);
  }
}

// The journal's folders are not listed, since they hold the files of all nodes.
void Pass::remove_share() {
  std::set<std::string> folders;
  for (const std::string& log : history_.logs) {
    folders.insert(parent_of(log));
    if (std::ranges::count(history_.share->left, key_of_log(log), &Share::Left::log) > 0) continue;
    remove_from_journal(Journal::mark_of(log));
    for (const std::string_view kind : {"size", "log", "writes"})
      remove_from_journal(Journal::sibling_of(log, kind));
  }
  for (const Step& step : history_.steps) {
    const auto* removed = std::get_if<Removed>(&step.entry);
    const std::string link =
        journal_.reach(removed != nullptr ? removed->kept.value_or("") : path_of(step.entry));
    if (step.outcome != History::Outcome::failed && folders.contains(parent_of(link)))
      remove_from_journal(link);
  }
  if (journal_.is_synchronous()) std::ranges::for_each(folders, sync_path);
}

void Pass::remove_from_journal(const std::string& path) {
  const Place place(path);
  if (bin_.take(place) || !place.status()) return;
  progress_.by_path(journal_.folder(), [&] { reverse(Created{path}); });
}

}  // namespace tocsin::snapshot::files
